#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/faults.hpp"

namespace pomona::simulation {

using control::Outcome;
using control::Response;

// A settled simulated cluster. Its checker throws Violation, which fails the test, whenever a safety promise breaks.
class ClusterTest : public testing::Test {
 protected:
  explicit ClusterTest(Topology topology = {}, std::uint64_t seed = 1)
      : scheduler(seed), cluster(scheduler, std::move(topology)) {}

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(wait_until_settled());
  }

  bool wait_until_settled() {
    return scheduler.wait_until([&] { return cluster.is_settled(); }, 5s);
  }

  // Sends no media, and hides the call from the checker.
  Response execute_request(const control::Request& request) {
    return wait_for_response([&](const ResponseHandler& handler) { border.send_request(request, handler); });
  }

  Response start_call(const proto::Call& call) {
    return wait_for_response([&](const ResponseHandler& handler) { border.start_call(call, handler); });
  }

  control::CallRecord get_call(const proto::Call& call) {
    return execute_request(control::GetCall{call.id(), true}).calls.at(0);
  }

  static CallNumber get_number(const proto::Call& call) { return std::stoul(call.id()); }
  control::Status get_status() { return cluster.get_relay(cluster.get_active_host()).get_status(); }
  std::size_t get_engine_index(const proto::Call& call) { return get_call(call).engine_name.back() - '0'; }

  void replace_active() {
    const HostIndex previous = cluster.get_active_host();
    faults.restart_host(previous, 200ms);
    ASSERT_TRUE(wait_until_settled());
    ASSERT_NE(cluster.get_active_host(), previous);
  }

  // If one relay is silent too, the view cannot change for `duration`.
  void pause_witnesses(Duration duration) {
    for (std::size_t index = 0; index < environment.topology.witness_count; ++index) {
      faults.pause_host(environment.topology.get_witness_host(index), duration);
    }
  }

  Scheduler scheduler;
  Cluster cluster;
  Environment& environment = cluster.environment;
  Border& border = cluster.get_border();
  FaultInjector faults{cluster};

  Response wait_for_response(const std::function<void(const ResponseHandler&)>& send_request) {
    std::optional<Response> result;
    send_request([&](const Response& response) { result = response; });
    scheduler.wait_until([&] { return result.has_value(); }, 5s);
    return result.value();
  }
};

}  // namespace pomona::simulation
