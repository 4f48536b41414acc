// What the agent does to packets, which must be the same in the kernel and in user space.
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

class ForwardingTest : public RtpengineTest, public testing::WithParamInterface<bool> {
 protected:
  ForwardingTest() : RtpengineTest(GetParam()) { engine_config.capacity = 30; }

  void SetUp() override {
    if (GetParam() && !uses_kernel_forwarding()) GTEST_SKIP() << "kernel forwarding needs root";
    RtpengineTest::SetUp();
  }

  // Sends one packet on `leg_index` of a bridge, and returns its payload type on the other leg.
  int pass_payload(std::uint64_t pin_token, int leg_index, std::uint8_t payload_type, const Buffer& payload) {
    Stream& stream = relay.get_stream(pin_token, 1 - leg_index);
    stream.clear();
    send_payload(pin_token, leg_index, payload_type, payload);
    if (!run_until(
            loop, [&] { return !stream.empty(); }, 5s))
      return -1;
    EXPECT_EQ(stream[0].payload, payload);
    return stream[0].header.payload_type;
  }

  void start_bridge() {
    relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMU")})));
    ASSERT_EQ(pass_payload(1, 0, 0, Buffer(160)), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(, ForwardingTest, testing::Bool(), [](auto test) { return test.param ? "Kernel" : "User"; });

TEST_P(ForwardingTest, Echoes) {
  relay.send_message(make_session(1));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
}

TEST_P(ForwardingTest, BridgesAndTranscodesInBothDirections) {
  std::uint64_t pin_token = 0;
  for (const char* codec_name : {"PCMU", "PCMA", "G722"}) {
    SCOPED_TRACE(codec_name);
    relay.send_message(make_session(++pin_token, make_call({make_leg("PCMU"), make_leg(codec_name)})));
    expect_tone(exchange_tone(pin_token, "PCMU", 0, 1), codec_name);
    expect_tone(exchange_tone(pin_token, codec_name, 1, 0), "PCMU");
  }
}

TEST_P(ForwardingTest, TranscodesIfOnlyOneLegAcceptsTheOthersCodec) {
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    proto::Call call = make_call({make_leg("PCMA"), make_leg("PCMA")});
    *call.mutable_legs(leg_index) = make_leg("PCMU");
    *call.mutable_legs(leg_index)->add_other_codecs() = make_leg("PCMA").codec();
    relay.send_message(make_session(1 + leg_index, call));
    expect_tone(exchange_tone(1 + leg_index, "PCMU", leg_index, 1 - leg_index), "PCMA");
  }
}

TEST_P(ForwardingTest, UsesThePayloadTypesOfEachLeg) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("opus")})));
  EXPECT_EQ(exchange_tone(1, "PCMU", 0, 1).at(0).header.payload_type, 111);

  relay.send_message(make_session(2, make_call({make_leg("PCMU", 20, 101), make_leg("PCMU", 20, 97)})));
  ASSERT_TRUE(run_until(loop, [&] {
    send_payload(2, 0, 101, Buffer{5, 10, 0, 160});
    send_payload(2, 1, 97, Buffer{6, 10, 0, 160});
    return !relay.get_stream(2, 0).empty() && !relay.get_stream(2, 1).empty();
  }));
  EXPECT_EQ(relay.get_stream(2, 0)[0].header.payload_type, 101);
  EXPECT_EQ(relay.get_stream(2, 1)[0].header.payload_type, 97);
}

TEST_P(ForwardingTest, ChangesThePtime) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU", 10), make_leg("PCMA", 30)})));
  EXPECT_THAT(exchange_tone(1, "PCMU", 0, 1).at(5).payload, testing::SizeIs(240));
  EXPECT_THAT(exchange_tone(1, "PCMA", 1, 0).at(5).payload, testing::SizeIs(80));
}

TEST_P(ForwardingTest, FollowsACodecChange) {
  for (const char* codec_name : {"PCMU", "PCMA"}) {
    relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg(codec_name)})));
    exchange_tone(1, "PCMU", 0, 1);
    expect_tone(exchange_tone(1, "PCMU", 0, 1), codec_name);
  }
}

