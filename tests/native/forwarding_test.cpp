#include <numeric>

#include "packet/rtcp.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using packet::RtpHeader;
using testing::Each;
using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

using ForwardingTest = SessionRig;

const proto::Codec kEvs = make_format("EVS", 98, 16000);

TEST_F(ForwardingTest, EchoesAnyCodecWithTheSendersCountersLossAndOrder) {
  start_call(make_call({make_leg_with({kEvs})}));
  std::vector<Buffer> sent;
  for (const std::uint16_t number : {1, 1, 4, 3})
    send_bytes(sent.emplace_back(make_rtp({false, 98, number, number * 320U, ssrc}, Buffer{1, 2, 3})));
  ASSERT_THAT(output.packets, SizeIs(sent.size()));
  for (std::size_t index = 0; index < sent.size(); ++index) EXPECT_EQ(output.packets[index].second, sent[index]);
}

TEST_F(ForwardingTest, ReadsAndWritesEachDirectionWithItsOwnPayloadTypes) {
  proto::Leg leg = make_leg("opus", 20, 96);
  *leg.add_sent_codecs() = make_format("opus", 96, 48000);
  *leg.add_sent_codecs() = make_format(kTelephoneEventName, kEventType);
  start_call(make_call({leg}));
  send_rtp(96, Buffer{1, 2, 3, 4});
  send_event(5, 40, true, false);
  EXPECT_THAT(list_fields(list_rtp(0), &RtpHeader::payload_type), ElementsAre(111, 96));
  EXPECT_THAT(list_rtp(0).at(1).payload, ElementsAre(5, 10, 0, 240));
}

TEST_F(ForwardingTest, TranscodesEveryPairOfCodecsToAnotherPtime) {
  for (const std::string& source : list_codec_names()) {
    for (const std::string& destination : list_codec_names()) {
      if (source == destination) continue;
      SCOPED_TRACE(fmt::format("{} to {}", source, destination));
      const proto::Codec input = make_format(source);
      const proto::Codec format = make_format(destination);
      start_bridge(make_leg_with({input}), make_leg_with({format}, 40));
      const std::uint64_t first_timestamp = timestamp;
      send_sine(input, 800ms, 20ms, 500);
      const Stream stream = list_rtp();
      ASSERT_THAT(stream, SizeIs(20));
      EXPECT_EQ(stream[0].header.timestamp, first_timestamp * format.clock_rate() / input.clock_rate());
      EXPECT_THAT(list_steps(stream, &RtpHeader::timestamp), Each(format.clock_rate() / 25));
      EXPECT_THAT(list_steps(stream, &RtpHeader::sequence_number), Each(1));
      EXPECT_THAT(list_fields(stream, &RtpHeader::ssrc), Each(kSenderSsrc));
      audio::Samples samples = decode_stream(format, stream);
      ASSERT_THAT(samples, SizeIs(6400));
      samples.erase(samples.begin(), samples.begin() + 1600);
      EXPECT_NEAR(measure_frequency(samples), 500, 10);
      EXPECT_THAT(output.errors, IsEmpty());
    }
  }
}

TEST_F(ForwardingTest, KeepsTheUpperBandBetweenWidebandCodecs) {
  for (const auto& [source, destination] :
       {std::pair("G722", "opus"), {"opus", "G722"}, {"AMR-WB", "G722"}, {"G722", "AMR-WB"}}) {
    SCOPED_TRACE(fmt::format("{} to {}", source, destination));
    start_bridge(make_leg(source), make_leg(destination));
    send_sine(make_format(source), 1s, 20ms, 5000, audio::kWidebandSampleRate);
    audio::Samples samples = decode_stream(make_format(destination), list_rtp(), audio::kWidebandSampleRate);
    samples.erase(samples.begin(), samples.begin() + 4000);
    const double energy = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0, std::plus(),
                                             std::multiplies<double>());
    int crossing_count = 0;
    for (std::size_t index = 1; index < samples.size(); ++index)
      crossing_count += (samples[index] < 0) != (samples[index - 1] < 0);
    EXPECT_GT(std::sqrt(energy / samples.size()), 2500);
    EXPECT_NEAR(crossing_count / 2.0 / 0.75, 5000, 100);
  }
}

