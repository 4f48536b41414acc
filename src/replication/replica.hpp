// Primary-backup replication of a log of opaque entries (docs/design/elections.md). No I/O and no clock.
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
#include "replication/sync_tracker.hpp"

namespace pomona::replication {

struct OutgoingMessage {
  failover::VoterId destination{};
  std::string payload;
};

// Checks the size, the encoding and the version of a message from any connection.
Result<Message> decode_message(std::string_view bytes);

// After each batch of inputs or sync of the journal, and at least every 10 ms: release the effects of entries up to
// get_commit_index, send take_messages, call apply_committed_entries and poll_journal, and pass get_progress to the
// coordinator if it has changed.
class Replica {
 public:
  Replica(const Config& config, StateMachine& state_machine);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // When an epoch begins in the active role, applies the rest of the log and appends an internal entry.
  // When the active role ends, the outcome of uncommitted entries is unknown:
  // they stay applied, and either turn out to be in the new active's log or are undone by a snapshot.
  void handle_assignment(const failover::Assignment& assignment, TimePoint now);
  // The outgoing connection to `peer` was established or replaced. Messages may be dropped while there is none.
  void handle_connected(failover::VoterId peer);
  // Handles a message from any incoming connection. Stale messages are ignored; the error describes a malformed one.
  Result<> handle_message(std::string_view message, TimePoint now);
  Result<> handle_message(Message message, TimePoint now);
  // For a witness, which has no assignments: follows the sender of `message` if that has the highest epoch, and returns
  // whether it does. A relay sends only once its view is chosen, so the message itself proves the epoch.
  bool follow_sender(const Message& message, TimePoint now);
  // Loads or compacts a part of the journal, and returns the time of the next call. The state machine must reflect
  // exactly the appended entries. During a load the replica ignores messages, and defers its assignment.
  TimePoint poll_journal(TimePoint now);

  // On the active, once the log has the entries that begin the epoch: counts the syncs of the voters. Returns the index
  // up to which a quorum has synced the log, which is all that may be acknowledged.
  LogIndex poll_syncs(TimePoint now);
  // True on an active that has waited for kSyncTimeout for the sync of a committed entry.
  bool is_sync_overdue() const { return sync_tracker_.is_overdue(); }

  // A follower that could not serve the calls is not offered for the view.
  void set_engine_coverage(Message::EngineCoverage coverage);

  // True in the active role, once the journal is loaded and until confirm_switchover.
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
  bool has_unapplied_entries() const { return state_.applied_index < state_.commit_index; }
  failover::Progress get_progress(TimePoint now);
  failover::JournalReport get_journal_report() const { return store_.get_report(); }

  LogIndex get_last_index() const;
  // It refers to the caller's own entries only while the epoch in which they were appended lasts.
  LogIndex get_commit_index() const;
  // True on an active whose first entry of the epoch, and so everything that it inherited, is committed.
  bool is_established() const;
  // True on an active whose view lists a standby.
  bool has_standby() const;
  // True on an active whose committed entries outlast the failure of its process.
  bool is_durable() const { return has_standby() || assignment_.commits_to_journals; }
  bool is_loading() const { return store_.is_loading(); }
  // Null without Config::journal_storage.
  const Journal* get_journal() const { return store_.get_journal(); }
  // True while too much is uncommitted. The caller must then defer or refuse requests, which bounds the log.
  bool is_backlogged() const;

 private:
  bool is_active() const { return epoch_start_index_ != 0; }
  // Returns the process whose log this replica receives.
  std::optional<failover::VoterProcess> get_source() const;
  void start_role();
  void handle_fetch_request(const Message& message);
  void begin_active_epoch();
  void update_senders();
  void advance_commit();
  LogIndex append_to_log(std::string payload);
  OutgoingMessage encode_message(Message& message, failover::VoterProcess destination) const;

  ReplicaState state_;
  LogStore store_{state_};
  failover::Assignment assignment_;
  // To the followers of an active. A follower has one while the winner of its epoch fetches the log.
  std::map<failover::VoterProcess, LogSender> senders_;
  std::optional<LogReceiver> receiver_;
  SyncTracker sync_tracker_;
  std::uint64_t session_counter_ = 0;
  // 0 unless this replica is active.
  LogIndex epoch_start_index_ = 0;
  // Its fields about the journal. They do not follow each entry, because every change wakes the heartbeat thread.
  failover::Progress progress_;
  Message::EngineCoverage engine_coverage_ = Message::ALL;
  bool is_switchover_confirmed_ = false;
};

}  // namespace pomona::replication
