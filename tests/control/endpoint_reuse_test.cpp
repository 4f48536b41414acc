// One call's packets must not reach another call that reuses its SBC endpoint or its virtual endpoint.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

constexpr Ipv4Address kSbcAddress{300};

class EndpointReuseTest : public ScriptedGroupTest {
 protected:
  static proto::Call describe_sharing_call(const std::string& id, std::uint16_t port) {
    proto::Call call = describe_call(id, port);
    call.mutable_legs(0)->set_shares_endpoint(true);
    return call;
  }

  // As at feature level 0, the groups exchange no claims. FleetTest moves prefixes between groups that do.
  void move_sbc_to_another_group() {
    get_active().controller.set_groups({{}, {{kSbcAddress, 32}, GroupId{1}}, {{kSbcAddress + 1, 32}, GroupId{2}}});
    advance_time(20ms);
  }

  void report_orphan_packets(std::uint32_t slot_count, Ipv4Address source) {
    for (std::uint32_t slot = 0; slot < slot_count; ++slot) {
      get_active().controller.handle_dataplane_event(dataplane::OrphanPacket{LegSlot{slot}, source}, now);
    }
  }

  Duration measure_teardown(const std::string& id) {
    create_call(describe_call(id, 1000), 0);
    const TimePoint start_time = now;
    EXPECT_EQ(execute_request(DeleteCall{id}).outcome, Outcome::ok);
    return now - start_time;
  }
};

TEST_F(EndpointReuseTest, SharingLegDoesNotShieldTheOtherLegOfItsCall) {
  proto::Call call = describe_sharing_call("old", 1000);
  *call.add_legs() = describe_call("old", 1001).legs(0);
  create_call(call, 0);
  create_call(describe_sharing_call("new", 1001), 0);
  EXPECT_FALSE(get_rule("old").legs[0].is_detached);
  EXPECT_TRUE(get_rule("old").legs[1].is_detached);
}

TEST_F(EndpointReuseTest, CallOfAMovedSbcCanBeUpdated) {
  create_call(describe_call("old", 1000), 0);
  move_sbc_to_another_group();
  proto::Call call = describe_call("old", 1002);
  EXPECT_EQ(execute_request(UpdateCall{call, 1}).outcome, Outcome::ok);
  set_endpoint(*call.mutable_legs(0)->mutable_remote(), {kSbcAddress + 1, 1000});
  EXPECT_EQ(execute_request(UpdateCall{call, 2}).outcome, Outcome::wrong_group);
  EXPECT_EQ(execute_request(CreateCall{describe_call("new", 1004)}).outcome, Outcome::wrong_group);
}

TEST_F(EndpointReuseTest, ReceiveOnlyLegKeepsItsAudioWhileItsPrefixIsMissing) {
  proto::Call call = describe_call("a", 1000);
  call.mutable_legs(0)->set_direction(proto::RECVONLY);
  create_call(call, 0);
  get_active().controller.set_groups({{{kSbcAddress + 1, 32}}});
  advance_time(200ms);
  EXPECT_FALSE(get_leg("a").awaits_source);
  get_active().controller.set_groups({{}});
  create_call(describe_call("b", 1002), 0);
  EXPECT_FALSE(get_leg("a").awaits_source);
}

TEST_F(EndpointReuseTest, SharingLegGetsNoSlotThatItsSbcStillSendsTo) {
  report_orphan_packets(3000, kSbcAddress);
  create_call(describe_call("exclusive", 1000), 0);
  create_call(describe_sharing_call("sharing", 1002), 0);
  EXPECT_EQ(get_rule("exclusive").get_first_slot(), LegSlot{0});
  EXPECT_EQ(get_rule("sharing").get_first_slot(), LegSlot{3000});
  advance_time(20ms);
  const rules::SlotAllocator& standby_slots = relays[1]->controller.get_table().get_slots();
  EXPECT_EQ(standby_slots.first_unused_slot, 3001U);
  EXPECT_EQ(standby_slots.get_free_count(), standby_slots.slot_count - 2);
}

TEST_F(EndpointReuseTest, NewCallGetsNoSlotOfASilentEnginesCallAfterAllRelaysRestart) {
  create_call(describe_call("missing", 1000), 0);
  engines[0]->is_running = false;
  restart_relays();
  set_standbys({1, 2});
  proto::Call call = describe_call("new", 1002);
  call.set_is_emergency(true);
  const RequestId request = submit_request(CreateCall{call});
  advance_time(100ms);
  report_orphan_packets(3000, kSbcAddress + 7);
  ASSERT_EQ(wait_for_response(request).outcome, Outcome::ok);
  EXPECT_NE(get_rule("new").get_first_slot(), get_rule("missing").get_first_slot());
}

TEST_F(EndpointReuseTest, DrainOutlastsTheMeasuredDelayOfItsSbc) {
  get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress + 1, false, 300ms});
  EXPECT_LT(measure_teardown("a"), 130ms);
  get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress, false, 300ms});
  EXPECT_GT(measure_teardown("b"), 300ms);
  advance_time(40s);
  EXPECT_LT(measure_teardown("c"), 130ms);
}