TEST_F(ForwardingTest, RepacketizesWithoutChangingThePayload) {
  for (const auto& [name, size] : {std::pair("PCMU", 160), {"G722", 160}, {"G729", 20}}) {
    if (find_codec_type(codecs, make_format(name)) == nullptr) continue;
    start_bridge(make_leg(name), make_leg(name, 30));
    Buffer sent(3 * size);
    std::iota(sent.begin(), sent.end(), 0);
    for (int index = 0; index < 3; ++index, pause_sender(20ms))
      send_rtp(make_format(name).payload_type(), Bytes(sent).subspan(index * size, size));
    const Stream stream = list_rtp();
    ASSERT_THAT(stream, SizeIs(2)) << name;
    EXPECT_THAT(stream[0].payload, ElementsAreArray(Bytes(sent).first(sent.size() / 2)));
    EXPECT_THAT(stream[1].payload, ElementsAreArray(Bytes(sent).last(sent.size() / 2)));
    EXPECT_THAT(list_steps(stream, &RtpHeader::timestamp), Each(240));
  }
}

TEST_F(ForwardingTest, PassesACommonCodecAlthoughTheReceiverPrefersAnother) {
  start_bridge(make_leg_with({make_format("G722"), make_format("PCMU")}),
               make_leg_with({make_format("opus"), make_format("G722")}));
  send_rtp(9, Buffer(160, 7));
  pause_sender(20ms);
  send_rtp(0, Buffer(160, 7));
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::payload_type), ElementsAre(9, 111));
  EXPECT_THAT(list_rtp().at(0).payload, Each(7));
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::sequence_number), Each(1));
}

TEST_F(ForwardingTest, G723ThatALegPrefersDoesNotChangeThePtimeOfG711) {
  start_bridge(make_leg_with({make_format("PCMU"), make_format("PCMA")}),
               make_leg_with({make_format("G723", 4), make_format("PCMA")}));
  send_sine(make_format("PCMU"), 60ms);
  send_sine(make_format("PCMA"), 60ms);
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::payload_type), ElementsAre(8, 8, 8, 8, 8, 8));
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), Each(160));
}

TEST_F(ForwardingTest, SendsEachPacketOfATalkspurtAtOnceAndKeepsThePause) {
  for (const auto& [source, destination] : {std::pair("opus", "G722"), {"PCMU", "AMR-WB"}, {"PCMU", "opus"}}) {
    const proto::Codec input = make_format(source);
    start_bridge(make_leg(source), make_leg(destination));
    send_sine(input, 100ms);
    EXPECT_THAT(list_rtp(), SizeIs(5));
    pause_sender(100ms, input.clock_rate());
    send_sine(input, 20ms);
    EXPECT_EQ(list_steps(list_rtp(), &RtpHeader::timestamp).back(), make_format(destination).clock_rate() * 120 / 1000);
  }
}

TEST_F(ForwardingTest, BurstBeforeANewSsrcLosesNothing) {
  for (const auto& [destination, ptime_ms] : {std::pair("PCMA", 20), {"G722", 20}, {"PCMA", 40}}) {
    start_bridge(make_leg("PCMU"), make_leg(destination, ptime_ms));
    for (int count = 0; count < 3; ++count, timestamp += 160) send_rtp(0, Buffer(160));
    ssrc = Ssrc{to_underlying(ssrc) + 1};
    send_sine(make_format("PCMU"), 40ms);
    EXPECT_THAT(decode_stream(make_format(destination), list_rtp()), SizeIs(5 * 160));
    EXPECT_EQ(list_rtp().back().header.ssrc, ssrc);
  }
}

