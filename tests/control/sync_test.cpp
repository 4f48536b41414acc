// A response waits for the disks of a quorum, and nothing else does.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using replication::kSyncTimeout;
using testing::ElementsAre;
using testing::HasSubstr;

// Relay 0 is the active. Three of the four voters are a quorum.
class SyncTest : public ScriptedGroupTest {
 protected:
  SyncTest() { create_call(describe_call("a", 1000), 0); }

  void hang_disks(std::initializer_list<std::size_t> indexes) {
    for (const std::size_t index : indexes) journals.at(index).syncs_on_request = false;
  }

  void resume_disk(std::size_t index) {
    journals.at(index).syncs_on_request = true;
    journals.at(index).sync_disk_copy();
  }

  Duration measure_setup(const std::string& id, std::uint16_t port) {
    const TimePoint start_time = now;
    EXPECT_EQ(execute_request(CreateCall{describe_call(id, port)}).outcome, Outcome::ok);
    return now - start_time;
  }
};

TEST_F(SyncTest, ResponsesWaitForAQuorum) {
  hang_disks({0, 1});
  const std::array requests{submit_request(CreateCall{describe_call("b", 2000)}),
                            submit_request(UpdateCall{describe_call("a", 3000), 1}), submit_request(GetCall{"a"}),
                            submit_request(SetEngineDraining{"2", true})};
  advance_time(500ms);
  for (const RequestId request : requests) EXPECT_FALSE(is_answered(request));
  resume_disk(1);
  for (const RequestId request : requests) EXPECT_EQ(wait_for_response(request).outcome, Outcome::ok);
}

TEST_F(SyncTest, SyncThatBeganBeforeTheEntryDoesNotCount) {
  hang_disks({0, 1});
  submit_request(SetEngineDraining{"1", true});
  advance_time(5ms);
  const auto publication = journals[1].start_sync();
  const RequestId request = submit_request(SetEngineDraining{"2", true});
  advance_time(5ms);
  journals[1].finish_sync(publication);
  advance_time(20ms);
  EXPECT_FALSE(is_answered(request));
}

TEST_F(SyncTest, RequestsDuringASyncShareAMessageButAnAnchorDoesNotWait) {
  hang_disks({0, 1, 2, 3});
  submit_request(SetEngineDraining{"1", true});
  advance_time(5ms);
  ScriptedRelay& active = get_active();
  const auto count_messages = [&](Duration delay) {
    active.controller.poll(now += delay);
    return std::exchange(active.peer_messages[1], {}).size();
  };
  count_messages(0ms);
  for (const bool is_draining : {true, false}) {
    submit_request(SetEngineDraining{"2", is_draining});
    EXPECT_EQ(count_messages(0ms), 0U);
  }
  EXPECT_EQ(count_messages(1ms), 1U);

  submit_request(SetEngineDraining{"2", true});
  const rules::Rule& rule = get_rule("a");
  active.controller.handle_dataplane_event(
      dataplane::MappingProposal{active.role.epoch, rule.get_first_slot(), rule.legs[0].ssrc, rule.get_source_token(),
                                 EncodedMapping{7}, /*is_urgent=*/true},
      now);
  EXPECT_EQ(count_messages(0ms), 1U);
}

TEST_F(SyncTest, CopyInMemoryReplacesNoDiskThatARecoveryWouldRead) {
  for (const std::size_t memory_index : {0, 3}) {
    for (std::size_t index = 0; index < journals.size(); ++index) journals[index].is_in_memory = index == memory_index;
    hang_disks({1});
    const RequestId request = submit_request(SetEngineDraining{"2", memory_index == 0});
    advance_time(500ms);
    EXPECT_FALSE(is_answered(request)) << memory_index;
    resume_disk(1);
    EXPECT_EQ(wait_for_response(request).outcome, Outcome::ok);
  }
}

