// Claims between groups, on whole simulated relays. The checker fails a test if a packet reaches another call.
#include "common/call_legs.hpp"
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

using control::CreateCall;
using control::UpdateCall;
using testing::HasSubstr;

class FleetTest : public ClusterTest {
 protected:
  FleetTest() : ClusterTest({.group_count = 3, .engine_capacities = {300, 300, 300}, .has_claims = true}) {}

  Endpoint get_endpoint(std::size_t home, std::uint16_t port = 1000) const {
    return {get_host_address(environment.topology.get_border_host(home)), port};
  }

  proto::Call describe_call(std::size_t group, Endpoint remote, std::size_t leg_count = 1) {
    proto::Call call = cluster.get_border(group).describe_call(leg_count);
    set_endpoint(*call.mutable_legs(0)->mutable_remote(), remote);
    return call;
  }

  // Runs `during_wait` once the request is on its way.
  Response start_call(
      std::size_t group, const proto::Call& call, Signaling signaling = Signaling::http,
      const Task& during_wait = [] {}) {
    return wait_for_response([&](const ResponseHandler& handler) {
      cluster.get_border(group).start_call(call, handler, signaling);
      during_wait();
    });
  }

  Response execute_request(std::size_t group, const control::Request& request) {
    return wait_for_response(
        [&](const ResponseHandler& handler) { cluster.get_border(group).send_request(request, handler); });
  }

  // Returns a call with media.
  proto::Call create_call(std::size_t group, Endpoint remote) {
    proto::Call call = describe_call(group, remote);
    EXPECT_EQ(start_call(group, call).outcome, Outcome::ok);
    scheduler.advance_time(50ms);
    return call;
  }

  void lose_teardown(std::size_t group, const proto::Call& call) {
    cluster.get_border(group).end_call(get_number(call), /*loses_teardown=*/true);
  }

  const rules::Leg& get_leg(std::size_t group, const proto::Call& call) {
    RelayProcess& active = cluster.get_relay(cluster.get_active_host(group));
    return active.get_control_thread().get_controller().get_table().find_rule(call.id())->legs[0];
  }

  bool is_sending(std::size_t group, const proto::Call& call) {
    const rules::Leg& leg = get_leg(group, call);
    return leg.holds_rtcp_endpoint() && !leg.is_unconfirmed && !leg.is_claim_pending;
  }

  void move_prefix(std::size_t border_index, std::size_t group) {
    faults.move_prefix(border_index, group, 20ms);
    scheduler.advance_time(30ms);
    ASSERT_TRUE(wait_until_settled());
  }

  void stop_group(std::size_t group) {
    for (std::size_t relay = 0; relay < environment.topology.relay_count; ++relay) {
      cluster.kill_process(environment.topology.get_relay_host(group, relay));
    }
  }
};

TEST_F(FleetTest, PortOfALostTeardownIsReusedAtOnceByAnyGroup) {
  std::size_t holder = 0;
  proto::Call previous = create_call(holder, get_endpoint(0));
  for (const auto& [group, signaling] : {std::pair(1, Signaling::http), std::pair(2, Signaling::ng),
                                         std::pair(1, Signaling::ng), std::pair(0, Signaling::http)}) {
    lose_teardown(holder, previous);
    proto::Call call = describe_call(group, get_endpoint(0), 2);
    set_endpoint(*call.mutable_legs(1)->mutable_remote(), get_endpoint(1));
    ASSERT_EQ(start_call(group, call, signaling).outcome, Outcome::ok);
    EXPECT_TRUE(get_leg(std::exchange(holder, group), std::exchange(previous, call)).is_detached);
    scheduler.advance_time(100ms);
    ASSERT_TRUE(wait_until_settled());
  }
}