TEST_F(ForwardingTest, PauseAfterG729SilenceFramesKeepsItsDuration) {
  if (find_codec_type(codecs, make_format("G729")) == nullptr) GTEST_SKIP() << "POMONA_G729 is off";
  start_bridge(make_leg("G729"), make_leg("PCMU"));
  send_sine(make_format("G729"), 20ms);
  for (int count = 0; count < 3; ++count, pause_sender(200ms)) send_rtp(18, Buffer{0x34, 0x40});
  send_sine(make_format("G729"), 20ms);
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), ElementsAre(160, 3 * 1600));
  EXPECT_TRUE(list_rtp().back().header.marker);
}

TEST_F(ForwardingTest, TranscodedPacketKeepsItsContributingSources) {
  start_bridge(make_leg("PCMU"), make_leg("G722"));
  Buffer sent = make_rtp({}, Buffer(168, 7));
  sent[0] |= 2;
  send_bytes(sent);
  EXPECT_THAT(list_rtp().at(0).payload, SizeIs(160));
  EXPECT_THAT(Bytes(output.packets.at(0).second).subspan(packet::kRtpHeaderSize, 8), Each(7));
}

TEST_F(ForwardingTest, TimestampsStayContinuousWhereTheInputWraps) {
  start_bridge(make_leg("opus"), make_leg("PCMU"));
  timestamp = -5 * 960;
  send_sine(make_format("opus"), 200ms);
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp), testing::AllOf(SizeIs(9), Each(160)));
}

TEST_F(ForwardingTest, TranscoderOrdersSwappedPacketsDropsCopiesAndShowsLoss) {
  start_bridge(make_leg("PCMU"), make_leg("G722"));
  for (const std::uint16_t number : {1, 3, 3, 2, 2, 5})
    send_bytes(make_rtp({false, 0, number, number * 160U, ssrc}, Buffer(160)));
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::sequence_number), ElementsAre(1, 2, 3));
  advance_time(service::InputSequencer::kMaxWait + 1ms);
  send_bytes(make_rtp({false, 0, 4, 640, ssrc}, Buffer(160)));
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::sequence_number), ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(list_fields(list_rtp(), &RtpHeader::timestamp), ElementsAre(160, 320, 480, 800));
}

TEST_F(ForwardingTest, TranscoderFollowsRestartedCounters) {
  start_bridge(make_leg("PCMU"), make_leg("G722"));
  for (const int step : {0, -50, 20000, -20000}) {
    sequence_number += step;
    timestamp += 12345;
    send_sine(make_format("PCMU"), 100ms);
  }
  EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::sequence_number), testing::AllOf(SizeIs(19), Each(1)));
}

TEST_F(ForwardingTest, StrayPacketFarAheadCostsNoAudio) {
  start_bridge(make_leg("PCMU"), make_leg("G722"));
  send_sine(make_format("PCMU"), 100ms);
  send_bytes(
      make_rtp({false, 0, static_cast<std::uint16_t>(sequence_number + 50), timestamp + 8000, ssrc}, Buffer(160)));
  advance_time(15ms);
  send_sine(make_format("PCMU"), 100ms);
  EXPECT_THAT(list_rtp(), SizeIs(11));
}

TEST_F(ForwardingTest, UpdateWithTheSameFormatsKeepsTheCodecState) {
  const auto transcode_sine = [&](bool has_update) {
    start_bridge(make_leg("PCMU"), make_leg("G722", 30));
    send_sine(make_format("PCMU"), 100ms);
    proto::Call call = description.call;
    call.mutable_legs(1)->mutable_remote()->set_port(4000);
    if (has_update) update_call(call);
    send_sine(make_format("PCMU"), 80ms);
    return decode_stream(make_format("G722"), list_rtp());
  };
  EXPECT_EQ(transcode_sine(true), transcode_sine(false));
}

