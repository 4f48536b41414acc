#include "replication/replica.hpp"

#include <gmock/gmock.h>

#include "tests/replication/list_machine.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::replication {
namespace {

using failover::FollowerStage;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kWindowSize = 3000;

failover::Member make_member(int index) { return {static_cast<RelayId>(index), static_cast<Incarnation>(index + 1)}; }

struct Node {
  explicit Node(int index, JournalStorage* storage = nullptr)
      : replica({.self = make_member(index),
                 .window_size = kWindowSize,
                 .message_size = 500,
                 .backlog_size = 10'000,
                 .retention_size = 1000,
                 .catch_up_retention_size = 20'000,
                 .journal_storage = storage},
                machine) {}

  ListMachine machine;
  Replica replica;
};

class ReplicaTest : public testing::Test {
 protected:
  // Gives the assignments to `active` and `followers`; any other node keeps its own.
  void assign_roles(std::uint32_t epoch, int active, const std::vector<int>& followers,
                    FollowerStage stage = FollowerStage::listed) {
    const failover::Assignment following{
        .epoch = Epoch{epoch}, .active = make_member(active), .feature_level = feature_level};
    assignment = following;
    assignment.role = failover::Role::active;
    for (const int follower : followers) {
      nodes[follower].replica.handle_assignment(following, now);
      assignment.followers.push_back({make_member(follower), stage});
    }
    nodes[active].replica.handle_assignment(assignment, now);
  }

  void append_values(int index, const std::string& value, int count = 1) {
    for (int appended = 0; appended < count; ++appended) {
      nodes[index].replica.append_entry(nodes[index].machine.values.emplace_back(value), now);
    }
  }

  // Returns the messages, including those that were dropped because they go to `unreachable`.
  std::vector<OutgoingMessage> send_messages(int source, int unreachable = -1) {
    while (nodes[source].replica.poll_journal(now) <= now) continue;
    std::vector<OutgoingMessage> messages = nodes[source].replica.take_messages();
    deliver_messages(messages, unreachable);
    return messages;
  }

  void deliver_messages(const std::vector<OutgoingMessage>& messages, int unreachable = -1) {
    for (const auto& [destination, payload] : messages) {
      if (to_underlying(destination) != unreachable) {
        EXPECT_TRUE(nodes[to_underlying(destination)].replica.handle_message(payload, now));
        nodes[to_underlying(destination)].replica.apply_committed_entries();
      }
    }
  }

  void exchange_all_messages() {
    for (int index = 0, idle_count = 0; idle_count < 3; index = (index + 1) % 3) {
      idle_count = send_messages(index).empty() ? idle_count + 1 : 0;
    }
  }

  // Leaves node 1 with the first chunk of a snapshot from node 0, and returns the messages that began it.
  std::vector<OutgoingMessage> begin_snapshot() {
    assign_roles(1, 0, {});
    append_values(0, "old", 5000);
    assign_roles(1, 0, {1}, FollowerStage::catching_up);
    send_messages(0);
    send_messages(1);
    return send_messages(0);
  }

  // Node 1 gets a snapshot from node 0, whose last entry also waits for node 2.
  void send_uncommitted_snapshot() {
    assign_roles(1, 0, {});
    append_values(0, "old", 100);
    assign_roles(1, 0, {1, 2}, FollowerStage::required);
    append_values(0, "uncommitted");
    for (int round = 0; round < 5; ++round) {
      send_messages(0);
      send_messages(1);
    }
    EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
  }

  failover::FollowerProgress get_follower_progress() { return nodes[0].replica.get_progress(now).followers.at(0); }

  FeatureLevel feature_level{};
  std::array<MemoryJournalStorage, 3> storages;
  std::array<Node, 3> nodes{Node(0), Node(1), Node(2)};
  failover::Assignment assignment;
  TimePoint now;
};

TEST_F(ReplicaTest, EntryCommitsOnceEveryRequiredFollowerHasConfirmed) {
  assign_roles(1, 0, {1, 2});
  EXPECT_FALSE(nodes[0].replica.is_established());
  exchange_all_messages();
  EXPECT_TRUE(nodes[0].replica.is_established());
  append_values(0, "a");
  send_messages(0);
  send_messages(1);
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 1U);
  send_messages(2);
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 2U);
  EXPECT_THAT(nodes[1].machine.values, IsEmpty());
  send_messages(0);
  EXPECT_THAT(nodes[1].machine.values, ElementsAre("a"));
}

