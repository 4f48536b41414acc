// A border's signaling against real API servers with a fake call table.
#include <gtest/gtest.h>

#include <set>

#include "api/server.hpp"
#include "lab/border/call_scheduler.hpp"
#include "tests/support/loopback.hpp"

namespace pomona::lab {
namespace {

using control::Outcome;

struct FakeGroup {
  control::Response execute_request(const control::Request& request) {
    const std::scoped_lock lock(mutex);
    if (const auto* setup = std::get_if<control::CreateCall>(&request)) {
      const std::string id(setup->call.get_id());
      if (is_full) return {Outcome::no_capacity};
      if (has_tombstones && deleted_ids.contains(id)) return {Outcome::deleted};
      ssrcs.emplace(id, Ssrc{++setup_count});
      remote_ports.insert(setup->call.legs[0].remote.port);
      return describe_call(id);
    }
    if (const auto* teardown = std::get_if<control::DeleteCall>(&request)) {
      if (deleted_ids.insert(teardown->id).second && is_full) return {Outcome::overloaded};
      return {ssrcs.erase(teardown->id) != 0 ? Outcome::ok : Outcome::not_found};
    }
    return describe_call(std::get<control::GetCall>(request).id);
  }

  control::Response describe_call(const std::string& id) const {
    if (!ssrcs.contains(id)) return {Outcome::not_found};
    proto::Call call;
    call.add_legs();
    return {.calls = {{.description = call.SerializeAsString(),
                       .id = id,
                       .engine_name = "engine-12",
                       .legs = {{{kMediaNetwork.address + 256, 20000}, ssrcs.at(id)}}}}};
  }

  std::atomic<RelayId> active_relay{};
  std::atomic<RelayId> silent_relay{RelayId{255}};
  std::atomic<int> redirect_count = 0;
  std::atomic<bool> is_full = false;
  std::atomic<bool> has_tombstones = true;
  std::mutex mutex;
  std::map<std::string, Ssrc> ssrcs;
  std::set<std::string> deleted_ids;
  std::set<std::uint32_t> remote_ports;
  std::uint32_t setup_count = 0;
};

class FakeRelay : public api::Backend {
 public:
  FakeRelay(FakeGroup& group, RelayId id) : group_(group), id_(id) {}

  void submit_request(control::Request request, api::ResponseHandler handler) override {
    if (group_.silent_relay == id_) return unanswered_handlers_.push_back(std::move(handler));
    const RelayId active_relay = group_.active_relay;
    if (active_relay != id_) ++group_.redirect_count;
    handler(active_relay == id_ ? group_.execute_request(request)
                                : control::Response{.outcome = Outcome::not_active, .active_relay = active_relay});
  }
  api::RelayStatus get_status() override {
    using Role = decltype(api::RelayStatus::role);
    return {.role = group_.active_relay == id_ ? Role::active : Role::standby};
  }
  std::string collect_metrics() override { return {}; }
  void find_records(std::string, api::ResponseHandler) override {}
  void request_switchover(std::optional<RelayId>, api::ResponseHandler) override {}
  void recover_group(api::ResponseHandler) override {}

 private:
  FakeGroup& group_;
  RelayId id_;
  std::vector<api::ResponseHandler> unanswered_handlers_;
};

class Signaling : public testing::Test {
 protected:
  static constexpr std::uint32_t kCallCount = 100;

  Signaling() {
    traffic = {.calls = kCallCount, .setups_per_s = 1000};
    plan.settings.api_token = "0123456789abcdef";
    plan.borders.push_back({{.groups = {0}, .media_address = kClientAddress}, 0, 1, 1.0, kCallCount});
    api::ServerConfig config{.token = plan.settings.api_token, .thread_count = 1};
    plan.groups.emplace_back().relays.resize(3);
    for (RelayPlan& relay : plan.groups[0].relays) {
      relay.id = static_cast<RelayId>(config.relays.size());
      relay.api_endpoint = test::allocate_loopback_endpoint();
      config.relays.push_back({relay.id, "relay", "http://" + pomona::to_string(relay.api_endpoint)});
    }
    for (const RelayPlan& relay : plan.groups[0].relays) {
      config.listen = relay.api_endpoint;
      servers.emplace_back(config, relays.emplace_back(group, relay.id));
    }
  }

  // Calls `inject_fault`, with the group's mutex held, once the initial calls are established.
  void run_calls(const std::function<void()>& inject_fault = [] {}) {
    net::EventLoop loop;
    RecordStore store;
    NgSocket ng_socket({});
    NgClient ng_client(loop, ng_socket, {});
    CallScheduler scheduler(loop, plan, plan.borders[0], store, ng_client, [](const LegCommand&) {});
    scheduler.establish_calls();
    ASSERT_TRUE(test::run_until(loop, [&] { return scheduler.get_progress().is_established; }));
    {
      const std::scoped_lock lock(group.mutex);
      inject_fault();
    }
    const TimePoint start_time = get_lab_time();
    scheduler.start_measurement(start_time);
    scheduler.stop_measurement(start_time + 1s);
    ASSERT_TRUE(test::run_until(loop, [&] { return scheduler.get_progress().is_finished; }));
    servers.clear();
    visit_records<CallRecord>(store.copy_content(), [&](const CallRecord& call) { calls.push_back(call); });
  }

