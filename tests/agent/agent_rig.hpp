#pragma once

#include "agent/agent.hpp"
#include "agent/ng_client.hpp"
#include "lab/process/child_process.hpp"
#include "tests/engine/mock_relay.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {

// POMONA_RTPENGINE selects another version.
inline const std::filesystem::path kRtpenginePath = [] {
  const char* path = secure_getenv("POMONA_RTPENGINE");
  return path != nullptr ? path : "/usr/bin/rtpengine";
}();
inline constexpr std::uint16_t kFirstRtpenginePort = 4000;
inline constexpr std::uint16_t kLastRtpenginePort = 14000;

inline std::unique_ptr<BridgeNamespace> enter_namespace(bool is_needed) {
  auto network = is_needed ? std::make_unique<BridgeNamespace>() : nullptr;
  if (!network || !network->is_available()) return nullptr;
  network->run_command("ip link set lo up");
  return network;
}

// A mock relay, an agent and a real rtpengine, on loopback.
struct AgentRig {
  // Kernel forwarding needs a network namespace for its filters, and so root.
  explicit AgentRig(bool prefers_kernel_forwarding = true) : network(enter_namespace(prefers_kernel_forwarding)) {}

  bool uses_kernel_forwarding() const { return network != nullptr; }

  // Returns whether the agent has registered and is healthy.
  bool start_agent(const std::vector<std::string>& rtpengine_options = {}) {
    // A new process has the previous agent's sockets until it has executed rtpengine.
    stop_agent();
    start_rtpengine(rtpengine_options);
    return restart_agent();
  }

  void stop_agent() {
    agent_thread = {};
    agent.reset();
  }

  bool restart_agent() {
    stop_agent();
    agent.emplace(agent_loop.emplace(),
                  agent::Config{.engine = engine_config,
                                .secret = kEngineSecret,
                                .adapter = adapter_config,
                                .rtpengine = {.ng_endpoint = ng_endpoint, .recording_directory = directory.get_path()},
                                .uses_kernel_forwarding = uses_kernel_forwarding()});
    agent_thread = agent_loop->start_thread("agent");
    relay.offer.Clear();
    if (agent->has_kernel_forwarding() != uses_kernel_forwarding()) return false;
    return run_until(loop, [&] { return relay.offer.quota() != 0; }) && wait_until_healthy();
  }

  void start_rtpengine(std::vector<std::string> arguments = {}) {
    arguments.insert(
        arguments.begin(),
        {kRtpenginePath, "--config-file=none", "--foreground", "--log-stderr", "--log-level=4", "--table=-1",
         "--interface=" + to_string(ng_endpoint.address), "--listen-ng=" + to_string(ng_endpoint),
         fmt::format("--port-min={}", kFirstRtpenginePort), fmt::format("--port-max={}", kLastRtpenginePort),
         "--num-threads=4", "--recording-method=pcap", "--recording-dir=" + directory.get_path().string()});
    rtpengine.emplace(arguments, directory.get_path() / "rtpengine.log");
  }

  bool wait_until_healthy() {
    return run_until(loop, [&, start_time = Clock::now()] { return relay.last_progress_time > start_time; });
  }

  // Time before the call does not count, because `loop` has not read the probe replies of that time.
  bool wait_until_unhealthy() {
    return run_until(loop, [&, start_time = Clock::now()] {
      return Clock::now() - std::max(start_time, relay.last_progress_time) > 300ms;
    });
  }

  // Asks rtpengine for its calls until `count` of them have a name that starts with `prefix`.
  bool wait_for_engine_calls(std::string_view prefix, std::ptrdiff_t count) {
    agent::NgClient client(loop, ng_endpoint, 1);
    std::optional<std::ptrdiff_t> actual_count;
    net::Timer timer(loop, [&] {
      client.send_command({{"command", "list"}, {"limit", 1500}}, {}, [&](const Result<boost::json::object>& reply) {
        actual_count = std::ranges::count_if(reply.value().at("calls").as_array(), [&](const boost::json::value& name) {
          return name.as_string().starts_with(prefix);
        });
      });
    });
    timer.schedule_every(50ms);
    return run_until(loop, [&] { return actual_count == count; });
  }

  void run_for(Duration duration) {
    run_until(
        loop, [] { return false; }, duration);
  }

  std::unique_ptr<BridgeNamespace> network;
  TemporaryDirectory directory;
  Endpoint ng_endpoint = allocate_loopback_endpoint();
  std::optional<lab::ChildProcess> rtpengine;
  net::EventLoop loop;
  MockRelay relay{loop};
  engine::Config engine_config = relay.make_engine_config();
  agent::AdapterConfig adapter_config{.local_address = ng_endpoint.address, .prompt_directory = directory.get_path()};
  std::optional<net::EventLoop> agent_loop;
  std::optional<agent::Agent> agent;
  std::jthread agent_thread;
};

}  // namespace pomona::test
