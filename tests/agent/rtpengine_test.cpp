#include <gmock/gmock.h>

#include "tests/agent/agent_rig.hpp"
#include "tests/lab_engine/audio_signals.hpp"

namespace pomona::test {
namespace {

using Stream = std::vector<MockRelay::ReceivedRtp>;

class RtpengineTest : public testing::Test, protected AgentRig {
 protected:
  void SetUp() override {
    if (!exists(kRtpenginePath)) GTEST_SKIP() << kRtpenginePath << " is not installed";
    ASSERT_TRUE(start_agent({"--timeout=3"}));
  }

  void send_payload(std::uint64_t pin_token, std::uint8_t leg_index, std::uint8_t payload_type, Bytes payload) {
    packet::RtpHeader& header = headers[{pin_token, leg_index}];
    header.ssrc = static_cast<Ssrc>(2 * pin_token + leg_index);
    header.payload_type = payload_type;
    ++header.sequence_number;
    header.timestamp += 160;
    relay.send_rtp(pin_token, leg_index, header, payload);
  }

  // Sends 1000 Hz on `source_leg` until 15 packets have arrived on `destination_leg`, and returns them.
  Stream exchange_tone(std::uint64_t pin_token, const std::string& codec_name, int source_leg, int destination_leg) {
    const auto codec = audio::make_audio_codec(codec_name);
    net::Timer timer(loop, [&] {
      send_payload(pin_token, source_leg, sdp::find_codec(codec_name)->payload_type,
                   codec->encode_samples(generate_sine(1000, 160)));
    });
    timer.schedule_every(20ms);
    return receive_stream(pin_token, destination_leg);
  }

  Stream receive_stream(std::uint64_t pin_token, int leg_index = 0) {
    Stream& stream = relay.get_stream(pin_token, leg_index);
    stream.clear();
    EXPECT_TRUE(run_until(
        loop, [&] { return stream.size() >= 15; }, 5s));
    return stream;
  }

  double measure_prompt(std::uint64_t pin_token) {
    return measure_frequency(decode_packets("PCMU", receive_stream(pin_token)));
  }

  static void expect_tone(const Stream& stream, const std::string& codec_name) {
    ASSERT_FALSE(stream.empty());
    EXPECT_EQ(stream.back().header.payload_type, sdp::find_codec(codec_name)->payload_type);
    EXPECT_NEAR(measure_frequency(decode_packets(codec_name, stream)), 1000, 100);
  }

  std::map<std::pair<std::uint64_t, int>, packet::RtpHeader> headers;
};

TEST_F(RtpengineTest, Echoes) {
  relay.send_message(make_session(1));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
}

TEST_F(RtpengineTest, BridgesAndTranscodesInBothDirections) {
  std::uint64_t pin_token = 0;
  for (const char* codec_name : {"PCMU", "PCMA", "G722"}) {
    SCOPED_TRACE(codec_name);
    relay.send_message(make_session(++pin_token, make_call({make_leg("PCMU"), make_leg(codec_name)})));
    expect_tone(exchange_tone(pin_token, "PCMU", 0, 1), codec_name);
    expect_tone(exchange_tone(pin_token, codec_name, 1, 0), "PCMU");
  }
}

TEST_F(RtpengineTest, TranscodesIfOnlyOneLegAcceptsTheOthersCodec) {
  for (const int leg_index : {0, 1}) {
    SCOPED_TRACE(leg_index);
    proto::Call call = make_call({make_leg("PCMA"), make_leg("PCMA")});
    *call.mutable_legs(leg_index) = make_leg("PCMU");
    *call.mutable_legs(leg_index)->add_other_codecs() = make_leg("PCMA").codec();
    relay.send_message(make_session(1 + leg_index, call));
    expect_tone(exchange_tone(1 + leg_index, "PCMU", leg_index, 1 - leg_index), "PCMA");
  }
}

TEST_F(RtpengineTest, UsesThePayloadTypesOfEachLeg) {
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

TEST_F(RtpengineTest, ChangesThePtime) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU", 10), make_leg("PCMA", 30)})));
  EXPECT_THAT(exchange_tone(1, "PCMU", 0, 1).at(5).payload, testing::SizeIs(240));
  EXPECT_THAT(exchange_tone(1, "PCMA", 1, 0).at(5).payload, testing::SizeIs(80));
}

TEST_F(RtpengineTest, FollowsACodecChange) {
  for (const char* codec_name : {"PCMU", "PCMA"}) {
    relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg(codec_name)})));
    exchange_tone(1, "PCMU", 0, 1);
    expect_tone(exchange_tone(1, "PCMU", 0, 1), codec_name);
  }
}