  std::size_t count_calls(CallDefect defect) const { return std::ranges::count(calls, defect, &CallRecord::defect); }
  std::size_t count_calls(SetupOutcome outcome) const {
    return std::ranges::count(calls, outcome, &CallRecord::outcome);
  }

  ClusterPlan plan;
  Traffic& traffic = plan.scenario.traffic;
  FakeGroup group;
  std::deque<FakeRelay> relays;
  std::deque<api::Server> servers;
  std::vector<CallRecord> calls;
};

TEST_F(Signaling, FollowsRedirectsAndRetriesAfterASilentFailure) {
  traffic.duplicate_request_fraction = 0.2;
  traffic.duplicate_request_delay_ms = 100;
  group.active_relay = RelayId{2};
  run_calls([&] {
    group.silent_relay = RelayId{2};
    group.active_relay = RelayId{1};
  });
  ASSERT_NEAR(calls.size(), kCallCount + 1000, 120);
  EXPECT_EQ(count_calls(SetupOutcome::acknowledged), calls.size());
  EXPECT_EQ(count_calls(CallDefect::none), calls.size());
  EXPECT_EQ(calls[0].engine_index, 12);
  EXPECT_GT(group.setup_count, calls.size());
  EXPECT_EQ(std::ssize(group.ssrcs), std::ranges::count(calls, kNever, &CallRecord::end_time));
}

// After a timeout, the client would try relay 1 and be redirected.
TEST_F(Signaling, FindsTheSuccessorOfASilentRelayByItsRole) {
  run_calls([&] {
    group.silent_relay = RelayId{0};
    group.active_relay = RelayId{2};
  });
  EXPECT_GT(calls.size(), kCallCount);
  EXPECT_EQ(count_calls(SetupOutcome::acknowledged), calls.size());
  EXPECT_EQ(group.redirect_count, 0);
}

TEST_F(Signaling, FindsEveryForgottenCall) {
  traffic.setups_per_s = 100;
  run_calls([&] { group.ssrcs.clear(); });
  EXPECT_EQ(count_calls(CallDefect::call_not_found), kCallCount);
}

TEST_F(Signaling, FindsAChangedCall) {
  traffic.setups_per_s = 0;
  run_calls([&] { group.ssrcs.begin()->second = Ssrc{}; });
  EXPECT_EQ(count_calls(CallDefect::endpoints_changed), 1U);
}

TEST_F(Signaling, FindsARevivedCall) {
  traffic.duplicate_request_fraction = 1;
  traffic.duplicate_request_delay_ms = 1000;
  run_calls([&] { group.has_tombstones = false; });
  EXPECT_GT(count_calls(CallDefect::call_revived), 0U);
}

TEST_F(Signaling, FindsUnansweredRequests) {
  run_calls([&] { group.silent_relay = RelayId{0}; });
  EXPECT_EQ(count_calls(SetupOutcome::pending), calls.size() - kCallCount);
  EXPECT_GT(count_calls(CallDefect::unanswered_request), calls.size() - kCallCount);
}

TEST_F(Signaling, ClosedLoopStopsAtItsLimitOfOutstandingSetups) {
  traffic.max_outstanding_setups = 7;
  run_calls([&] { group.silent_relay = RelayId{0}; });
  EXPECT_EQ(calls.size(), kCallCount + 7);
}

TEST_F(Signaling, ClosedLoopEndsOneCallPerSetup) {
  traffic.max_outstanding_setups = 7;
  run_calls();
  EXPECT_GT(calls.size(), 2 * kCallCount);
  EXPECT_NEAR(group.ssrcs.size(), kCallCount, 7);
  EXPECT_EQ(count_calls(CallDefect::none), calls.size());
}

TEST_F(Signaling, RepeatsRefusedTeardownsButNotSetups) {
  run_calls([&] { group.is_full = true; });
  EXPECT_EQ(count_calls(SetupOutcome::refused), calls.size() - kCallCount);
  EXPECT_EQ(count_calls(CallDefect::none), calls.size());
}

TEST_F(Signaling, ReusesTheEndpointOfALostTeardownFirst) {
  traffic.lost_teardown_fraction = 1;
  run_calls();
  EXPECT_TRUE(group.deleted_ids.empty());
  EXPECT_LT(group.remote_ports.size(), calls.size());
}

TEST_F(Signaling, ReusesEndpointsLastWithFifo) {
  traffic.endpoint_reuse = EndpointReuse::fifo;
  run_calls();
  EXPECT_EQ(group.remote_ports.size(), calls.size());
}

}  // namespace
}  // namespace pomona::lab