TEST_P(ForwardingTest, MapsPayloadTypesPerDirectionAndEventsPerClockRate) {
  // The offer has Opus as 96. The answer has it as 111, and events as 96.
  const std::array offered{make_codec("opus", 96, 48000), make_codec("telephone-event", 110, 48000),
                           make_codec("telephone-event", 101)};
  const std::array answered{make_codec("opus", 111, 48000), make_codec("telephone-event", 96, 48000),
                            make_codec("telephone-event", 110)};
  proto::Call call = make_call({{}, {}});
  for (int index = 0; const auto& [own, other] : {std::pair{offered, answered}, {answered, offered}}) {
    proto::Leg& leg = *call.mutable_legs(index++);
    *leg.mutable_codec() = own[0];
    leg.mutable_other_codecs()->Add(own.begin() + 1, own.end());
    leg.mutable_sent_codecs()->Add(other.begin(), other.end());
  }
  // The second session is re-pinned, and so gets a prepared call.
  for (std::uint64_t pin_token = 0; const Duration elapsed : {0s, 5s}) {
    relay.send_message(make_session(++pin_token, call, elapsed));
    for (std::size_t index = 0; index < offered.size(); ++index) {
      SCOPED_TRACE(fmt::format("session {}, format {}", pin_token, index));
      const Buffer payload{static_cast<std::uint8_t>(index), 10, 0, 160};
      EXPECT_EQ(pass_payload(pin_token, 1, offered[index].payload_type(), payload), offered[index].payload_type());
      EXPECT_EQ(pass_payload(pin_token, 0, answered[index].payload_type(), payload), answered[index].payload_type());
    }
  }
}

TEST_P(ForwardingTest, DeliversLaterDigitsOfAStreamThatStartsWithOne) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMU")})));
  for (std::uint8_t digit = 0; digit < 3; ++digit) {
    ASSERT_EQ(pass_payload(1, 0, 101, Buffer{digit, 10, 0, 160}), 101);
    for (int count = 0; count < 3; ++count) ASSERT_EQ(pass_payload(1, 0, 0, Buffer(160)), 0);
  }
}

TEST_P(ForwardingTest, TranscodesEveryCodecThatALegMaySwitchTo) {
  proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMA")});
  *call.mutable_legs(0)->add_other_codecs() = make_leg("G722").codec();
  *call.mutable_legs(1)->add_other_codecs() = make_leg("G729").codec();
  relay.send_message(make_session(1, call));
  expect_tone(exchange_tone(1, "G722", 0, 1), "PCMA");
  expect_tone(exchange_tone(1, "PCMU", 0, 1), "PCMA");
  expect_tone(exchange_tone(1, "PCMA", 1, 0), "PCMU");
}

TEST_P(ForwardingTest, TranscodedCallCarriesAudioAndDigitsBetweenClockRates) {
  for (std::uint64_t pin_token = 1; pin_token <= 4; ++pin_token) {
    const int opus_leg = pin_token % 2;
    const int pcmu_leg = 1 - opus_leg;
    proto::Call call = make_call({make_leg("PCMU", 20, 101), make_leg("PCMU", 20, 101)});
    *call.mutable_legs(opus_leg) = make_leg("opus", 20, 96);
    if (pin_token > 2) {
      *call.mutable_legs(opus_leg)->add_other_codecs() = make_codec("speex", 97, 16000);
      *call.mutable_legs(pcmu_leg)->add_other_codecs() = make_leg("PCMA").codec();
    }
    relay.send_message(make_session(pin_token, call));
    // The Opus packet is 20 ms of silence.
    ASSERT_TRUE(run_until(loop, [&] {
      send_payload(pin_token, pcmu_leg, 0, Buffer(160, 0xff));
      send_payload(pin_token, opus_leg, 111, Buffer{0xf8, 0xff, 0xfe});
      run_for(20ms);
      return !relay.get_stream(pin_token, 0).empty() && !relay.get_stream(pin_token, 1).empty();
    }));
    send_payload(pin_token, pcmu_leg, 101, Buffer{5, 10, 0, 160});
    send_payload(pin_token, opus_leg, 96, Buffer{6, 10, 3, 192});
    for (const auto& [leg_index, audio_type, event_type, digit] :
         {std::tuple{opus_leg, 111, 96, 5}, {pcmu_leg, 0, 101, 6}}) {
      SCOPED_TRACE(fmt::format("session {}, leg {}", pin_token, leg_index));
      const Stream& stream = relay.get_stream(pin_token, leg_index);
      ASSERT_TRUE(run_until(
          loop, [&] { return !stream.empty() && stream.back().payload.size() == 4; }, 5s));
      EXPECT_EQ(stream.front().header.payload_type, audio_type);
      EXPECT_EQ(stream.back().header.payload_type, event_type);
      EXPECT_EQ(stream.back().payload[0], digit);
    }
  }
}