TEST_F(FleetTest, StreamsThatAnUpdateAddsClaimAndLoseTheirEndpointsLikeTheFirst) {
  const proto::Call previous = create_call(1, get_endpoint(0, 1014));
  lose_teardown(1, previous);
  proto::Call call = describe_call(2, get_endpoint(0, 2000), 2);
  call.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  ASSERT_EQ(execute_request(2, CreateCall{call}).outcome, Outcome::ok);
  for (int index = 2; index < 8; ++index) {
    proto::Leg& leg = get_mutable_leg(call, index);
    leg.mutable_opaque()->set_media_type("video");
    set_endpoint(*leg.mutable_remote(), get_endpoint(0, 1000 + 2 * index));
  }
  ASSERT_EQ(execute_request(2, UpdateCall{call, 1}).outcome, Outcome::ok);
  EXPECT_TRUE(get_leg(1, previous).is_detached);

  create_call(1, get_endpoint(0, 1010));
  const control::CallRecord record = execute_request(2, control::GetCall{call.id()}).calls.at(0);
  ASSERT_EQ(record.legs.size(), 8U);
  for (int index = 0; index < 8; ++index) EXPECT_EQ(record.legs[index].is_detached, index == 5) << index;
}

TEST_F(FleetTest, ClaimOfAFreeEndpointTakesAFewRoundTrips) {
  create_call(1, get_endpoint(0));
  const TimePoint start_time = scheduler.get_time();
  EXPECT_EQ(start_call(1, describe_call(1, get_endpoint(2))).outcome, Outcome::ok);
  EXPECT_LT(scheduler.get_time() - start_time, 5ms);
}