TEST_F(ReplicaTest, NewActiveAppliesItsWholeLogAndCompletesTheOthers) {
  assign_roles(1, 0, {1, 2});
  exchange_all_messages();
  append_values(0, "a");
  send_messages(0, 2);
  assign_roles(2, 1, {0, 2});
  EXPECT_THAT(nodes[1].machine.values, ElementsAre("a"));
  exchange_all_messages();
  for (const Node& node : nodes) {
    EXPECT_THAT(node.machine.values, ElementsAre("a"));
    EXPECT_EQ(node.machine.reset_count, 0);
  }
}

TEST_F(ReplicaTest, DivergentEntryIsTruncatedOrIfAppliedUndoneByASnapshot) {
  assign_roles(1, 0, {1, 2});
  exchange_all_messages();
  append_values(0, "lost");
  send_messages(0, 1);
  assign_roles(2, 1, {0, 2});
  append_values(1, "b");
  exchange_all_messages();
  for (const Node& node : nodes) {
    EXPECT_THAT(node.machine.values, ElementsAre("b"));
  }
  EXPECT_EQ(nodes[0].machine.reset_count, 1);
  EXPECT_EQ(nodes[2].machine.reset_count, 0);
}

TEST_F(ReplicaTest, EntriesOfTwoActivesWithOneEpochNumberDoNotMatch) {
  assign_roles(1, 0, {});
  append_values(0, "a");
  assign_roles(1, 1, {0});
  append_values(1, "b");
  exchange_all_messages();
  EXPECT_THAT(nodes[0].machine.values, ElementsAre("b"));
}

TEST_F(ReplicaTest, WindowBoundsTheUnconfirmedData) {
  assign_roles(1, 0, {1});
  exchange_all_messages();
  append_values(0, std::string(400, 'x'), 100);
  EXPECT_TRUE(nodes[0].replica.is_backlogged());
  EXPECT_THAT(send_messages(0).size(), testing::AllOf(testing::Gt(1U), testing::Le(kWindowSize / 400)));
  EXPECT_THAT(send_messages(0), IsEmpty());
  exchange_all_messages();
  EXPECT_FALSE(nodes[0].replica.is_backlogged());
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
}

TEST_F(ReplicaTest, LargestEntryIsReplicated) {
  assign_roles(1, 0, {1});
  append_values(0, std::string(kMaxPayloadSize, 'x'), 2);
  exchange_all_messages();
  EXPECT_TRUE(nodes[1].machine.values == nodes[0].machine.values);
}

TEST_F(ReplicaTest, ReconnectionRecoversMessagesLostInEitherDirection) {
  assign_roles(1, 0, {1});
  exchange_all_messages();
  append_values(0, "a");
  send_messages(0, 1);
  nodes[0].replica.handle_connected(failover::VoterId{1});
  exchange_all_messages();
  append_values(0, "b");
  send_messages(0);
  send_messages(1, 0);
  nodes[1].replica.handle_connected(failover::VoterId{0});
  exchange_all_messages();
  EXPECT_THAT(nodes[1].machine.values, ElementsAre("a", "b"));
}

TEST_F(ReplicaTest, SnapshotAndTailDoNotDelayCommits) {
  begin_snapshot();
  append_values(0, "new", 100);
  EXPECT_EQ(nodes[0].replica.get_commit_index(), nodes[0].replica.get_last_index());
  EXPECT_FALSE(get_follower_progress().is_streaming);
  exchange_all_messages();
  EXPECT_TRUE(get_follower_progress().is_streaming);
  EXPECT_FALSE(get_follower_progress().is_confirmed);
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
  EXPECT_EQ(nodes[1].machine.reset_count, 1);
}

TEST_F(ReplicaTest, SnapshotRestartsIfItsTailExceedsTheRetention) {
  begin_snapshot();
  append_values(0, "new", 1000);
  exchange_all_messages();
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
  EXPECT_EQ(nodes[1].machine.reset_count, 2);
}

TEST_F(ReplicaTest, SnapshotRestartsAfterARefusedChunk) {
  begin_snapshot();
  nodes[1].machine.refuses_next_chunk = true;
  EXPECT_FALSE(nodes[1].replica.handle_message(nodes[0].replica.take_messages().at(0).payload, now));
  exchange_all_messages();
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
}

TEST_F(ReplicaTest, LateSnapshotOfAnOldSessionDoesNotResetTheFollower) {
  const std::vector<OutgoingMessage> late_messages = begin_snapshot();
  nodes[0].replica.handle_connected(failover::VoterId{1});
  exchange_all_messages();
  nodes[0].replica.handle_connected(failover::VoterId{1});
  send_messages(0);
  deliver_messages(late_messages);
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
}