TEST_F(ForwardingTest, ForwardsComfortNoiseOnTheReceiversClockOrDropsIt) {
  const proto::Leg source = make_leg_with({make_format("PCMU"), make_format("CN", 13)});
  start_bridge(source, make_leg_with({make_format("AMR-WB"), make_format("CN", 13), make_format("CN", 105, 16000)}));
  send_rtp(13, Buffer{60});
  EXPECT_EQ(list_rtp().at(0).header, (RtpHeader{false, 105, 65530, 2 * timestamp, ssrc}));
  start_bridge(source, make_leg_with({make_format("PCMA"), make_format("CN", 13)}));
  send_rtp(13, Buffer{60});
  EXPECT_THAT(list_rtp().at(0).payload, ElementsAre(60));
  start_bridge(source, make_leg("PCMA"));
  send_rtp(13, Buffer{60});
  advance_time(1ms);
  EXPECT_THAT(output.packets, IsEmpty());
  EXPECT_THAT(output.errors, IsEmpty());
}

TEST_F(ForwardingTest, PassesRedundancyOrItsPrimaryBlock) {
  const proto::Leg source = make_leg_with({make_format("PCMU"), make_format("red", 99)});
  const Buffer payload{0x80, 0x02, 0x80, 0x01, 0x00, 0x11, 0x80, 0x80};
  start_bridge(source, source);
  send_rtp(99, payload);
  EXPECT_THAT(list_rtp().at(0).payload, ElementsAreArray(payload));
  start_bridge(source, make_leg_with({make_format("PCMA"), make_format("red", 99)}));
  send_rtp(99, payload);
  EXPECT_EQ(list_rtp().at(0).header.payload_type, 8);
  EXPECT_THAT(list_rtp().at(0).payload, ElementsAre(0xaa, 0xaa));
}

TEST_F(ForwardingTest, RedundantBlockWithAnotherPayloadTypeAtTheReceiverIsRenumbered) {
  for (const char* name : {"telephone-event", "CN"}) {
    start_bridge(make_leg_with({make_format("PCMU"), make_format("red", 99), make_format(name, 97)}),
                 make_leg_with({make_format("PCMU"), make_format("red", 99), make_format(name, 98)}));
    send_rtp(99, Buffer{97, 7, 10, 0, 160});
    EXPECT_EQ(list_rtp().at(0).header.payload_type, 98) << name;
  }
}

TEST_F(ForwardingTest, ForwardsRtcpWithTimestampAndJitterOnTheReceiversClock) {
  const auto make_report = [](std::uint32_t report_timestamp, std::uint32_t jitter) {
    Buffer bytes(52);
    std::uint8_t* body = packet::write_rtcp_header(bytes.data(), packet::RtcpType::sender_report, 1, 48);
    for (const std::uint32_t word :
         {to_underlying(kSenderSsrc), 1U, 2U, report_timestamp, 3U, 4U, 5U, 6U, 7U, jitter, 8U, 9U})
      packet::store_big_endian(std::exchange(body, body + 4), word);
    return bytes;
  };
  for (const auto& [destination, scale] : {std::pair("PCMU", 1U), {"opus", 6}}) {
    start_bridge(make_leg("PCMU"), make_leg(destination));
    send_sine(make_format("PCMU"), 20ms);
    send_bytes(make_report(timestamp, 10), packet::TunnelType::rtcp);
    EXPECT_EQ(output.packets.back().first, description.address.make_header(1, packet::TunnelType::rtcp));
    EXPECT_EQ(output.packets.back().second, make_report(scale * timestamp, scale * 10));
  }
}

TEST_F(ForwardingTest, RefusesFormatsThatItCannotTranscodeBeforeAnyPacketAndEverySecond) {
  for (const auto& [format, reason] :
       {std::pair(kEvs, "cannot transcode PCMU to EVS: it has no codec EVS/16000"),
        {make_format("AMR", 97, 8000, "crc=1"), "crc is not supported"},
        {make_format("AMR", 97, 8000, "mode-set=0,9"), "mode-set: expected modes from 0 to 7, got \"0,9\""}}) {
    start_bridge(make_leg("PCMU"), make_leg_with({format}));
    EXPECT_TRUE(sessions.can_refuse(description.call));
    advance_time(1200ms);
    EXPECT_THAT(output.errors, ElementsAre(HasSubstr(reason), HasSubstr(reason)));
    EXPECT_THAT(output.results, SizeIs(2));
  }
}

