#include <gtest/gtest-spi.h>

#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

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
  const TemporaryDirectory other_directory;
  write_prompt(other_directory.get_path() / "ulaw.wav");
  relay.send_message(make_session(5, make_prompt_call(other_directory.get_path() / "ulaw.wav")));
  relay.send_message(make_session(7, make_prompt_call(directory.get_path() / "ulaw.wav")));
  EXPECT_NEAR(measure_prompt(7), 500, 50);
  relay.send_message(make_session(6, make_prompt_call("")));
  EXPECT_NEAR(measure_prompt(6), 440, 20);
  EXPECT_TRUE(relay.get_stream(4).empty()) << "the prompt had ended";
  EXPECT_TRUE(relay.get_stream(5).empty()) << "a prompt may not be outside prompt_directory";
}

TEST_F(RtpengineTest, RepeatsAResumedPromptFromItsStart) {
  write_prompt(directory.get_path() / "music.wav");
  relay.send_message(make_session(1, make_prompt_call("music.wav", true), 6 * kPromptPartDuration - 1500ms));
  EXPECT_NEAR(measure_prompt(1), 1500, 50);
  run_for(1500ms);
  EXPECT_NEAR(measure_prompt(1), 500, 50);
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
  // The agent leaves 16 of the free capacity unprepared.
  PreparedCallsTest() { engine_config.capacity = 20; }
};

TEST_F(PreparedCallsTest, ServeOnlyRepinnedSessionsWithoutTranscodingAndStayWithinTheCapacity) {
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 4));
  relay.send_message(make_session(1));
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.send_message(make_session(2, make_call({make_leg("G722")}), 5s));
  expect_tone(exchange_tone(2, "G722", 0, 0), "G722");
  EXPECT_TRUE(relay.get_stream(1).empty());
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
  relay.send_message(make_session(3, make_call({make_leg("PCMU"), make_leg("PCMA")}), 5s));
  expect_tone(exchange_tone(3, "PCMU", 0, 1), "PCMA");
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 2));
}

TEST_F(PreparedCallsTest, AreReplacedAfterTheyTimeOutInTheEngine) {
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 0));
  relay.send_message(make_session(1, make_call(), 5s));
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  EXPECT_TRUE(wait_for_engine_calls("pomona-prepared", 3));
}

TEST_F(PreparedCallsTest, AndSilentSessionsOutliveTheEngineTimeoutWithoutAPacketToTheRelay) {
  ASSERT_TRUE(start_agent({"--timeout=10"}));
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMU")}), 5s));
  relay.send_message(make_session(2, make_call({make_leg("PCMU"), make_leg("PCMA")})));
  run_for(11500ms);
  EXPECT_THAT(relay.received_rtcp, testing::IsEmpty());
  relay.send_message(make_session(3, make_call(), 5s));
  // A lost call would drop this packet.
  for (const int pin_token : {1, 2, 3}) send_payload(pin_token, 0, 0, Buffer(160));
  const auto has_packets = [&] {
    return !relay.get_stream(1, 1).empty() && !relay.get_stream(2, 1).empty() && !relay.get_stream(3).empty();
  };
  EXPECT_TRUE(run_until(loop, has_packets, 5s));
}

TEST_F(PreparedCallsTest, AreDiscardedWhenTheEngineRestarts) {
  ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 4));
  relay.inventory.reset();
  rtpengine.reset();
  start_rtpengine();
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  relay.send_message(make_session(2, make_call(), 5s));
  send_payload(2, 0, 0, Buffer(160));
  EXPECT_TRUE(run_until(
      loop, [&] { return !relay.get_stream(2).empty(); }, 5s));
}

