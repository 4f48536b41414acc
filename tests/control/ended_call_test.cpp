#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class EndedCallTest : public ScriptedGroupTest {
 protected:
  static std::vector<std::tuple<std::string, bool>> list_previous_engines(const EndedCall& call) {
    std::vector<std::tuple<std::string, bool>> engines;
    for (const rules::EngineChange& change : call.engine_history)
      engines.emplace_back(change.engine_name, change.is_failure);
    return engines;
  }

  std::string get_engine_name(const std::string& id) { return execute_request(GetCall{id}).calls.at(0).engine_name; }
};

TEST_F(EndedCallTest, EveryRelayReportsItOnceWithItsWholeHistory) {
  const std::string failed_name = create_call(describe_call("a", 1000), 0).engine_name;
  engines[0]->is_running = false;
  advance_time(1s);
  const std::string drained_name = get_engine_name("a");
  execute_request(SetEngineDraining{drained_name});
  advance_time(1s);
  execute_request(UpdateCall{describe_call("a", 2000), get_rule("a").version});
  const std::string last_name = get_engine_name("a");
  // This relay gets the call from a snapshot.
  start_relay_with_empty_disk(2);
  start_epoch(1, {0, 2});
  wait_until_serving();
  execute_request(DeleteCall{"a"});
  execute_request(DeleteCall{"a"});

  for (const auto& relay : relays) {
    ASSERT_EQ(relay->ended_calls.size(), 1U);
    const EndedCall& call = relay->ended_calls.front();
    EXPECT_EQ(call.is_on_active, relay == relays[1]);
    EXPECT_EQ(call.cause, proto::END_CAUSE_API_DELETE);
    EXPECT_EQ(to_underlying(call.end_epoch) - to_underlying(call.creation_epoch), 1U);
    EXPECT_EQ(call.end_time, relays[1]->ended_calls.at(0).end_time);
    EXPECT_GT(call.end_time, call.creation_time + 2s);
    EXPECT_EQ(call.engine_name, last_name);
    EXPECT_THAT(list_previous_engines(call),
                ElementsAre(std::tuple(drained_name, false), std::tuple(failed_name, true)));
  }
}

TEST_F(EndedCallTest, EpochWithoutAnActiveIsNoTakeover) {
  create_call(describe_call("a", 1000), 0);
  relays[1]->is_running = false;
  start_epoch(1, {0, 2});
  start_epoch(2, {0});
  wait_until_serving();
  // This relay gets the call from a snapshot.
  start_relay_with_empty_disk(1);
  set_standbys({0, 1});
  advance_time(100ms);
  execute_request(DeleteCall{"a"});
  advance_time(100ms);
  for (const auto& relay : relays) {
    ASSERT_EQ(relay->ended_calls.size(), 1U);
    const EndedCall& call = relay->ended_calls[0];
    EXPECT_EQ(to_underlying(call.end_epoch) - to_underlying(call.creation_epoch), 2U);
    EXPECT_EQ(call.skipped_epoch_count, 1U);
  }
}

TEST_F(EndedCallTest, SuccessorReportsAnErasureWhoseCommitItWasNotTold) {
  create_call(describe_call("a", 1000), 0);
  submit_request(DeleteCall{"a"});
  wait_until([&] { return !relays[0]->ended_calls.empty(); });
  relays[0]->is_running = false;
  for (auto& messages : relays[0]->peer_messages) messages.clear();
  ASSERT_THAT(relays[1]->ended_calls, IsEmpty());
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_EQ(relays[1]->ended_calls.size(), 1U);
  EXPECT_FALSE(relays[1]->ended_calls[0].is_on_active);
  EXPECT_EQ(relays[1]->ended_calls[0].end_epoch, relays[1]->ended_calls[0].creation_epoch);
}

TEST_F(EndedCallTest, ErasureFromTheJournalIsReportedAsOneThatMayBeRepeated) {
  create_call(describe_call("a", 1000), 0);
  create_call(describe_call("b", 2000), 0);
  execute_request(DeleteCall{"a"});
  // No journal says that this one is committed.
  submit_request(DeleteCall{"b"});
  wait_until([&] { return relays[0]->ended_calls.size() == 2; });
  const rules::Revision last_revision = relays[0]->ended_calls[1].end_revision;
  EXPECT_LT(relays[0]->ended_calls[0].end_revision, last_revision);
  restart_relays();
  advance_time(100ms);
  ASSERT_THAT(relays[0]->ended_calls, testing::Not(IsEmpty()));
  EXPECT_EQ(relays[0]->ended_calls.back().end_revision, last_revision);
  for (const auto& relay : relays) {
    for (const EndedCall& call : relay->ended_calls) EXPECT_TRUE(call.precedes_start && !call.is_on_active);
  }
}

