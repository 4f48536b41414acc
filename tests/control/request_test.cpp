#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

using control::CreateCall;
using control::DeleteCall;
using control::Fingerprint;
using control::GetCall;
using control::UpdateCall;
using RequestTest = ClusterTest;

TEST_F(RequestTest, RepeatedSetupGetsTheSameCallAcrossATakeover) {
  proto::Call call = border.describe_call(2);
  const Endpoint local = start_call(call).calls.at(0).legs.at(1).local;
  replace_active();
  EXPECT_EQ(execute_request(CreateCall{call}).calls.at(0).legs.at(1).local, local);
  call.set_cost(2);
  EXPECT_EQ(execute_request(CreateCall{call}).outcome, Outcome::conflict);
  EXPECT_EQ(get_status().call_count, 1U);
}

TEST_F(RequestTest, SetupThatArrivesAfterItsTeardownIsRefusedAcrossATakeover) {
  const proto::Call call = border.describe_call(1);
  EXPECT_EQ(execute_request(DeleteCall{call.id()}).outcome, Outcome::not_found);
  replace_active();
  EXPECT_EQ(execute_request(CreateCall{call}).outcome, Outcome::deleted);
}

TEST_F(RequestTest, FingerprintsAllowIdentifierReuseButNotRepeats) {
  proto::Call call = border.describe_call(1);
  // The checker would take the media of two calls with one identifier for a single stream.
  call.mutable_legs(0)->set_direction(proto::INACTIVE);
  execute_request(CreateCall{call, Fingerprint{1}});
  execute_request(DeleteCall{call.id(), Fingerprint{2}});
  replace_active();
  EXPECT_EQ(execute_request(CreateCall{call, Fingerprint{1}}).outcome, Outcome::duplicate);
  EXPECT_EQ(execute_request(CreateCall{call, Fingerprint{3}}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(DeleteCall{call.id(), Fingerprint{2}}).outcome, Outcome::duplicate);
  EXPECT_EQ(get_status().call_count, 1U);
}

TEST_F(RequestTest, NewerCallDetachesBothLegsOfACallWhoseTeardownWasLost) {
  const proto::Call older = border.describe_call(2);
  start_call(older);
  border.end_call(get_number(older), true);
  const TimePoint start_time = scheduler.get_time();
  EXPECT_EQ(start_call(border.describe_call(2)).outcome, Outcome::ok);
  EXPECT_GE(scheduler.get_time() - start_time, control::Config{}.drain_interval);
  scheduler.advance_time(100ms);
  EXPECT_THAT(get_call(older).legs, testing::Each(testing::Field(&control::LegRecord::is_detached, true)));
  EXPECT_EQ(get_status().counters.detached_leg_count, 2U);
}

TEST_F(RequestTest, OlderSetupDoesNotEvictANewerCall) {
  const proto::Call older = border.describe_call(1);
  proto::Call newer = border.describe_call(1);
  *newer.mutable_legs() = older.legs();
  start_call(newer);
  EXPECT_EQ(execute_request(CreateCall{older}).outcome, Outcome::conflict);
  EXPECT_FALSE(get_call(newer).legs[0].is_detached);
}

TEST_F(RequestTest, OlderUpdateDoesNotUndoANewerOne) {
  proto::Call older = border.describe_call(1);
  start_call(older);
  proto::Call newer = older;
  newer.set_request_order(older.request_order() + 1);
  EXPECT_EQ(execute_request(UpdateCall{newer, 1}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(UpdateCall{older, 2}).outcome, Outcome::conflict);
}

class RtcpEndpointTest : public ClusterTest {
 protected:
  // Without `rtcp_port`, RTCP uses the port after `rtp_port`.
  proto::Call describe_call(std::uint16_t rtp_port, std::optional<std::uint16_t> rtcp_port = std::nullopt) {
    proto::Call call = border.describe_call(1);
    proto::Leg& leg = *call.mutable_legs(0);
    address_ = address_.value_or(leg.remote().address());
    leg.set_direction(proto::INACTIVE);
    leg.mutable_remote()->set_address(*address_);
    leg.mutable_remote()->set_port(rtp_port);
    if (rtcp_port) {
      leg.mutable_remote_rtcp()->set_address(*address_);
      leg.mutable_remote_rtcp()->set_port(*rtcp_port);
    }
    return call;
  }

  // Returns whether the request took an endpoint from some leg, as its waiting for the drain interval shows.
  bool waits_for_drain(const control::Request& request) {
    const TimePoint start_time = scheduler.get_time();
    EXPECT_EQ(execute_request(request).outcome, Outcome::ok);
    return scheduler.get_time() - start_time >= control::Config{}.drain_interval;
  }

 private:
  std::optional<std::uint32_t> address_;
};

TEST_F(RtcpEndpointTest, NewerCallTakesItAndLeavesTheOlderCallItsAudio) {
  const proto::Call older = describe_call(4000, 5000);
  execute_request(CreateCall{older});
  EXPECT_TRUE(waits_for_drain(CreateCall{describe_call(5000)}));
  replace_active();
  EXPECT_FALSE(waits_for_drain(UpdateCall{older, 1}));
  EXPECT_FALSE(get_call(older).legs[0].is_detached);
}

TEST_F(RtcpEndpointTest, ExplicitOneDetachesOnlyAnOlderCall) {
  const std::array calls{describe_call(3000, 4000), describe_call(4000), describe_call(5000, 4000)};
  execute_request(CreateCall{calls[1]});
  EXPECT_EQ(execute_request(CreateCall{calls[0]}).outcome, Outcome::conflict);
  EXPECT_TRUE(waits_for_drain(CreateCall{calls[2]}));
  EXPECT_TRUE(get_call(calls[1]).legs[0].is_detached);
}

TEST_F(RtcpEndpointTest, CallsOnConsecutivePortsKeepTheirAudioInAnyOrder) {
  const std::array calls{describe_call(4000), describe_call(4002), describe_call(4001)};
  for (const int index : {2, 0, 1}) EXPECT_EQ(execute_request(CreateCall{calls[index]}).outcome, Outcome::ok);
  EXPECT_EQ(get_status().counters.detached_leg_count, 0U);
}

TEST_F(RtcpEndpointTest, ChangeIsAcknowledgedAfterTheDrainInterval) {
  proto::Call call = describe_call(4000, 5000);
  execute_request(CreateCall{call});
  call.mutable_legs(0)->mutable_remote_rtcp()->set_port(6000);
  EXPECT_TRUE(waits_for_drain(UpdateCall{call, 1}));
  EXPECT_TRUE(waits_for_drain(control::GetCall{.id = call.id(), .waits_for_drain = true}));
}

TEST_F(RequestTest, EndpointIsSharedOnlyWhileAllLegsOptIn) {
  std::array calls{border.describe_call(1), border.describe_call(1), border.describe_call(1)};
  *calls[2].mutable_legs() = calls[0].legs();
  calls[0].mutable_legs(0)->set_shares_endpoint(true);
  *calls[1].mutable_legs() = calls[0].legs();
  execute_request(CreateCall{calls[0]});
  execute_request(CreateCall{calls[1]});
  EXPECT_EQ(get_status().counters.detached_leg_count, 0U);
  execute_request(CreateCall{calls[2]});
  EXPECT_EQ(get_status().counters.detached_leg_count, 2U);
}

TEST_F(RequestTest, UpdateReachesTheEngineEvenIfTheActiveDiesBeforeSendingIt) {
  proto::Call call = border.describe_call(1);
  start_call(call);
  const EngineProcess& engine = cluster.get_engine(get_engine_index(call));
  environment.drops_link_datagrams = true;
  faults.cut_link({Plane::control, cluster.get_active_host(), engine.host}, 100ms);
  call.mutable_service()->set_record(true);
  EXPECT_EQ(execute_request(UpdateCall{call, 2}).outcome, Outcome::version_mismatch);
  EXPECT_EQ(execute_request(UpdateCall{call, 1}).calls.at(0).version, 2U);
  replace_active();
  ASSERT_NE(engine.find_session(get_number(call)), nullptr);
  EXPECT_TRUE(engine.find_session(get_number(call))->call.service().record());
}

TEST_F(RequestTest, ListingContinuesAcrossATakeover) {
  for (int count = 0; count < 5; ++count) start_call(border.describe_call(2));
  std::vector<std::string> ids;
  for (std::optional<std::uint32_t> cursor = 0; cursor; replace_active()) {
    const Response page = execute_request(control::ListCalls{*cursor, 2});
    for (const control::CallRecord& call : page.calls) ids.push_back(call.id);
    cursor = page.next_cursor;
  }
  EXPECT_THAT(ids, testing::ElementsAre("1", "2", "3", "4", "5"));
}

TEST_F(RequestTest, StatisticsCountThePacketsOfEachLeg) {
  const proto::Call call = border.describe_call(2);
  start_call(call);
  scheduler.advance_time(990ms);
  EXPECT_EQ(get_call(call).legs[1].statistics.value().received_packet_count, 50U);
}

TEST_F(RequestTest, OnlySilentCallsThatAreNotOnHoldAreReapedAndATakeoverRestartsTheTimer) {
  std::array calls{border.describe_call(1), border.describe_call(2), border.describe_call(2)};
  auto& [talking, silent, held] = calls;
  held.mutable_legs(0)->set_direction(proto::SENDONLY);
  start_call(talking);
  execute_request(CreateCall{silent});
  execute_request(CreateCall{held});
  scheduler.advance_time(20s);
  replace_active();
  scheduler.advance_time(55s);
  EXPECT_EQ(get_status().call_count, 3U);
  scheduler.advance_time(15s);
  EXPECT_EQ(get_status().call_count, 2U);
  EXPECT_EQ(execute_request(GetCall{silent.id()}).outcome, Outcome::not_found);
}

TEST_F(RequestTest, SetupNeedsNoStandbyWhileTheWitnessesHaveTheLog) {
  for (const HostIndex host : cluster.list_standby_hosts()) faults.pause_host(host, 5s);
  scheduler.advance_time(300ms);
  for (const Duration maximum_wait : {300ms, 20ms, 20ms}) {
    std::optional<Outcome> outcome;
    cluster.get_relay(cluster.get_active_host())
        .submit_request(CreateCall{border.describe_call(1)},
                        [&](const Response& response) { outcome = response.outcome; });
    scheduler.advance_time(maximum_wait);
    ASSERT_EQ(outcome, Outcome::ok);
  }
}

TEST_F(RequestTest, IdleTimeoutCountsFromADelayedAcknowledgment) {
  proto::Call call = border.describe_call(1);
  execute_request(CreateCall{call});
  // This setup reuses the endpoint, so its response waits for the drain interval.
  call.set_id(border.describe_call(1).id());
  call.set_request_order(call.request_order() + 1);
  std::optional<Outcome> outcome;
  border.send_request(CreateCall{call}, [&](const Response& response) { outcome = response.outcome; });
  scheduler.advance_time(20ms);
  for (const HostIndex host : cluster.list_standby_hosts()) faults.pause_host(host, 70s);
  cluster.get_relay(cluster.get_active_host()).stall_control_thread(70s);
  scheduler.advance_time(69s);
  ASSERT_FALSE(outcome);
  scheduler.advance_time(55s);
  EXPECT_THAT(outcome, testing::Optional(testing::AnyOf(Outcome::ok, Outcome::duplicate)));
  EXPECT_EQ(execute_request(GetCall{call.id()}).outcome, Outcome::ok);
  scheduler.advance_time(15s);
  EXPECT_EQ(execute_request(GetCall{call.id()}).outcome, Outcome::not_found);
}

TEST_F(RequestTest, DuplicateThatWaitsInAStalledRelayDoesNotReviveACall) {
  proto::Call call = border.describe_call(1);
  // The checker would take the audio of the last setup, which reuses the identifier, for that of the first.
  call.mutable_legs(0)->set_direction(proto::INACTIVE);
  execute_request(CreateCall{call});
  execute_request(DeleteCall{call.id()});
  for (const HostIndex host : cluster.list_standby_hosts()) faults.pause_host(host, 40s);
  cluster.get_relay(cluster.get_active_host()).stall_control_thread(40s);
  std::optional<Outcome> outcome;
  border.send_request(CreateCall{call}, [&](const Response& response) { outcome = response.outcome; });
  scheduler.advance_time(50s);
  EXPECT_EQ(outcome, Outcome::deleted);
  EXPECT_EQ(execute_request(CreateCall{call}).outcome, Outcome::ok);
}

// rtpengine issue 303.
TEST_F(RequestTest, CallsOutlastEveryTimerAfterATakeoverWithoutASecondGap) {
  proto::Call held = border.describe_call(2);
  held.mutable_legs(0)->set_direction(proto::INACTIVE);
  execute_request(CreateCall{held});
  start_call(border.describe_call(2));
  // Longer than the idle timeout, so the standby has seen no packet for too long when it takes over.
  scheduler.advance_time(65s);
  replace_active();
  environment.checker.set_expectations({.max_gap = 20ms, .forbids_loss = true});
  scheduler.advance_time(75s);
  environment.checker.check_running_gaps();
  EXPECT_EQ(get_status().call_count, 2U);
}

class FewPortsTest : public ClusterTest {
 protected:
  FewPortsTest() : ClusterTest({.virtual_port_count = 128}) {}
};

TEST_F(FewPortsTest, QuarantineSurvivesATakeover) {
  const proto::Call first = border.describe_call(1);
  const Endpoint local = start_call(first).calls.at(0).legs[0].local;
  for (int count = 1; count < 64; ++count) ASSERT_EQ(start_call(border.describe_call(1)).outcome, Outcome::ok);
  border.end_call(get_number(first), false);
  replace_active();
  EXPECT_EQ(start_call(border.describe_call(1)).outcome, Outcome::no_ports);
  scheduler.advance_time(control::Config{}.port_quarantine + 1s);
  EXPECT_EQ(start_call(border.describe_call(1)).calls.at(0).legs[0].local, local);
}

TEST_F(FewPortsTest, CopyOfARefusedSetupIsRefusedAcrossATakeover) {
  const proto::Call first = border.describe_call(1);
  start_call(first);
  for (int count = 1; count < 64; ++count) start_call(border.describe_call(1));
  const proto::Call refused = border.describe_call(1);
  ASSERT_EQ(execute_request(CreateCall{refused, Fingerprint{1}}).outcome, Outcome::no_ports);
  border.end_call(get_number(first), false);
  replace_active();
  scheduler.advance_time(control::Config{}.port_quarantine + 1s);
  EXPECT_EQ(execute_request(CreateCall{refused, Fingerprint{1}}).outcome, Outcome::overloaded);
  EXPECT_EQ(execute_request(CreateCall{refused, Fingerprint{2}}).outcome, Outcome::ok);
}

}  // namespace
}  // namespace pomona::simulation
