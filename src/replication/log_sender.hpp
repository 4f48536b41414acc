#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "failover/assignment.hpp"
#include "replication/message.hpp"
#include "replication/replica_state.hpp"

namespace pomona::replication {

// The active's side of the replication to one follower, or the source's side of a fetch, in one epoch.
class LogSender {
 public:
  // `session_counter` is shared by all senders, so that a follower that is added again gets a higher session.
  LogSender(ReplicaState& state, failover::VoterProcess member, std::uint64_t& session_counter);

  void set_required(bool is_required);
  // Abandons the messages in flight, and asks the follower for its position.
  void start_session();
  Result<> handle_message(const Message& message);
  // The messages lack the fields that identify the group, epoch and incarnations.
  std::vector<Message> take_messages(bool defers_commit_notice);

  bool has_sendable_chunk() const { return session_.phase == Phase::snapshot && has_window_space(); }
  bool is_required() const { return is_required_; }
  // The follower's journal equals the active's up to this index.
  LogIndex get_match_index() const { return match_index_; }
  // The last entry of the follower's disk copy, which may be of another log.
  EntryId get_synced_entry() const { return synced_entry_; }
  bool is_volatile() const { return is_volatile_; }
  // The follower is known to need the entries after this index.
  LogIndex get_retention_index() const;
  // With `needs_commit`, the follower is confirmed only once all that it has applied is committed.
  failover::FollowerProgress get_progress(Message::EngineCoverage min_coverage, bool needs_commit) const;

 private:
  enum class Phase : std::uint8_t { probing, snapshot, streaming };

  struct Session {
    std::uint64_t id = 0;
    Phase phase = Phase::probing;
    bool is_probe_due = true;
    std::unique_ptr<SnapshotSource> snapshot;
    // Of the chunks that have been sent.
    std::size_t snapshot_size = 0;
    // The sequence of the last snapshot message, if there was a snapshot.
    std::uint64_t snapshot_end_sequence = 0;
    LogIndex start_index = 0;
    LogIndex sent_index = 0;
    // Empty until the first Append, which every session has.
    std::optional<LogIndex> sent_commit_index;
    bool has_sent_quorum_sync = false;
    std::uint64_t confirmed_sequence = 0;
    // Of the messages after confirmed_sequence.
    std::deque<std::size_t> in_flight_sizes;
    std::size_t in_flight_size = 0;

    std::uint64_t get_sent_sequence() const { return confirmed_sequence + in_flight_sizes.size(); }
  };

  void handle_position(const Message::Position& position);
  Result<> handle_confirmation(std::uint64_t sequence, LogIndex last_index);
  // These two return the size that the message occupies in the window.
  std::size_t fill_snapshot_message(Message& message);
  std::size_t fill_append(Message::Append& append);
  bool has_window_space() const { return session_.in_flight_size < state_.config.window_size; }
  bool has_unsent_data(bool defers_commit_notice) const;
  Duration compute_lag() const;

  ReplicaState& state_;
  failover::VoterProcess member_;
  std::uint64_t& session_counter_;
  Session session_;
  LogIndex match_index_ = 0;
  EntryId synced_entry_;
  bool is_volatile_ = false;
  Message::EngineCoverage engine_coverage_ = Message::FEW;
  bool is_required_ = false;
  failover::RunningTime requirement_time_;
  // Entries up to this index may have been committed without the follower, or applied by it before their commit.
  LogIndex barrier_index_ = 0;
};

}  // namespace pomona::replication