TEST_F(EndedCallTest, ErasureThatCommitsOnlyAfterARestartIsReported) {
  create_call(describe_call("a", 1000), 0);
  relays[1]->is_running = relays[2]->is_running = false;
  submit_request(DeleteCall{"a"});
  advance_time(10ms);
  ASSERT_THAT(relays[0]->ended_calls, IsEmpty());
  restart_relays();
  advance_time(100ms);
  ASSERT_THAT(list_calls(), IsEmpty());
  EXPECT_EQ(relays[0]->ended_calls.size(), 1U);
}

TEST_F(EndedCallTest, ErasureThatCommitsOnlyInTheActivesNextEpochIsReported) {
  create_call(describe_call("a", 1000), 0);
  relays[1]->is_running = relays[2]->is_running = false;
  submit_request(DeleteCall{"a"});
  advance_time(10ms);
  start_epoch(0);
  wait_until_serving();
  advance_time(100ms);
  ASSERT_THAT(list_calls(), IsEmpty());
  ASSERT_EQ(relays[0]->ended_calls.size(), 1U);
  EXPECT_FALSE(relays[0]->ended_calls[0].precedes_start);
}

TEST_F(EndedCallTest, RefusedSetupIsNotReported) {
  for (const auto& engine : engines) engine->recording_error = "service.record: the disk is full";
  proto::Call call = describe_call("a", 1000);
  call.mutable_service()->set_record(true);
  EXPECT_EQ(execute_request(CreateCall{call}).outcome, Outcome::engine_refused);
  advance_time(100ms);
  for (const auto& relay : relays) EXPECT_THAT(relay->ended_calls, IsEmpty());
}

TEST_F(EndedCallTest, ErasureThatNeverCommitsIsNotReported) {
  create_call(describe_call("a", 1000), 0);
  relays[1]->is_running = relays[2]->is_running = false;
  submit_request(DeleteCall{"a"});
  advance_time(10ms);
  relays[1]->is_running = relays[2]->is_running = true;
  for (auto& messages : relays[0]->peer_messages) messages.clear();
  start_epoch(1, {0, 2});
  wait_until_serving();
  advance_time(100ms);
  EXPECT_THAT(list_calls(), ElementsAre("a"));
  for (const auto& relay : relays) EXPECT_THAT(relay->ended_calls, IsEmpty());
}

TEST_F(EndedCallTest, InheritedErasureThatNeverCommitsIsNotReported) {
  create_call(describe_call("a", 1000), 0);
  relays[2]->is_running = witness->is_running = false;
  submit_request(DeleteCall{"a"});
  advance_time(10ms);
  start_epoch(1, {2});
  advance_time(10ms);
  ASSERT_EQ(get_table().find_rule("a"), nullptr);
  for (const auto& relay : relays) relay->peer_messages = {};
  relays[2]->is_running = witness->is_running = true;
  start_epoch(2, {0, 1});
  wait_until_serving();
  advance_time(100ms);
  ASSERT_EQ(execute_request(DeleteCall{"a"}).outcome, Outcome::ok);
  advance_time(100ms);
  for (const auto& relay : relays) EXPECT_EQ(relay->ended_calls.size(), 1U);
}

TEST(EngineHistory, KeepsItsFirstChangesTheLastOneAndTheCounts) {
  rules::EngineHistory history;
  proto::EngineRecord engine;
  for (int index = 0; index < 100; ++index) {
    engine.set_is_up(index % 4 != 0);
    rules::add_engine_change(history, engine, index * 1s);
  }
  EXPECT_EQ(std::ranges::distance(history), rules::kMaxEngineChangeCount);
  EXPECT_THAT(history.front(), testing::FieldsAre(99s, "", false, 100, 25));
  EXPECT_EQ(std::next(history.begin())->time, 14s);
}

}  // namespace
}  // namespace pomona::control
