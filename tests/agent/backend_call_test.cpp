#include <gmock/gmock.h>

#include "tests/agent/agent_rig.hpp"

namespace pomona::test {
namespace {

using Status = agent::BackendCall::Status;

// rtpengine has few ports and restarts, so new calls get the ports of calls that the agent still has.
class PortReuseTest : public testing::Test, protected AgentRig, protected agent::BackendCall::Observer {
 protected:
  static constexpr std::uint8_t kLostCallByte = 0xaa;
  static constexpr std::uint8_t kNewCallByte = 0xbb;
  static constexpr std::size_t kCallCount = 8;

  void SetUp() override {
    if (!exists(kRtpenginePath)) GTEST_SKIP() << kRtpenginePath << " is not installed";
    restart_rtpengine();
    create_calls(lost_calls);
    ASSERT_TRUE(dispatch_until([&] { return are_ready(lost_calls); }));
    restart_rtpengine();
  }

  // A call takes 4 ports.
  void restart_rtpengine() {
    rtpengine.reset();
    start_rtpengine({fmt::format("--port-max={}", kFirstRtpenginePort + 6 * kCallCount)});
    ASSERT_TRUE(wait_for_engine_calls("call", 0));
  }

  void create_calls(std::deque<agent::BackendCall>& calls) {
    while (calls.size() < kCallCount) {
      calls.emplace_back(driver, std::make_shared<agent::CallRequest>(agent::make_pcmu_request("call")),
                         static_cast<Observer*>(this));
    }
  }

  void handle_status_change() override {}
  void handle_engine_packet(std::size_t /*party_index*/, MutableBytes packet) override {
    ++received_counts[packet.back()];
  }

  static bool are_ready(const std::deque<agent::BackendCall>& calls) {
    return std::ranges::all_of(calls, [](const auto& call) { return call.get_status() == Status::ready; });
  }

  static void send_packet(std::deque<agent::BackendCall>& calls, Bytes packet) {
    for (agent::BackendCall& call : calls) {
      for (std::size_t index = 0; index < agent::kPartyCount; ++index) call.send_packet(index, packet);
    }
  }

  // Sends RTP, and an RTCP receiver report.
  void send_lost_packets() {
    send_packet(lost_calls, make_rtp({.ssrc = Ssrc{1}}, Buffer(160, kLostCallByte)));
    send_packet(lost_calls, Buffer{0x80, 201, 0, 1, 0, 0, 0, kLostCallByte});
  }

  bool dispatch_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + 10s; Clock::now() < deadline; driver.dispatch_events()) {
      if (condition()) return true;
    }
    return false;
  }

  void expect_only_new_packets() {
    send_packet(new_calls, make_rtp({.ssrc = Ssrc{2}}, Buffer(160, kNewCallByte)));
    EXPECT_TRUE(dispatch_until([&] { return received_counts[kNewCallByte] == agent::kPartyCount * kCallCount; }));
    EXPECT_EQ(received_counts[kLostCallByte], 0U);
  }

  agent::BackendDriver driver{
      std::bind_front(agent::make_rtpengine_backend,
                      agent::RtpengineConfig{.ng_endpoint = ng_endpoint, .recording_directory = directory.get_path()},
                      engine_config.media_address),
      ng_endpoint.address};
  std::deque<agent::BackendCall> lost_calls;
  std::deque<agent::BackendCall> new_calls;
  // By the last byte of the packet.
  std::map<std::uint8_t, std::size_t> received_counts;
};

TEST_F(PortReuseTest, LostCallSendsDuringTheSetupOfANewCall) {
  create_calls(new_calls);
  ASSERT_TRUE(dispatch_until([&] {
    send_lost_packets();
    return are_ready(new_calls);
  }));
  expect_only_new_packets();
}

TEST_F(PortReuseTest, LostCallSendsAfterTheSetupOfANewCall) {
  create_calls(new_calls);
  ASSERT_TRUE(dispatch_until([&] { return are_ready(new_calls); }));
  send_lost_packets();
  expect_only_new_packets();
}

TEST_F(PortReuseTest, LostCallSendsAndEndsDuringTheSetupOfANewCall) {
  create_calls(new_calls);
  // The backend's thread proceeds, but its results are not delivered.
  for (const TimePoint end_time = Clock::now() + 100ms; Clock::now() < end_time;) send_lost_packets();
  lost_calls.clear();
  ASSERT_TRUE(dispatch_until([&] { return are_ready(new_calls); }));
  expect_only_new_packets();
}

TEST_F(PortReuseTest, EngineDoesNotLatchOntoAnotherSocketThatSendsFirst) {
  create_calls(new_calls);
  ASSERT_TRUE(dispatch_until([&] { return are_ready(new_calls); }));
  for (const agent::BackendCall& call : new_calls) {
    for (const agent::PartyBinding& party : call.get_binding().parties) {
      port::DatagramSocket socket(0);
      socket.connect_to(party.endpoint);
      socket.send_datagram(make_rtp({.ssrc = Ssrc{1}}, Buffer(160, kLostCallByte)));
    }
  }
  run_for(50ms);
  expect_only_new_packets();
}

// Sends a packet from each endpoint of a new call before the setup ends, as a deleted call with the same ports can.
class LatePacketBackend final : public agent::Backend {
  void create_call(agent::CallRequest request, std::function<void(Result<agent::CallBinding>)> handle_result) override {
    agent::CallBinding binding;
    for (std::size_t index = 0; index < agent::kPartyCount; ++index) {
      port::DatagramSocket& socket = sockets_.emplace_back(0);
      socket.connect_to(request.parties[index].endpoint);
      socket.send_datagram(make_rtp({}, Buffer(160)));
      binding.parties[index].endpoint = socket.get_local_endpoint();
    }
    std::this_thread::sleep_for(50ms);
    handle_result(binding);
    has_answered_ = true;
  }
  void delete_call(const std::string& /*name*/) override {}
  void stop_recording(const std::string& /*name*/) override {}
  void flush_requests(std::function<void()> handle_completion) override { handle_completion(); }
  Result<> get_setup_status(bool /*is_recorded*/) const override { return {}; }
  agent::DiskStatus get_disk_status() const override { return {}; }

  std::deque<port::DatagramSocket> sockets_;
  std::atomic<bool>& has_answered_;

 public:
  explicit LatePacketBackend(std::atomic<bool>& has_answered) : has_answered_(has_answered) {}
};

TEST(BackendCall, DiscardsPacketsThatArrivedDuringItsSetup) {
  std::atomic<bool> has_answered = false;
  agent::BackendDriver driver(
      [&](net::EventLoop& /*loop*/) { return std::make_unique<LatePacketBackend>(has_answered); },
      Ipv4Address{0x7f000001});
  agent::BackendCall call(driver, std::make_shared<agent::CallRequest>(agent::make_pcmu_request("call")));
  net::EventLoop loop;
  ASSERT_TRUE(run_until(loop, [&] { return has_answered.load(); }));
  ASSERT_TRUE(run_until(loop, [&] {
    driver.dispatch_events();
    return call.get_status() == Status::ready;
  }));
  EXPECT_FALSE(driver.take_output_flag());
}

}  // namespace
}  // namespace pomona::test
