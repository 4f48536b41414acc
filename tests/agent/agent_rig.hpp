#pragma once

#include "agent/agent.hpp"
#include "agent/ng_client.hpp"
#include "lab/process/child_process.hpp"
#include "tests/engine/mock_relay.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {

inline const std::filesystem::path kRtpenginePath = "/usr/bin/rtpengine";
inline constexpr std::uint16_t kFirstRtpenginePort = 4000;
inline constexpr std::uint16_t kLastRtpenginePort = 14000;

// A mock relay, an agent and a real rtpengine, on loopback.
struct AgentRig {
  // Returns whether the agent has registered and is healthy.
  bool start_agent(const std::vector<std::string>& rtpengine_options = {}) {
    start_rtpengine(rtpengine_options);
    agent.emplace(
        loop,
        agent::Config{
            .engine = engine_config, .secret = kEngineSecret, .adapter = adapter_config, .rtpengine = {ng_endpoint}});
    return wait_until_healthy() && run_until(loop, [&] { return relay.offer.quota() != 0; });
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

  bool wait_until_unhealthy() {
    return run_until(loop, [&] { return Clock::now() - relay.last_progress_time > 300ms; });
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

  TemporaryDirectory directory;
  Endpoint ng_endpoint = allocate_loopback_endpoint();
  std::optional<lab::ChildProcess> rtpengine;
  net::EventLoop loop;
  MockRelay relay{loop};
  engine::Config engine_config = relay.make_engine_config();
  agent::AdapterConfig adapter_config{.local_address = ng_endpoint.address, .prompt_directory = directory.get_path()};
  std::optional<agent::Agent> agent;
};

}  // namespace pomona::test