TEST_F(ForwardingTest, AcceptsAPlainBridgeWithoutWaitingForItsThread) {
  EXPECT_FALSE(sessions.can_refuse(make_call({make_leg("PCMU"), make_leg("PCMA")})));
  EXPECT_FALSE(sessions.can_refuse(make_call({make_leg_with({kEvs}), make_leg_with({kEvs})})));
}

TEST_F(ForwardingTest, FurtherCodecThatCannotBeTranscodedFailsOnlyOnceNoOtherIsSent) {
  start_bridge(make_leg("PCMU"), make_leg_with({make_format("PCMU"), kEvs}));
  const auto send_from_second_leg = [&](std::uint8_t payload_type) {
    send_bytes(make_rtp({false, payload_type, sequence_number++, timestamp, ssrc}, Buffer(33)), packet::TunnelType::rtp,
               1);
  };
  send_from_second_leg(0);
  send_from_second_leg(98);
  advance_time(1s);
  EXPECT_THAT(output.errors, IsEmpty());
  send_from_second_leg(98);
  advance_time(1ms);
  EXPECT_THAT(output.errors, ElementsAre(HasSubstr("cannot transcode EVS to PCMU")));
  send_from_second_leg(0);
  advance_time(3s);
  EXPECT_THAT(output.errors, SizeIs(1));
}

TEST_F(ForwardingTest, RejectedPayloadCostsOnlyItself) {
  for (const char* name : {"opus", "AMR", "AMR-WB", "G729"}) {
    const proto::Codec format = make_format(name);
    if (find_codec_type(codecs, format) == nullptr) continue;
    start_bridge(make_leg_with({format}), make_leg("PCMU"));
    for (const Buffer& payload : {Buffer(), Buffer{0xff}, Buffer(1403, 0xff)}) send_rtp(format.payload_type(), payload);
    EXPECT_THAT(output.packets, IsEmpty()) << name;
    send_sine(format, 100ms);
    EXPECT_THAT(list_rtp(), SizeIs(5)) << name;
    EXPECT_THAT(output.errors, IsEmpty());
  }
}

TEST_F(ForwardingTest, TranscodesAtMostFourTimesRealTime) {
  start_bridge(make_leg("PCMU"), make_leg("G722"));
  for (int count = 0; count < 1000; ++count, timestamp += 160, advance_time(1ms)) send_rtp(0, Buffer(160));
  // A burst of 1 s, and 4 s in that second.
  EXPECT_NEAR(list_rtp().size(), 250, 2);
}

TEST_F(ForwardingTest, RefusesATranscodedCallBeyondTheCapacityUntilThereIsRoom) {
  ASSERT_TRUE(load_account.replace_load({}, {90, 90}));
  start_bridge(make_leg("PCMU"), make_leg("AMR-WB"));
  EXPECT_TRUE(sessions.can_refuse(description.call));
  advance_time(1ms);
  EXPECT_THAT(output.errors, ElementsAre(HasSubstr("the engine is full")));
  ASSERT_TRUE(load_account.replace_load({90, 90}, {}));
  advance_time(300ms);
  EXPECT_EQ(output.results.back().error, std::nullopt);
  const std::uint64_t work = 1 + find_codec_type(codecs, make_format("AMR-WB"))->cost;
  EXPECT_EQ(load_account.get_load(), (service::Load{1, work}));
  sessions.stop_session(0, now);
  EXPECT_EQ(load_account.get_load(), service::Load{});
}

}  // namespace
}  // namespace pomona::test
