// Primary-backup replication of a log of opaque entries (docs/failover.md). No I/O and no clock.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "failover/assignment.hpp"
#include "replication/config.hpp"
#include "replication/log_receiver.hpp"
#include "replication/log_sender.hpp"
#include "replication/state_machine.hpp"

namespace pomona::replication {

struct OutgoingMessage {
  RelayId destination{};
  std::string payload;
};

// After each batch of inputs, and at least every 10 ms: release the effects of entries up to get_commit_index, send
// take_messages, call apply_committed_entries, and pass get_progress to the coordinator if it has changed.
class Replica {
 public:
  Replica(const Config& config, StateMachine& state_machine);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // When an epoch begins in the active role, applies the rest of the log and appends an internal entry. With
  // `needs_merge`, the caller has replaced the state, and the log starts anew from it.
  // When the active role ends, the outcome of uncommitted entries is unknown:
  // they stay applied, and either turn out to be in the new active's log or are undone by a snapshot.
  void handle_assignment(const failover::Assignment& assignment, TimePoint now);
  // The outgoing connection to `peer` was established or replaced. Messages may be dropped while there is none.
  void handle_connected(RelayId peer);
  // Handles a message from any incoming connection. Stale messages are ignored; the error describes a malformed one.
  Result<> handle_message(std::string_view message, TimePoint now);

  // A follower that could not serve the calls is not offered for the view.
  void set_engine_coverage(Message::EngineCoverage coverage);

  // True in the active role, except after confirm_switchover.
  bool can_append() const;
  // Appends an entry that the caller applies itself. Requires can_append and 1 to kMaxPayloadSize bytes.
  LogIndex append_entry(std::string payload, TimePoint now);
  // Reports that the data plane is ready for the switchover phase `receiving` or `draining`; ignored in other phases.
  // Progress::is_switchover_ready follows, on the active once the log is committed.
  void confirm_switchover();

  // Returns what the windows allow, with at most one snapshot chunk per follower, so that a call is short.
  // With `defers_commit_notice`, a new commit index is sent only together with an entry.
  std::vector<OutgoingMessage> take_messages(bool defers_commit_notice = false);
  // True if take_messages would return another snapshot chunk.
  bool has_sendable_chunk() const;
  // A follower applies entries here instead of on receipt, so that its confirmation need not wait for them.
  void apply_committed_entries();
  // Also applies the entries whose commit is unknown. For a merge, which ends the history of this log.
  void apply_all_entries();
  bool has_unapplied_entries() const { return state_.applied_index < state_.commit_index; }
  failover::Progress get_progress(TimePoint now);

  LogIndex get_last_index() const;
  // It refers to the caller's own entries only while the epoch in which they were appended lasts.
  LogIndex get_commit_index() const;
  // True on an active whose first entry of the epoch, and so everything that it inherited, is committed.
  bool is_established() const;
  // True on an active whose view lists a standby.
  bool has_standby() const;
  // True while too much is uncommitted. The caller must then defer or refuse requests, which bounds the log.
  bool is_backlogged() const;

 private:
  bool is_active() const { return assignment_.role == failover::Role::active; }
  void begin_active_epoch();
  void update_senders();
  void advance_commit();
  LogIndex append_to_log(std::string payload);
  OutgoingMessage encode_message(Message& message, failover::Member destination) const;

  ReplicaState state_;
  failover::Assignment assignment_;
  std::map<failover::Member, LogSender> senders_;
  std::optional<LogReceiver> receiver_;
  std::uint64_t session_counter_ = 0;
  LogIndex epoch_start_index_ = 0;
  Message::EngineCoverage engine_coverage_ = Message::ALL;
  bool is_switchover_confirmed_ = false;
};

}  // namespace pomona::replication