TEST_F(PreparedCallsTest, OfAPreviousAgentDoNotTakeTheCapacityOfTheNext) {
  ASSERT_TRUE(start_agent({fmt::format("--max-sessions={}", engine_config.capacity + 1)}));
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  // The deletions of the agent that ends never reach rtpengine, except those in flight.
  rtpengine->send_signal(SIGSTOP);
  stop_agent();
  rtpengine->send_signal(SIGCONT);
  EXPECT_TRUE(restart_agent());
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

class SaturationTest : public RtpengineTest {
 protected:
  SaturationTest() : RtpengineTest(false) {}
};

TEST_F(SaturationTest, LowersTheQuotaAndKeepsReportingProgress) {
  constexpr std::uint32_t kCallCount = 100;
  for (std::uint32_t pin_token = 1; pin_token <= kCallCount; ++pin_token) relay.send_message(make_session(pin_token));
  exchange_tone(kCallCount, "PCMU", 0, 0);
  relay.handle_rtp = [](const auto&, const auto&) {};
  // This sends each packet with one system call, and the agent needs four.
  std::jthread sender([this](const std::stop_token& stop_token) {
    for (std::uint64_t count = 0; !stop_token.stop_requested(); ++count) {
      relay.send_rtp(1 + count % kCallCount, 0, {.ssrc = Ssrc{1}}, Buffer(160));
    }
  });
  EXPECT_TRUE(run_until(loop, [&] { return relay.offer.quota() < kCallCount; }));
  EXPECT_TRUE(wait_until_healthy());
  sender = {};
  EXPECT_TRUE(run_until(loop, [&] { return relay.offer.quota() == engine_config.capacity; }));
}

TEST_F(RtpengineTest, StaysDownIfTheEngineCannotHoldTheCapacity) {
  relay.inventory.reset();
  rtpengine.reset();
  ASSERT_TRUE(wait_until_unhealthy());
  const TimePoint last_progress_time = relay.last_progress_time;
  start_rtpengine({fmt::format("--max-sessions={}", engine_config.capacity - 1)});
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  run_for(2s);
  EXPECT_EQ(relay.last_progress_time, last_progress_time);
}

TEST_F(RtpengineTest, ReportsAnUnsupportedCodecOnEachRetryAndKeepsItsQuota) {
  proto::Leg unsupported_leg = make_leg("AMR-WB");
  unsupported_leg.mutable_codec()->set_name("VMR-WB");
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), unsupported_leg})));
  relay.send_message(make_session(2, make_call({unsupported_leg, make_leg("PCMU")})));
  for (const std::uint64_t pin_token : {1, 2}) {
    ASSERT_TRUE(run_until(loop, [&] {
      return std::ranges::count(relay.session_failures, pin_token, &proto::SessionFailure::pin_token) >= 3;
    }));
  }
  for (const auto& failure : relay.session_failures)
    EXPECT_THAT(failure.reason(), testing::HasSubstr("cannot transcode"));
  EXPECT_EQ(relay.offer.sequence_number(), 1U);
}

class UnpreparedTest : public RtpengineTest {
 protected:
  // Prepared calls would hold ports for the sessions.
  UnpreparedTest() { adapter_config.max_prepared_call_count = 0; }

  void occupy_engine_ports() {
    // The calls of the capacity check would free their ports later.
    ASSERT_TRUE(wait_for_engine_calls("pomona-prepared", 0));
    for (std::uint16_t port = kFirstRtpenginePort; port <= kLastRtpenginePort; port += 2) {
      try {
        sockets.emplace_back(0).bind_to({ng_endpoint.address, port});
      } catch (const std::system_error& error) {
        ASSERT_EQ(error.code(), std::errc::address_in_use);
      }
    }
  }

  std::deque<port::DatagramSocket> sockets;
};

TEST_F(UnpreparedTest, KnownIssueRtpengineWhosePortsAreTakenIsSlowToRefuse) {
  ASSERT_NO_FATAL_FAILURE(occupy_engine_ports());
  const TimePoint start_time = Clock::now();
  // A new health call may have freed the ports of one session.
  for (std::uint64_t pin_token = 1; pin_token <= 10; ++pin_token) relay.send_message(make_session(pin_token));
  ASSERT_TRUE(run_until(loop, [&] { return !relay.session_failures.empty(); }));
  const auto refusal_delay_ms = (Clock::now() - start_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refusal_delay_ms, 5), "refusal_delay_ms");
}

TEST_F(UnpreparedTest, LowersItsQuotaWhileTheEngineHasNoPorts) {
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  ASSERT_NO_FATAL_FAILURE(occupy_engine_ports());
  relay.send_message(make_session(2));
  ASSERT_TRUE(run_until(loop, [&] { return relay.offer.quota() == 1; }));
  EXPECT_EQ(relay.session_failures.at(0).pin_token(), 2U);
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  sockets.clear();
  ASSERT_TRUE(run_until(loop, [&] { return relay.offer.quota() == engine_config.capacity; }));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
}