TEST_F(ReplicaTest, FollowerIsConfirmedOnlyOnceItHoldsEveryCommittedEntry) {
  assign_roles(1, 0, {1}, FollowerStage::catching_up);
  exchange_all_messages();
  append_values(0, "a");
  assign_roles(1, 0, {1}, FollowerStage::required);
  EXPECT_FALSE(get_follower_progress().is_confirmed);
  exchange_all_messages();
  EXPECT_TRUE(get_follower_progress().is_confirmed);
}

TEST_F(ReplicaTest, FollowerAtFeatureLevel0IsConfirmedOnlyOnceItsSnapshotIsCommitted) {
  send_uncommitted_snapshot();
  EXPECT_FALSE(get_follower_progress().is_confirmed);
  exchange_all_messages();
  EXPECT_TRUE(get_follower_progress().is_confirmed);
}

TEST_F(ReplicaTest, LagExcludesTheActivesOwnStall) {
  assign_roles(1, 0, {1});
  now += 10ms;
  EXPECT_EQ(get_follower_progress().lag, 10ms);
  now += 5s;
  EXPECT_EQ(get_follower_progress().lag, 10ms + Config{}.stall_threshold);
  exchange_all_messages();
  EXPECT_EQ(get_follower_progress().lag, 0ms);
}

TEST_F(ReplicaTest, SwitchoverIsReadyOnceConfirmedAndCommitted) {
  Replica& replica = nodes[0].replica;
  assign_roles(1, 0, {1});
  assignment.switchover_phase = failover::SwitchoverPhase::draining;
  replica.handle_assignment(assignment, now);
  replica.confirm_switchover();
  EXPECT_FALSE(replica.can_append());
  EXPECT_FALSE(replica.get_progress(now).is_switchover_ready);
  exchange_all_messages();
  EXPECT_TRUE(replica.get_progress(now).is_switchover_ready);
  assign_roles(1, 0, {1});
  EXPECT_TRUE(replica.can_append());
}

TEST_F(ReplicaTest, MalformedMessageIsRefused) {
  EXPECT_THAT(nodes[0].replica.handle_message("\xff", now).error(), testing::HasSubstr("not a protobuf message"));
  EXPECT_THAT(nodes[0].replica.handle_message("\x08\x01", now).error(), testing::HasSubstr("version 1"));
}

// One chunk per poll would need 25 polls, and the log keeps the entries of only 13.
TEST_F(ReplicaTest, SnapshotFinishesAlthoughTheLogGrowsMuchBetweenTwoPolls) {
  begin_snapshot();
  for (int poll = 0; poll < 40; ++poll) {
    append_values(0, std::string(1500, 'n'));
    send_messages(0);
    send_messages(1);
  }
  EXPECT_TRUE(get_follower_progress().is_streaming);
  EXPECT_EQ(nodes[1].machine.values, nodes[0].machine.values);
  EXPECT_EQ(nodes[1].machine.reset_count, 1);
}

class JournaledReplicaTest : public ReplicaTest {
 protected:
  JournaledReplicaTest() {
    feature_level = kFeatureLevel;
    for (const int index : {0, 1, 2}) restart_node(index);
  }

  void restart_node(int index) {
    std::destroy_at(&nodes[index]);
    storages[index].restart_process();
    std::construct_at(&nodes[index], index, &storages[index]);
    send_messages(index);
  }

  // Node 0 is the active of epoch 1, and nodes 0 and 1 have the committed value "a".
  void commit_first_value() {
    assign_roles(1, 0, {1});
    append_values(0, "a");
    exchange_all_messages();
  }

  // Node 2 has won epoch 2, and asks node 1 for the log. Returns whether it gets it.
  bool fetch_log(failover::JournalId journal) {
    failover::Assignment fetching{.epoch = Epoch{2}, .active = make_member(2)};
    nodes[1].replica.handle_assignment(fetching, now);
    fetching.log_source = {make_member(1), journal};
    nodes[2].replica.handle_assignment(fetching, now);
    exchange_all_messages();
    return nodes[2].replica.get_progress(now).has_fetched_log;
  }

  // Leaves node 1 with a part of a snapshot that would have replaced "a" and an applied entry of its own.
  void interrupt_snapshot() {
    commit_first_value();
    assign_roles(2, 1, {0});
    append_values(1, "uncommitted");
    assign_roles(3, 0, {1});
    for (const int source : {0, 1, 0}) send_messages(source);
    ASSERT_TRUE(nodes[1].machine.is_restoring);
  }