TEST_P(ForwardingTest, EncodesAmrInThePackingOfTheLeg) {
  // The packings have the frame type, which is the mode, at different bits (RFC 4867, sections 4.3 and 4.4).
  for (std::uint64_t pin_token = 0; const bool is_aligned : {false, true}) {
    proto::Call call = make_call({make_leg("PCMU"), make_leg("AMR-WB")});
    call.mutable_legs(1)->mutable_codec()->set_format_parameters(is_aligned ? "octet-align=1;mode-set=2"
                                                                            : "mode-set=2");
    relay.send_message(make_session(++pin_token, call));
    const Stream& stream = relay.get_stream(pin_token, 1);
    ASSERT_TRUE(run_until(loop, [&] {
      send_payload(pin_token, 0, 0, Buffer(160, 0x10));
      return !stream.empty() || !relay.session_failures.empty();
    }));
    ASSERT_FALSE(stream.empty()) << "rtpengine needs libavcodec-extra to encode AMR-WB";
    EXPECT_EQ(packet::load_big_endian<std::uint16_t>(stream[0].payload.data()) >> (is_aligned ? 3 : 7) & 15, 2);
  }
}

TEST_P(ForwardingTest, TranscoderDoesNotWaitAfterALossARestartOrATakeover) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("opus")})));
  exchange_tone(1, "PCMU", 0, 1);
  Stream& stream = relay.get_stream(1, 1);
  for (const auto& [sequence_step, changes_epoch] : {std::pair{1, false}, {-45, false}, {2, true}}) {
    if (changes_epoch) take_over();
    run_for(100ms);
    stream.clear();
    headers[{1, 0}].sequence_number += sequence_step;
    for (int count = 0; count < 3; ++count) send_payload(1, 0, 0, Buffer(160, 0xff));
    EXPECT_TRUE(run_until(
        loop, [&] { return stream.size() >= 3; }, 5s))
        << sequence_step;
  }
}

TEST_P(ForwardingTest, TranscoderGetsReorderedPacketsInOrder) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMA")})));
  exchange_tone(1, "PCMA", 1, 0);
  const auto encode_level = [](int number) {
    return audio::make_audio_codec("PCMU")->encode_samples(
        audio::Samples(160, static_cast<std::int16_t>(2000 * number)));
  };
  for (const std::uint16_t number : {1, 4, 3, 2, 2, 5}) {
    relay.send_rtp(1, 0, {false, 0, number, number * 160U, Ssrc{2}}, encode_level(number));
    // rtpengine's threads can swap a stream's first two packets if they arrive together, and it then drops the first.
    ASSERT_TRUE(run_until(loop, [&] { return !relay.get_stream(1, 1).empty(); }));
  }
  const Stream& stream = relay.get_stream(1, 1);
  ASSERT_TRUE(run_until(
      loop, [&] { return stream.size() >= 5; }, 5s));
  for (int number = 1; const MockRelay::ReceivedRtp& rtp : stream) {
    EXPECT_NEAR(audio::make_audio_codec("PCMA")->decode_payload(rtp.payload).at(0), 2000 * number++, 500);
  }
}