// Group 0 is the home, group 1 the holder, and group 2 the claimant.
TEST_F(FleetTest, ClaimSurvivesATakeoverInAnyOfItsGroups) {
  for (std::uint16_t port = 1000; const Duration delay : {0us, 300us, 600us, 50'000us}) {
    for (std::size_t group = 0; group < 3; ++group) {
      const proto::Call previous = create_call(1, get_endpoint(0, port += 2));
      lose_teardown(1, previous);
      const auto kill_active = [&] {
        scheduler.schedule_task(delay, [this, group] { faults.restart_host(cluster.get_active_host(group), 200ms); });
      };
      const proto::Call call = describe_call(2, get_endpoint(0, port));
      ASSERT_EQ(start_call(2, call, Signaling::http, kill_active).outcome, Outcome::ok);
      ASSERT_TRUE(wait_until_settled());
      EXPECT_TRUE(get_leg(1, previous).is_detached);
    }
  }
}

TEST_F(FleetTest, LateSetupWithALowerRequestOrderIsRefused) {
  const proto::Call late = describe_call(2, get_endpoint(0));
  const proto::Call live = create_call(1, get_endpoint(0));
  EXPECT_EQ(execute_request(2, CreateCall{late}).outcome, Outcome::conflict);
  EXPECT_TRUE(is_sending(1, live));
}

TEST_F(FleetTest, LegWhoseTeardownIsLostAfterTheMoveStopsSending) {
  const proto::Call previous = create_call(0, get_endpoint(0));
  environment.checker.set_expectations({3ms, /*forbids_loss=*/true});
  move_prefix(0, 1);
  lose_teardown(0, previous);
  create_call(1, get_endpoint(0));
  EXPECT_TRUE(get_leg(0, previous).is_detached);
}

TEST_F(FleetTest, ReceiveOnlyLegKeepsItsAudioWhileItsPrefixMovesAndReturns) {
  proto::Call call = describe_call(0, get_endpoint(0));
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  ASSERT_EQ(execute_request(0, CreateCall{call}).outcome, Outcome::ok);
  for (const std::size_t home : {1, 0}) {
    move_prefix(0, home);
    EXPECT_TRUE(is_sending(0, call));
  }
}

TEST_F(FleetTest, ExplicitRtcpEndpointIsClaimed) {
  proto::Call first = describe_call(1, get_endpoint(1));
  set_endpoint(*first.mutable_legs(0)->mutable_remote_rtcp(), get_endpoint(0, 3000));
  ASSERT_EQ(execute_request(1, CreateCall{first}).outcome, Outcome::ok);
  create_call(2, get_endpoint(0, 3000));
  EXPECT_TRUE(get_leg(1, first).holds_endpoint());
  EXPECT_TRUE(get_leg(1, first).is_rtcp_detached);
}

TEST_F(FleetTest, UpdateClaimsItsNewEndpointAndReleasesThePreviousOne) {
  const proto::Call previous = create_call(2, get_endpoint(0, 2000));
  lose_teardown(2, previous);
  proto::Call call = describe_call(1, get_endpoint(0));
  ASSERT_EQ(execute_request(1, CreateCall{call}).outcome, Outcome::ok);
  call.mutable_legs(0)->mutable_remote()->set_port(2000);
  ASSERT_EQ(execute_request(1, UpdateCall{.call = call, .expected_version = 1, .waits_for_drain = false}).outcome,
            Outcome::ok);
  EXPECT_TRUE(is_sending(1, call));
  EXPECT_TRUE(get_leg(2, previous).is_detached);
  scheduler.advance_time(200ms);
  EXPECT_EQ(get_status().fleet.claim_count, 2U);
}

// A proxy has tried group 2 first, which executes that offer after the call has connected through group 1.
TEST_F(FleetTest, LiveCallRegainsItsEndpointFromAStaleSetupOfAnotherGroup) {
  const proto::Call live = describe_call(1, get_endpoint(0), 2);
  ASSERT_EQ(start_call(1, live, Signaling::ng).outcome, Outcome::ok);
  const proto::Call stale = describe_call(2, get_endpoint(0));
  ASSERT_EQ(execute_request(2, CreateCall{stale}).outcome, Outcome::ok);
  ASSERT_TRUE(get_leg(1, live).is_detached);
  EXPECT_FALSE(scheduler.wait_until([&] { return is_sending(1, live); }, dataplane::kHolderTimeout));
  EXPECT_TRUE(scheduler.wait_until([&] { return is_sending(1, live); }, 500ms));
  EXPECT_TRUE(get_leg(2, stale).is_detached);
}

TEST_F(FleetTest, OrderedCallRegainsItsEndpointOnceTheSetupThatRevokedItIsGone) {
  const proto::Call live = create_call(1, get_endpoint(0));
  const proto::Call later = describe_call(2, get_endpoint(0));
  ASSERT_EQ(execute_request(2, CreateCall{later}).outcome, Outcome::ok);
  scheduler.advance_time(3s);
  ASSERT_TRUE(get_leg(1, live).is_detached);
  // A revert erases the call in the same way.
  execute_request(2, control::DeleteCall{later.id()});
  EXPECT_TRUE(scheduler.wait_until([&] { return is_sending(1, live); }, 500ms));
}

TEST_F(FleetTest, CandidateDoesNotTakeTheEndpointOfALegThatHearsItsSbc) {
  const proto::Call previous = describe_call(1, get_endpoint(0), 2);
  ASSERT_EQ(start_call(1, previous, Signaling::ng).outcome, Outcome::ok);
  // The SBC sends for both calls from one port.
  const proto::Call call = create_call(2, get_endpoint(0));
  scheduler.advance_time(3s);
  EXPECT_TRUE(is_sending(2, call));
  EXPECT_TRUE(get_leg(1, previous).is_detached);
}

TEST_F(FleetTest, SetupThatLacksOneHomeRevokesNoOtherEndpoint) {
  const proto::Call holder = create_call(0, get_endpoint(0));
  stop_group(2);
  proto::Call call = describe_call(1, get_endpoint(0), 2);
  set_endpoint(*call.mutable_legs(1)->mutable_remote(), get_endpoint(2));
  EXPECT_THAT(execute_request(1, CreateCall{call}).message, HasSubstr("its home group 2 does not answer"));
  EXPECT_TRUE(is_sending(0, holder));
}

TEST_F(FleetTest, PendingLegStaysMuteIfItsEndpointIsUsedAndReleasedBeforeItsGrant) {
  const Topology& topology = environment.topology;
  proto::Call call = create_call(1, get_endpoint(2));
  scheduler.advance_time(200ms);
  environment.checker.set_permits_outages(true);
  for (std::size_t pair = 0; pair < topology.relay_count * topology.relay_count; ++pair) {
    faults.cut_link({Plane::media, topology.get_relay_host(1, pair / topology.relay_count),
                     topology.get_relay_host(2, pair % topology.relay_count)},
                    3s);
  }
  faults.cut_power(topology.list_voter_hosts(1), 20ms);
  scheduler.advance_time(1s);

  call.set_cost(2);
  ASSERT_EQ(execute_request(1, UpdateCall{call, 1, {control::EndpointClaim::wait}}).outcome, Outcome::ok);
  lose_teardown(1, call);
  cluster.get_border(0).end_call(get_number(create_call(0, get_endpoint(2))), /*loses_teardown=*/false);
  ASSERT_TRUE(get_leg(1, call).is_claim_pending);

  scheduler.advance_time(faults.get_remaining_time() + 2s);
  EXPECT_FALSE(get_leg(1, call).is_claim_pending);
  EXPECT_FALSE(is_sending(1, call));
}

TEST_F(FleetTest, CallsGoOnWhileTheirHomeIsDown) {
  proto::Call call = create_call(1, get_endpoint(2));
  const proto::Call held = create_call(2, get_endpoint(0));
  lose_teardown(2, held);
  environment.checker.set_expectations({3ms, /*forbids_loss=*/true});
  stop_group(2);

  proto::Call moved = call;
  moved.mutable_legs(0)->mutable_remote()->set_port(2000);
  Response response = execute_request(1, UpdateCall{moved, 1});
  EXPECT_EQ(response.outcome, Outcome::claim_unavailable);
  EXPECT_THAT(response.message, HasSubstr("its home group 2 does not answer"));
  call.set_cost(2);
  EXPECT_EQ(execute_request(1, UpdateCall{call, 1}).outcome, Outcome::ok);
  scheduler.advance_time(200ms);

  const TimePoint start_time = scheduler.get_time();
  response = execute_request(1, CreateCall{describe_call(1, get_endpoint(0))});
  EXPECT_THAT(response.message, HasSubstr("group 2 holds it"));
  EXPECT_LT(scheduler.get_time() - start_time, 5ms);
  create_call(1, get_endpoint(0, 2000));

  EXPECT_EQ(execute_request(0, control::DeclareGroupGone{GroupId{1}}).outcome, Outcome::conflict);
  EXPECT_EQ(execute_request(0, control::DeclareGroupGone{GroupId{0}}).outcome, Outcome::not_found);
  EXPECT_EQ(execute_request(0, control::DeclareGroupGone{GroupId{2}}).outcome, Outcome::ok);
  scheduler.advance_time(20ms);
  create_call(1, get_endpoint(0));
  create_call(0, get_endpoint(2, 2000));
  environment.checker.check_running_gaps();
}

TEST_F(FleetTest, LegThatWaitsForItsClaimIsNotReaped) {
  const proto::Call call = create_call(1, get_endpoint(2));
  scheduler.advance_time(200ms);
  environment.checker.set_permits_outages(true);
  stop_group(2);
  faults.cut_power(environment.topology.list_voter_hosts(1), 20ms);
  scheduler.advance_time(control::Config{}.idle_timeout + 5s);
  ASSERT_EQ(execute_request(1, control::GetCall{call.id()}).outcome, Outcome::ok);
  EXPECT_TRUE(get_leg(1, call).is_claim_pending);
}

class SharedEndpointTest : public FleetTest {
 protected:
  proto::Call put_call(std::size_t group, bool shares_endpoint) {
    proto::Call call = describe_call(group, get_endpoint(0));
    call.mutable_legs(0)->set_shares_endpoint(shares_endpoint);
    EXPECT_EQ(execute_request(group, CreateCall{call}).outcome, Outcome::ok);
    return call;
  }

  // Returns two calls of each group.
  std::vector<std::pair<std::size_t, proto::Call>> put_sharing_calls() {
    std::vector<std::pair<std::size_t, proto::Call>> calls;
    for (const std::size_t group : {1, 0, 2, 1, 0, 2}) calls.emplace_back(group, put_call(group, true));
    for (const auto& [group, call] : calls) EXPECT_TRUE(is_sending(group, call));
    return calls;
  }
};

TEST_F(SharedEndpointTest, SharingAndExclusiveLegsOfAnyGroupsDetachEachOther) {
  for (const std::size_t exclusive_group : {2, 0}) {
    const auto sharing_calls = put_sharing_calls();
    const proto::Call exclusive_call = put_call(exclusive_group, false);
    EXPECT_TRUE(is_sending(exclusive_group, exclusive_call));
    for (const auto& [group, call] : sharing_calls) EXPECT_TRUE(get_leg(group, call).is_detached) << group;
    put_call(1, true);
    EXPECT_TRUE(get_leg(exclusive_group, exclusive_call).is_detached);
  }
}

TEST_F(SharedEndpointTest, LegThatStopsSharingDetachesTheOthers) {
  auto calls = put_sharing_calls();
  auto [group, call] = calls.back();
  calls.pop_back();
  call.mutable_legs(0)->set_shares_endpoint(false);
  // The client repeats it during the drains, and may get the response to that copy first.
  execute_request(group, UpdateCall{call, 1});
  ASSERT_FALSE(get_leg(group, call).shares_endpoint);
  for (const auto& [other_group, other] : calls) EXPECT_TRUE(get_leg(other_group, other).is_detached) << other_group;

  call.mutable_legs(0)->set_shares_endpoint(true);
  ASSERT_EQ(execute_request(group, UpdateCall{call, 2}).outcome, Outcome::ok);
  put_call(1, true);
  EXPECT_TRUE(is_sending(group, call));
}

TEST_F(SharedEndpointTest, ClaimsOutlastARestartOfTheirHomeAndEndWithTheLastLeg) {
  const auto calls = put_sharing_calls();
  faults.cut_power(environment.topology.list_voter_hosts(0), 20ms);
  scheduler.advance_time(1s);
  ASSERT_TRUE(wait_until_settled());
  for (const auto& [group, call] : std::span(calls).first(4)) execute_request(group, control::DeleteCall{call.id()});
  scheduler.advance_time(300ms);
  // Groups 0 and 2 each have an RTP and an RTCP endpoint left.
  EXPECT_EQ(get_status().fleet.claim_count, 4U);
  put_call(1, false);
  for (const auto& [group, call] : std::span(calls).last(2)) EXPECT_TRUE(get_leg(group, call).is_detached) << group;
}

TEST_F(FleetTest, SilentLegThatWaitsForAnotherGroupResumesAfterATakeover) {
  const proto::Call silent = describe_call(1, get_endpoint(0));
  ASSERT_EQ(execute_request(1, CreateCall{silent}).outcome, Outcome::ok);
  environment.checker.set_permits_outages(true);
  for (const std::size_t group : {1, 2}) stop_group(group);
  scheduler.advance_time(1s);
  for (std::size_t relay = 0; relay < environment.topology.relay_count; ++relay)
    cluster.start_process(environment.topology.get_relay_host(1, relay));
  scheduler.advance_time(2s);
  cluster.kill_process(cluster.get_active_host(1));
  scheduler.advance_time(1s);
  EXPECT_FALSE(is_sending(1, silent));
  ASSERT_EQ(execute_request(0, control::DeclareGroupGone{GroupId{2}}).outcome, Outcome::ok);
  scheduler.advance_time(500ms);
  EXPECT_TRUE(is_sending(1, silent));
}

TEST_F(FleetTest, GroupThatMayHaveBeenDeclaredGoneWaitsForItsSbcOrForAllGroups) {
  const Topology& topology = environment.topology;
  const proto::Call stale = create_call(1, get_endpoint(0));
  const proto::Call live = create_call(1, get_endpoint(0, 2000));
  proto::Call silent = describe_call(1, get_endpoint(0, 3000));
  ASSERT_EQ(execute_request(1, CreateCall{silent}).outcome, Outcome::ok);
  scheduler.advance_time(200ms);
  environment.checker.set_permits_outages(true);
  lose_teardown(1, stale);
  stop_group(1);
  scheduler.advance_time(1s);
  ASSERT_EQ(execute_request(0, control::DeclareGroupGone{GroupId{1}}).outcome, Outcome::ok);
  create_call(2, get_endpoint(0));

  for (std::size_t relay = 0; relay < topology.relay_count; ++relay) {
    for (std::size_t index = 0; index < 2 * topology.relay_count; ++index) {
      faults.cut_link(
          {Plane::media, topology.get_relay_host(index % 2 * 2, index / 2), topology.get_relay_host(1, relay)}, 3s);
    }
    cluster.start_process(topology.get_relay_host(1, relay));
  }
  scheduler.advance_time(2900ms);
  EXPECT_FALSE(is_sending(1, stale));
  EXPECT_FALSE(is_sending(1, silent));
  EXPECT_TRUE(is_sending(1, live));
  scheduler.advance_time(1s);
  EXPECT_TRUE(get_leg(1, stale).is_detached);
  EXPECT_TRUE(is_sending(1, silent));
}

TEST_F(FleetTest, SetupThatRevokesAClaimWaitsForTheDrainOfASlowSbc) {
  const Topology& topology = environment.topology;
  environment.network.impairments[topology.get_border_host(2)].delay = 300ms;
  ASSERT_EQ(execute_request(0, CreateCall{describe_call(0, get_endpoint(2))}).outcome, Outcome::ok);
  scheduler.advance_time(3s);
  const Response response = execute_request(1, CreateCall{describe_call(1, get_endpoint(2))});
  EXPECT_EQ(response.outcome, Outcome::ok) << response.message;
}

TEST_F(FleetTest, ReinviteThatKeepsItsEndpointsSucceedsWhileAnotherGroupIsDown) {
  const Topology& topology = environment.topology;
  // The next call's RTCP endpoint is this one's RTP endpoint.
  ASSERT_EQ(execute_request(1, CreateCall{describe_call(1, get_endpoint(0, 1001))}).outcome, Outcome::ok);
  const proto::Call call = describe_call(0, get_endpoint(0, 1000));
  const std::uint32_t version = execute_request(0, CreateCall{call}).calls.at(0).version;
  for (std::size_t relay = 0; relay < topology.relay_count; ++relay)
    cluster.kill_process(topology.get_relay_host(1, relay));
  scheduler.advance_time(2s);
  const Response response = execute_request(0, control::UpdateCall{call, version, {control::EndpointClaim::take}});
  EXPECT_EQ(response.outcome, Outcome::ok) << response.message;
}

TEST_F(FleetTest, SetupsAreRefusedAtOnceWhileClaimsAreLostInOneDirection) {
  const Topology& topology = environment.topology;
  for (std::size_t source = 0; source < topology.relay_count; ++source) {
    for (std::size_t destination = 0; destination < topology.relay_count; ++destination)
      faults.cut_link({Plane::media, topology.get_relay_host(0, source), topology.get_relay_host(1, destination)}, 20s);
  }
  Duration wait_time{};
  for (const std::uint16_t port : {1000, 2000, 3000}) {
    const TimePoint start_time = scheduler.get_time();
    ASSERT_EQ(execute_request(0, CreateCall{describe_call(0, get_endpoint(1, port))}).outcome,
              Outcome::claim_unavailable);
    wait_time = scheduler.get_time() - start_time;
  }
  EXPECT_LT(wait_time / 1ms, 100);
}

}  // namespace
}  // namespace pomona::simulation