  failover::JournalId get_journal_id(int index) { return nodes[index].replica.get_journal_report().id; }
};

TEST_F(JournaledReplicaTest, FollowerIsConfirmedBeforeItsSnapshotIsCommitted) {
  send_uncommitted_snapshot();
  EXPECT_TRUE(get_follower_progress().is_confirmed);
}

TEST_F(JournaledReplicaTest, NothingCommitsWhileAListedJournalHasNoFollower) {
  commit_first_value();
  assignment.awaits_journal = true;
  nodes[0].replica.handle_assignment(assignment, now);
  append_values(0, "b");
  exchange_all_messages();
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 2U);
  assign_roles(1, 0, {1});
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 3U);
}

TEST_F(JournaledReplicaTest, FollowerConfirmsOnlyWhatItsJournalHas) {
  commit_first_value();
  storages[1].capacity = 0;
  append_values(0, "b");
  exchange_all_messages();
  nodes[0].replica.handle_connected(failover::VoterId{1});
  exchange_all_messages();
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 2U);
  storages[1].capacity = SIZE_MAX;
  exchange_all_messages();
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 3U);
}

TEST_F(JournaledReplicaTest, FetchIncludesEntriesWhoseCommitTheSourceHasNotLearned) {
  commit_first_value();
  append_values(0, "old", 100);
  exchange_all_messages();
  append_values(0, "b");
  send_messages(0);
  ASSERT_TRUE(fetch_log(get_journal_id(1)));
  assign_roles(2, 2, {1});
  EXPECT_EQ(nodes[2].machine.values, nodes[0].machine.values);
  exchange_all_messages();
  EXPECT_TRUE(nodes[2].replica.is_established());
}

TEST_F(JournaledReplicaTest, FetchOfAnotherJournalIsIgnored) {
  commit_first_value();
  EXPECT_FALSE(fetch_log(failover::JournalId{77}));
}

TEST_F(JournaledReplicaTest, SourceOfAFetchConfirmsNothingToThePreviousActiveAfterARestart) {
  commit_first_value();
  ASSERT_TRUE(fetch_log(get_journal_id(1)));
  restart_node(1);
  assign_roles(1, 0, {1});
  nodes[0].replica.handle_connected(failover::VoterId{1});
  append_values(0, "b");
  exchange_all_messages();
  EXPECT_EQ(nodes[0].replica.get_commit_index(), 2U);
}

TEST_F(JournaledReplicaTest, SourceThatCannotStoreTheEpochServesNoFetch) {
  commit_first_value();
  storages[1].capacity = 0;
  EXPECT_FALSE(fetch_log(get_journal_id(1)));
  storages[1].capacity = SIZE_MAX;
  exchange_all_messages();
  EXPECT_TRUE(nodes[2].replica.get_progress(now).has_fetched_log);
}

TEST_F(JournaledReplicaTest, WinnerWithAnIncompleteSnapshotReturnsToItsJournal) {
  interrupt_snapshot();
  assign_roles(4, 1, {});
  EXPECT_FALSE(nodes[1].replica.can_append());
  send_messages(1);
  EXPECT_TRUE(nodes[1].replica.can_append());
  EXPECT_THAT(nodes[1].machine.values, ElementsAre("a", "uncommitted"));
}

TEST_F(JournaledReplicaTest, WinnerDoesNotServeIfThatJournalIsLost) {
  interrupt_snapshot();
  const failover::JournalId journal = get_journal_id(1);
  storages[1].get_file(JournalStorage::File::current)->back() ^= 1;
  nodes[1].replica.handle_assignment(
      {.role = failover::Role::active, .epoch = Epoch{4}, .active = make_member(1), .journal = journal}, now);
  send_messages(1);
  EXPECT_FALSE(nodes[1].replica.can_append());
  EXPECT_NE(nodes[1].replica.get_progress(now).journal.id, journal);
}

TEST_F(JournaledReplicaTest, SourceWithAnIncompleteSnapshotServesItsJournal) {
  commit_first_value();
  assign_roles(1, 0, {});
  append_values(0, "old", 5000);
  assign_roles(1, 0, {1}, FollowerStage::catching_up);
  for (const int source : {0, 1, 0}) send_messages(source);
  ASSERT_TRUE(nodes[1].machine.is_restoring);
  ASSERT_TRUE(fetch_log(get_journal_id(1)));
  assign_roles(2, 2, {});
  EXPECT_THAT(nodes[2].machine.values, ElementsAre("a"));
}

}  // namespace
}  // namespace pomona::replication