TEST_F(RtpengineTest, PlaysPromptsFromTheElapsedTime) {
  write_prompt(directory.get_path() / "main menu,1.wav", 44100, 2);
  write_prompt(directory.get_path() / "ulaw.wav", 8000, 1, SF_FORMAT_ULAW);
  relay.send_message(make_session(1, make_prompt_call("main menu,1.wav")));
  EXPECT_NEAR(measure_prompt(1), 500, 50);
  relay.send_message(make_session(2, make_prompt_call("main menu,1.wav"), kPromptPartDuration));
  EXPECT_NEAR(measure_prompt(2), 1000, 50);
  relay.send_message(make_session(3, make_prompt_call("ulaw.wav"), 2 * kPromptPartDuration));
  EXPECT_NEAR(measure_prompt(3), 1500, 50);
  relay.send_message(make_session(4, make_prompt_call("ulaw.wav"), 3 * kPromptPartDuration));
  relay.send_message(make_session(5, make_prompt_call(directory.get_path() / "ulaw.wav")));
  relay.send_message(make_session(6, make_prompt_call("")));
  EXPECT_NEAR(measure_prompt(6), 440, 20);
  EXPECT_TRUE(relay.get_stream(4).empty()) << "the prompt had ended";
  EXPECT_TRUE(relay.get_stream(5).empty()) << "a prompt may not be a path";
}

TEST_F(RtpengineTest, RepeatsAResumedPromptFromItsStart) {
  write_prompt(directory.get_path() / "music.wav");
  relay.send_message(make_session(1, make_prompt_call("music.wav", true), 6 * kPromptPartDuration - 1500ms));
  EXPECT_NEAR(measure_prompt(1), 1500, 50);
  run_for(1500ms);
  EXPECT_NEAR(measure_prompt(1), 500, 50);
}

TEST_F(RtpengineTest, RecordsUnderASafeName) {
  proto::Call call = make_call();
  call.set_id("../voicemail");
  call.mutable_service()->set_record(true);
  relay.send_message(make_session(1, call));
  const Buffer payload = exchange_tone(1, "PCMU", 0, 0).at(0).payload;
  relay.send_message(make_deletion(1));
  EXPECT_TRUE(run_until(loop, [&] {
    return std::ranges::any_of(
        std::filesystem::directory_iterator(directory.get_path() / "pcaps"), [&](const auto& file) {
          return file.path().filename().string().find("voicemail") != std::string::npos &&
                 config::load_file(file).value().find(to_string_view(payload)) != std::string::npos;
        });
  }));
}

TEST_F(RtpengineTest, KeepsABurstOfCallsApart) {
  constexpr std::uint64_t kCallCount = 300;
  const auto make_payload = [](std::uint64_t pin_token) { return fmt::format("{:160}", pin_token); };
  for (std::uint64_t pin_token = 1; pin_token <= kCallCount; ++pin_token) relay.send_message(make_session(pin_token));
  for (std::uint64_t pin_token = 1; pin_token <= kCallCount; ++pin_token) {
    ASSERT_TRUE(run_until(loop, [&] {
      send_payload(pin_token, 0, 0, to_bytes(make_payload(pin_token)));
      return !relay.get_stream(pin_token).empty();
    }));
  }
  for (std::uint64_t pin_token = 1; pin_token <= kCallCount; ++pin_token) {
    for (const auto& rtp : relay.get_stream(pin_token)) EXPECT_EQ(to_string_view(rtp.payload), make_payload(pin_token));
  }
}

TEST_F(RtpengineTest, RestoresACallThatTimedOutInTheEngine) {
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  run_for(6s);
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
}

TEST_F(RtpengineTest, RestoresACallThatTheEngineLostWhileMediaArrives) {
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  agent::NgClient client(loop, ng_endpoint, 1);
  client.send_command({{"command", "list"}, {"limit", 1500}}, {}, [&](const Result<boost::json::object>& reply) {
    for (const boost::json::value& name : reply.value().at("calls").as_array()) {
      if (name.as_string().starts_with("pomona-health")) continue;
      client.send_command({{"command", "delete"}, {"call-id", name}, {"delete-delay", 0}}, {}, [](const auto&) {});
    }
  });
  run_for(200ms);
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
}

