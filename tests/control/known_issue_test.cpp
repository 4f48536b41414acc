// The open bugs of the control plane and of whole groups, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>

#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

using control::CreateCall;

class GroupIssueTest : public ClusterTest {
 protected:
  explicit GroupIssueTest(Topology initial_topology = {}) : ClusterTest(std::move(initial_topology)) {}

  // Like execute_request, for any group.
  Response send_to_group(std::size_t group, const control::Request& request) {
    return wait_for_response(
        [&](const ResponseHandler& handler) { cluster.get_border(group).send_request(request, handler); });
  }

  // Returns a call of `group` with one leg, to the SBC whose home is `home`.
  proto::Call describe_call(std::size_t group, std::size_t home, std::uint16_t port = 1000) {
    proto::Call call = cluster.get_border(group).describe_call(1);
    set_endpoint(*call.mutable_legs(0)->mutable_remote(), {get_host_address(topology.get_border_host(home)), port});
    return call;
  }

  void add_call() {
    ASSERT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
    scheduler.advance_time(1s);
  }

  void cut_active_from_sbc(Duration duration, std::size_t home = 0) {
    faults.cut_link({Plane::media, cluster.get_active_host(), topology.get_border_host(home)}, duration);
    faults.cut_link({Plane::media, topology.get_border_host(home), cluster.get_active_host()}, duration);
  }

  bool wait_until_handover(Duration timeout) {
    const HostIndex previous = cluster.get_active_host();
    return scheduler.wait_until([&] { return cluster.get_active_host() != previous; }, timeout);
  }

  const Topology& topology = environment.topology;
};

TEST_F(GroupIssueTest, KnownIssueActiveThatAnSbcHasNeverAnsweredDoesNotHandOver) {
  cut_active_from_sbc(20s);
  ASSERT_EQ(execute_request(CreateCall{border.describe_call(1)}).outcome, Outcome::ok);
  const bool has_handed_over = wait_until_handover(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over), "has_handed_over");
}

TEST_F(GroupIssueTest, KnownIssueActiveWithALossyPathToAnSbcDoesNotHandOver) {
  add_call();
  bool has_handed_over = false;
  // A fifth of the packets is lost.
  for (int count = 0; count < 150 && !has_handed_over; ++count) {
    cut_active_from_sbc(7ms);
    has_handed_over = wait_until_handover(35ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over), "has_handed_over");
}

TEST_F(GroupIssueTest, KnownIssueRelayThatRestartsDuringAControlOutageDoesNotJoin) {
  add_call();
  faults.cut_network(Plane::control, 10s);
  faults.restart_host(cluster.list_standby_hosts().at(0), 200ms);
  scheduler.advance_time(5s);
  ASSERT_TRUE(get_status().is_serving);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.count_table_holders(0), 3U), "count_table_holders");
}

TEST_F(GroupIssueTest, KnownIssueEngineThatRestartsDuringAControlOutageDoesNotJoin) {
  add_call();
  faults.cut_network(Plane::control, 10s);
  faults.restart_host(topology.get_engine_host(0), 200ms);
  scheduler.advance_time(5s);
  const auto up_engine_count = std::ranges::count_if(get_status().engines, &control::EngineStatus::is_up);
  ASSERT_GE(up_engine_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(up_engine_count, 2), "up_engine_count");
}

TEST_F(GroupIssueTest, KnownIssueSuccessorThatShutsDownDuringASwitchoverLosesPackets) {
  for (int count = 0; count < 60; ++count) ASSERT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
  scheduler.advance_time(500ms);
  RelayProcess& active = cluster.get_relay(cluster.get_active_host());
  RelayProcess& successor = cluster.get_relay(cluster.list_standby_hosts().front());
  environment.checker.set_expectations({.forbids_loss = true});
  scheduler.advance_time(100ms);
  active.request_switchover();
  ASSERT_TRUE(scheduler.wait_until([&] { return !active.get_status().is_serving; }, 1s));
  scheduler.advance_time(1ms);
  successor.leave_group();
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(scheduler.advance_time(1s)), "lost");
}

class EnginelessIssueTest : public GroupIssueTest {
 protected:
  EnginelessIssueTest() : GroupIssueTest({.engine_capacities = {}}) {}
};

TEST_F(EnginelessIssueTest, KnownIssueActiveWithALossyLinkDoesNotHandOverInAGroupWithoutEngines) {
  ASSERT_EQ(start_call(border.describe_bridge(Signaling::http)).outcome, Outcome::ok);
  scheduler.advance_time(1s);
  environment.network.losses[{Plane::media, cluster.get_active_host()}] = 0.05;
  const bool has_handed_over = wait_until_handover(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over), "has_handed_over");
}