TEST_F(RtpengineTest, RegistersANewIncarnationAsSoonAsTheEngineHasEnded) {
  const std::uint64_t incarnation = relay.registration.incarnation();
  relay.send_message(make_session(1));
  relay.inventory.reset();
  rtpengine.reset();
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  ASSERT_TRUE(wait_until_unhealthy());
  start_rtpengine();
  EXPECT_NE(relay.registration.incarnation(), incarnation);
  EXPECT_THAT(relay.inventory->pin_tokens(), testing::IsEmpty());
  ASSERT_TRUE(wait_until_healthy());
  relay.send_message(make_session(2));
  expect_tone(exchange_tone(2, "PCMU", 0, 0), "PCMU");
}

TEST_F(RtpengineTest, ResumesHealthAndMediaAfterALongPauseOfTheEngine) {
  ASSERT_TRUE(start_agent());
  const std::uint64_t incarnation = relay.registration.incarnation();
  relay.send_message(make_session(1));
  exchange_tone(1, "PCMU", 0, 0);
  rtpengine->send_signal(SIGSTOP);
  for (int count = 0; count < 300; ++count) {
    send_payload(1, 0, 0, Buffer(80));
    run_for(10ms);
  }
  rtpengine->send_signal(SIGCONT);
  for (int count = 0; count < 20; ++count) {
    send_payload(1, 0, 0, Buffer(80));
    run_for(20ms);
  }
  EXPECT_TRUE(wait_until_healthy());
  expect_tone(exchange_tone(1, "PCMU", 0, 0), "PCMU");
  EXPECT_EQ(relay.registration.incarnation(), incarnation);
}

TEST_F(RtpengineTest, ResumesAPromptAfterALongPauseOfTheEngine) {
  ASSERT_TRUE(start_agent());
  proto::Call call = make_prompt_call("", /*is_looping=*/true);
  call.mutable_legs(0)->set_ptime_ms(10);
  relay.send_message(make_session(1, call));
  receive_stream(1);
  rtpengine->send_signal(SIGSTOP);
  run_for(3s);
  rtpengine->send_signal(SIGCONT);
  EXPECT_TRUE(wait_until_healthy());
  // The packets that were queued during the pause must not count.
  run_for(500ms);
  EXPECT_GE(receive_stream(1).size(), 15U);
}

TEST_F(RtpengineTest, NoticesARestartAfterALongHang) {
  relay.inventory.reset();
  rtpengine->send_signal(SIGSTOP);
  run_for(1s);
  rtpengine.reset();
  start_rtpengine();
  EXPECT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(RtpengineTest, NoticesTheEndOfAHungEngineBeforeItsRestart) {
  relay.inventory.reset();
  rtpengine->send_signal(SIGSTOP);
  run_for(1s);
  rtpengine.reset();
  EXPECT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
}

TEST_F(PreparedCallsTest, FinalTimeoutOfTheEngineIsNoRestart) {
  ASSERT_TRUE(start_agent({"--final-timeout=8"}));
  const std::uint64_t incarnation = relay.registration.incarnation();
  run_for(10s);
  EXPECT_EQ(relay.registration.incarnation(), incarnation);
}

TEST_F(RtpengineTest, RefusesCallsAndOffersNoQuotaWhileCommandsAreUnanswered) {
  if (!network) GTEST_SKIP() << "a firewall rule needs root";
  network->run_command(
      fmt::format("nft 'add table ip agent; add chain ip agent input {{ type filter hook input priority 0; }}; "
                  "add rule ip agent input ip daddr {} udp dport {} drop'",
                  to_string(ng_endpoint.address), ng_endpoint.port));
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMA")})));
  ASSERT_TRUE(run_until(loop, [&] { return !relay.session_failures.empty() && relay.offer.quota() == 0; }));
  EXPECT_THAT(relay.session_failures[0].reason(), testing::HasSubstr("has not answered"));
  network->run_command("nft delete table ip agent");
  EXPECT_TRUE(run_until(loop, [&] { return relay.offer.quota() == engine_config.capacity; }));
  expect_tone(exchange_tone(1, "PCMU", 0, 1), "PCMA");
}

}  // namespace
}  // namespace pomona::test