class PreparedCallsTest : public RtpengineTest {
 protected:
  PreparedCallsTest() {
    engine_config.capacity = 4;
    adapter_config.prepared_call_count = 100;
  }
};

TEST_F(PreparedCallsTest, ServeOnlyMatchingSessionsAndStayWithinTheCapacity) {
  relay.send_message(make_session(1));
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.send_message(make_session(2));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
  EXPECT_TRUE(relay.get_stream(1).empty());
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.send_message(make_session(3, make_call({make_leg("PCMU"), make_leg("PCMA")})));
  expect_tone(exchange_tone(3, "PCMU", 0, 1), "PCMA");
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 2));
}

TEST_F(PreparedCallsTest, AreReplacedAfterTheyTimeOutInTheEngine) {
  relay.send_message(make_session(1));
  run_for(6s);
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.send_message(make_session(2));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
}

TEST_F(PreparedCallsTest, AreDiscardedWhenTheEngineRestarts) {
  relay.send_message(make_session(1));
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.inventory.reset();
  rtpengine.reset();
  start_rtpengine();
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  // The session starts before the agent is healthy, and so before it queries the prepared calls.
  relay.send_message(make_session(2));
  send_payload(2, 0, 0, Buffer(160));
  EXPECT_TRUE(run_until(
      loop, [&] { return !relay.get_stream(2).empty(); }, 5s));
}

TEST_F(RtpengineTest, ReportsNoProgressWhileTheEngineHangs) {
  const std::uint64_t incarnation = relay.registration.incarnation();
  rtpengine->send_signal(SIGSTOP);
  relay.send_message(make_session(1));
  ASSERT_TRUE(wait_until_unhealthy());
  rtpengine->send_signal(SIGCONT);
  ASSERT_TRUE(wait_until_healthy());
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  EXPECT_EQ(relay.registration.incarnation(), incarnation);
}

TEST_F(RtpengineTest, StaysDownIfTheEngineCannotHoldTheCapacity) {
  rtpengine.reset();
  ASSERT_TRUE(wait_until_unhealthy());
  const TimePoint last_progress_time = relay.last_progress_time;
  relay.inventory.reset();
  start_rtpengine({fmt::format("--max-sessions={}", engine_config.capacity - 1)});
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  run_for(2s);
  EXPECT_EQ(relay.last_progress_time, last_progress_time);
}

TEST_F(RtpengineTest, ReportsAnUnsupportedCodecOnEachRetryAndKeepsItsQuota) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("AMR-WB")})));
  ASSERT_TRUE(run_until(loop, [&] { return relay.session_failures.size() == 3; }));
  EXPECT_THAT(relay.session_failures.back().reason(), testing::HasSubstr("cannot transcode"));
  EXPECT_EQ(relay.offer.sequence_number(), 1U);
}

TEST_F(RtpengineTest, LowersItsQuotaWhileTheEngineHasNoPorts) {
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  std::deque<port::DatagramSocket> sockets;
  for (std::uint16_t port = kFirstRtpenginePort; port <= kLastRtpenginePort; port += 2) {
    try {
      sockets.emplace_back(0).bind_to({ng_endpoint.address, port});
    } catch (const std::system_error& error) {
      ASSERT_EQ(error.code(), std::errc::address_in_use);
    }
  }
  relay.send_message(make_session(2));
  ASSERT_TRUE(run_until(loop, [&] { return relay.offer.quota() == 1; }));
  EXPECT_EQ(relay.session_failures.at(0).pin_token(), 2U);
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  sockets.clear();
  ASSERT_TRUE(run_until(loop, [&] { return relay.offer.quota() == engine_config.capacity; }));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
}

TEST_F(RtpengineTest, RegistersANewIncarnationAfterTheEngineRestarts) {
  const std::uint64_t incarnation = relay.registration.incarnation();
  relay.send_message(make_session(1));
  relay.inventory.reset();
  rtpengine.reset();
  ASSERT_TRUE(wait_until_unhealthy());
  start_rtpengine();
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  EXPECT_NE(relay.registration.incarnation(), incarnation);
  EXPECT_THAT(relay.inventory->pin_tokens(), testing::IsEmpty());
  ASSERT_TRUE(wait_until_healthy());
  relay.send_message(make_session(2));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
}

}  // namespace
}  // namespace pomona::test