class FleetIssueTest : public GroupIssueTest {
 protected:
  FleetIssueTest() : GroupIssueTest({.group_count = 3, .engine_capacities = {300, 300}, .has_claims = true}) {}
};

TEST_F(FleetIssueTest, KnownIssueActiveThatAloneCannotReachASmallSbcDoesNotHandOver) {
  for (std::uint16_t port = 2000; port < 2080; port += 2)
    ASSERT_EQ(start_call(describe_call(0, 0, port)).outcome, Outcome::ok);
  ASSERT_EQ(start_call(describe_call(0, 1)).outcome, Outcome::ok);
  scheduler.advance_time(1s);
  cut_active_from_sbc(5s, 1);
  const bool has_handed_over = wait_until_handover(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over), "has_handed_over");
}

TEST_F(FleetIssueTest, KnownIssueReceiveOnlyLegStaysMuteAfterAStartFromDisk) {
  proto::Call call = describe_call(1, 0);
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  ASSERT_EQ(send_to_group(1, CreateCall{call}).outcome, Outcome::ok);
  scheduler.advance_time(200ms);
  environment.checker.set_permits_outages(true);
  faults.cut_power(topology.list_voter_hosts(1), 20ms);
  scheduler.advance_time(3s);
  RelayProcess& active = cluster.get_relay(cluster.get_active_host(1));
  const rules::Leg& leg = active.get_control_thread().get_controller().get_table().find_rule(call.id())->legs[0];
  ASSERT_FALSE(leg.is_claim_pending);
  const bool is_mute = leg.is_unconfirmed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_mute), "is_mute");
}

class PoolIssueTest : public GroupIssueTest {
 protected:
  PoolIssueTest() : GroupIssueTest({.group_count = 2, .engine_capacities = {36, 36, 36}}) {}

  // Sets up calls in `group` until it has `max_count` more or refuses one. Returns their number.
  std::size_t fill_group(std::size_t group, std::size_t max_count) {
    std::size_t count = 0;
    while (count < max_count &&
           send_to_group(group, CreateCall{cluster.get_border(group).describe_call(1)}).outcome == Outcome::ok)
      ++count;
    return count;
  }

  control::Status get_group_status(std::size_t group) {
    return cluster.get_relay(cluster.get_active_host(group)).get_status();
  }
};

TEST_F(PoolIssueTest, KnownIssueCallThatCrashesEnginesMakesAnotherGroupFailAHarmlessCall) {
  for (const std::size_t group : {0, 1}) ASSERT_EQ(fill_group(group, 17 + group), 17 + group);
  const proto::Call crashing_call = border.describe_call(1);
  ASSERT_EQ(start_call(crashing_call).outcome, Outcome::ok);
  for (const TimePoint end_time = scheduler.get_time() + 20s; scheduler.get_time() < end_time;) {
    for (std::size_t index = 0; index < 3; ++index) {
      const EngineProcess& engine = cluster.get_engine(index);
      if (engine.is_running() && engine.find_session(get_number(crashing_call)) != nullptr)
        faults.restart_host(topology.get_engine_host(index), 300ms);
    }
    scheduler.advance_time(20ms);
  }
  ASSERT_EQ(get_group_status(0).counters.failed_call_count, 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_group_status(1).counters.failed_call_count, 0U), "failed_call_count");
}

class DrainIssueTest : public GroupIssueTest {
 protected:
  DrainIssueTest() : GroupIssueTest({.engine_capacities = {240, 240, 240, 240}}) {}
};

// A rack has 30,000 calls and a leave timeout of 30 s, and a real engine accepts a recorded call within about 6 ms.
TEST_F(DrainIssueTest, KnownIssueDrainMovesFewerThan1000RecordedCallsPerSecond) {
  for (std::size_t index = 0; index < 4; ++index)
    environment.network.impairments[topology.get_engine_host(index)].delay = 3ms;
  for (int count = 0; count < 400; ++count) {
    proto::Call call = border.describe_call(1);
    call.mutable_service()->set_record(true);
    border.send_request(CreateCall{call}, [](const Response&) {});
  }
  ASSERT_TRUE(scheduler.wait_until([&] { return border.get_pending_request_count() == 0; }, 5s));
  scheduler.advance_time(1s);
  const auto count_remaining_calls = [&] {
    return cluster.get_engine(0).get_session_count() + cluster.get_engine(1).get_session_count();
  };
  ASSERT_EQ(count_remaining_calls(), 200U);
  const TimePoint start_time = scheduler.get_time();
  for (const char* name : {"engine-0", "engine-1"}) execute_request(control::SetEngineDraining{name});
  ASSERT_TRUE(scheduler.wait_until([&] { return count_remaining_calls() == 0; }, 10s));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE((scheduler.get_time() - start_time) / 1ms, 200), "start_time");
}

}  // namespace
}  // namespace pomona::simulation