TEST_P(ForwardingTest, PassesPacketsOfEverySizeUnchanged) {
  start_bridge();
  for (const std::size_t size : {0, 1, 33, 247, 248, 249, 504, 1000, 1440}) {
    Buffer payload(size);
    std::ranges::generate(payload, std::independent_bits_engine<std::mt19937, 8, unsigned>(size));
    EXPECT_EQ(pass_payload(1, 1, 0, payload), 0) << size;
  }
}

TEST_F(RtpengineTest, KernelForwardingNeedsNoSocketOfTheAgentAndSurvivesTheRemovalOfItsFilters) {
  if (!uses_kernel_forwarding()) GTEST_SKIP() << "kernel forwarding needs root";
  // These match the audio that the agent's sockets would send to the relay and to rtpengine.
  network->run_command(
      fmt::format("nft 'add table ip agent; add chain ip agent output {{ type filter hook output priority 0; }}; "
                  "add rule ip agent output ip saddr {} udp length 200 drop; "
                  "add rule ip agent output udp sport > {} udp length 180 drop'",
                  to_string(engine_config.media_address), kLastRtpenginePort));
  relay.send_message(make_session(1));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  // The kernel refuses the deletion while the agent's periodic check of its filters holds the qdisc.
  network->run_command("timeout 10 sh -c 'until tc qdisc delete dev lo clsact; do :; done'");
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
}

TEST_P(ForwardingTest, DropsOlderEpochsAndSendsRtcpUnderTheNewest) {
  start_bridge();
  take_over();
  relay.send_packet({.epoch = Epoch{1}, .pin_token = PinToken{1}}, make_rtp({}, Buffer(160, 1)));
  EXPECT_EQ(pass_payload(1, 0, 0, Buffer(160, 2)), 0);
  const Buffer report{0x80, 201, 0, 1, 0, 0, 0, 2};
  relay.send_packet({.type = packet::TunnelType::rtcp, .epoch = Epoch{2}, .pin_token = PinToken{1}}, report);
  ASSERT_TRUE(run_until(
      loop, [&] { return !relay.received_rtcp.empty(); }, 5s));
  const packet::TunnelHeader header{packet::TunnelType::rtcp,          1,          GroupId{0}, Epoch{2},
                                    LegSlot{3 * kSteeringBucketCount}, PinToken{1}};
  EXPECT_THAT(relay.received_rtcp, testing::ElementsAre(std::pair(header, report)));
  EXPECT_THAT(relay.get_stream(1, 1), testing::SizeIs(1));
}

TEST_P(ForwardingTest, DropsPacketsOfAnotherSourceOrGroupAndOfADeletedSession) {
  start_bridge();
  relay.send_message(make_deletion(1));
  relay.send_message(make_session(2, make_call({make_leg("PCMU"), make_leg("PCMU")})));
  ASSERT_EQ(pass_payload(2, 0, 0, Buffer(160)), 0);

  const Buffer rtp = make_rtp({}, Buffer(160, 1));
  relay.send_packet({.epoch = Epoch{1}, .pin_token = PinToken{1}}, rtp);
  relay.send_packet({.group = GroupId{1}, .epoch = Epoch{1}, .pin_token = PinToken{2}}, rtp);
  port::DatagramSocket socket(0);
  socket.bind_to({engine_config.media_address});
  socket.connect_to({engine_config.media_address, kFirstTunnelPort});
  socket.send_datagram(make_tunnel_packet({.epoch = Epoch{1}, .pin_token = PinToken{2}}, rtp));
  run_for(50ms);
  EXPECT_THAT(relay.get_stream(1, 1), testing::SizeIs(1));
  EXPECT_THAT(relay.get_stream(2, 1), testing::SizeIs(1));
}

}  // namespace
}  // namespace pomona::test