// SbcMonitorTest shows that the data plane reports the round trip to an SBC beyond the gateway.
TEST_F(EndpointReuseTest, DrainIncludesDelayBeyondTheGatewayOnlyIfTheSbcAnswersProbes) {
  constexpr Duration kTransitTime = 200ms;
  get_active().events.emplace_back(dataplane::NextHopDelay{Ipv4Address{1}, true, 20ms});
  EXPECT_THAT(measure_teardown("a"), testing::AllOf(testing::Ge(100ms), testing::Lt(kTransitTime)));
  get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress, false, kTransitTime + 20ms});
  EXPECT_GT(measure_teardown("b"), kTransitTime);
}

TEST_F(EndpointReuseTest, DrainStaysLongAfterTheLongestSampleHasExpired) {
  get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress, false, 900ms});
  for (int index = 0; index < 24; ++index) {
    if (index % 4 == 1) get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress, false, 600ms});
    const Duration duration = measure_teardown(std::to_string(index));
    ASSERT_GE(duration, 900ms) << "teardown " << index;
    advance_time(2s - duration);
  }
  EXPECT_LT(measure_teardown("last"), 1s);
}

TEST_F(EndpointReuseTest, StalledPathDelaysOnlyTheResponsesForItsEndpoints) {
  proto::Call other_call = describe_call("other", 1000);
  set_endpoint(*other_call.mutable_legs(0)->mutable_remote(), {kSbcAddress + 1, 1000});
  create_call(other_call, 0);
  create_call(describe_call("old", 1000), 0);
  get_active().stalled_address = kSbcAddress;
  const std::array requests{submit_request(DeleteCall{"old"}), submit_request(DeleteCall{"old"}),
                            submit_request(CreateCall{describe_call("new", 1000)})};
  const RequestId other_request = submit_request(DeleteCall{"other"});
  advance_time(130ms);
  EXPECT_TRUE(is_answered(other_request));
  advance_time(1s);
  for (const RequestId request : requests) EXPECT_FALSE(is_answered(request));
  get_active().events = std::exchange(get_active().stalled_checks, {});
  advance_time(20ms);
  for (const RequestId request : requests) EXPECT_TRUE(is_answered(request));
}

TEST_F(EndpointReuseTest, NewActiveWaitsForThePathOfItsPredecessorsTeardown) {
  create_call(describe_call("old", 1000), 0);
  for (const auto& relay : relays) relay->stalled_address = kSbcAddress;
  submit_request(DeleteCall{"old"});
  advance_time(300ms);
  start_epoch(1, {0, 2});
  wait_until_serving();
  const RequestId request = submit_request(DeleteCall{"old"});
  advance_time(1s);
  EXPECT_FALSE(is_answered(request));
  get_active().events = std::exchange(get_active().stalled_checks, {});
  EXPECT_EQ(wait_for_response(request).outcome, Outcome::not_found);
}

TEST_F(EndpointReuseTest, SetupAfterARestartOfAllRelaysWaitsForThePathOfAnEndpointThatWasDraining) {
  create_call(describe_call("old", 1000), 0);
  for (const auto& relay : relays) relay->stalled_address = kSbcAddress;
  submit_request(DeleteCall{"old"});
  advance_time(300ms);
  restart_relays();
  get_active().stalled_address = kSbcAddress;
  const RequestId request = submit_request(CreateCall{describe_call("new", 1000)});
  advance_time(1s);
  EXPECT_FALSE(is_answered(request));
  get_active().events = std::exchange(get_active().stalled_checks, {});
  EXPECT_EQ(wait_for_response(request).outcome, Outcome::ok);
}

TEST_F(EndpointReuseTest, TeardownOfASlowSbcDoesNotDelayReaping) {
  create_call(describe_call("silent", 1002), 0);
  advance_time(Config{}.idle_timeout);
  get_active().events.emplace_back(dataplane::NextHopDelay{kSbcAddress, false, 800ms});
  ASSERT_GE(measure_teardown("slow"), 1200ms);
  get_active().events.emplace_back(dataplane::LegIdle{get_leg("silent").slot, get_leg("silent").ssrc, now, now});
  advance_time(20ms);
  EXPECT_THAT(list_calls(), testing::IsEmpty());
}

TEST_F(EndpointReuseTest, IdleCallOfAnUnreachableSbcIsMutedInsteadOfReaped) {
  create_call(describe_call("a", 1000), 0);
  advance_time(Config{}.idle_timeout);
  get_active().events.emplace_back(dataplane::LegIdle{get_leg("a").slot, get_leg("a").ssrc, now, now, true, true});
  advance_time(20ms);
  EXPECT_TRUE(get_leg("a").awaits_source);
}

}  // namespace
}  // namespace pomona::control