TEST_F(SyncTest, CopyInMemoryCompletesTheQuorumWhileAVoterWithADiskIsDown) {
  journals[3].is_in_memory = true;
  get_active().is_running = false;
  start_epoch(1, {2});
  wait_until_serving();
  EXPECT_LT(measure_setup("b", 2000), 50ms);
}

// Such a group cannot recover from a power loss.
TEST_F(SyncTest, CopiesInMemoryCountIfTheDisksAreNoQuorum) {
  for (const std::size_t index : {2, 3}) journals[index].is_in_memory = true;
  hang_disks({1});
  EXPECT_LT(measure_setup("b", 2000), 50ms);
}

TEST_F(SyncTest, HungDiskOfTheActiveCostsNothing) {
  const Duration duration = measure_setup("b", 2000);
  hang_disks({0});
  advance_time(2 * kSyncTimeout);
  EXPECT_LE(measure_setup("c", 2002), duration);
}

TEST_F(SyncTest, HungQuorumRefusesSetupsAndAcknowledgesNothing) {
  hang_disks({1, 2});
  const Response teardown = execute_request(DeleteCall{"a"});
  EXPECT_EQ(teardown.outcome, Outcome::not_active);
  EXPECT_THAT(teardown.message, HasSubstr("the outcome is unknown"));
  const Response setup = execute_request(CreateCall{describe_call("refused", 2000)});
  EXPECT_EQ(setup.outcome, Outcome::overloaded);
  EXPECT_THAT(setup.message, HasSubstr("no majority of the voters' disks"));
  EXPECT_THAT(list_calls(), ElementsAre());
  resume_disk(2);
  advance_time(5ms);
  EXPECT_LT(measure_setup("b", 2000), 20ms);
}

TEST_F(SyncTest, HungDisksDelayNoAnchorRepinOrTakeover) {
  hang_disks({0, 1, 2, 3});
  advance_time(2 * kSyncTimeout);
  propose_mapping("a", 7);
  EXPECT_LT(wait_until([&] { return get_mapping("a") == EncodedMapping{7}; }), 20ms);
  engines[0]->is_running = false;
  EXPECT_LT(wait_until([&] { return engines[1]->sessions.size() + engines[2]->sessions.size() == 1; }), 100ms);
  get_active().is_running = false;
  start_epoch(1, {2});
  EXPECT_LT(wait_until_serving(), 10ms);
}

// The entry of an earlier epoch may be replaced by the log of a voter that lacks it.
TEST_F(SyncTest, NewActiveCountsOnlyTheSyncsOfItsOwnEntries) {
  hang_disks({2, 3});
  get_active().is_running = false;
  start_epoch(1, {2});
  advance_time(20ms);
  EXPECT_EQ(get_active().progress.synced_voters, std::nullopt);
  resume_disk(3);
  advance_time(5ms);
  EXPECT_NE(get_active().progress.synced_voters, std::nullopt);
}

TEST_F(SyncTest, SetupsAreRefusedWhileTheCallsTakeHalfOfTheRuntimeDirectory) {
  journals[0].total_size = 8000;
  advance_time(1100ms);
  proto::Call call = describe_call("large", 2000);
  call.set_signaling_state(std::string(4000, 'x'));
  ASSERT_EQ(execute_request(CreateCall{call}).outcome, Outcome::ok);
  const Response refusal = execute_request(CreateCall{describe_call("b", 2002)});
  EXPECT_EQ(refusal.outcome, Outcome::overloaded);
  EXPECT_THAT(refusal.message, HasSubstr("runtime_directory"));
  ASSERT_EQ(execute_request(DeleteCall{"large"}).outcome, Outcome::ok);
  measure_setup("c", 2004);
}

TEST_F(SyncTest, StepDownRedirectsTheUnsyncedResponses) {
  hang_disks({0, 1});
  const RequestId request = submit_request(SetEngineDraining{"2", true});
  advance_time(20ms);
  start_epoch(1, {2});
  EXPECT_EQ(relays[0]->responses.at(request).outcome, Outcome::not_active);
}

}  // namespace
}  // namespace pomona::control
