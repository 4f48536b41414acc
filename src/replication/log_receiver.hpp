#pragma once

#include <optional>

#include "replication/log_store.hpp"
#include "replication/message.hpp"

namespace pomona::replication {

// A follower's side of the replication, in one epoch. It handles the messages of the newest session in sequence, so
// that a message that arrives late on a replaced connection can neither truncate the log nor reset the state.
class LogReceiver {
 public:
  LogReceiver(ReplicaState& state, LogStore& store) : state_(state), store_(store) {}

  // Moves the payloads out of `message`.
  Result<> handle_message(Message& message);
  // Each reply supersedes the earlier ones, so repeating the last one makes up for any that were lost.
  void repeat_reply() { is_reply_due_ = true; }
  // Asks the sender for a new session.
  void close_session();
  // Stores the entries first. The reply lacks the fields that identify the group, epoch and incarnations.
  std::optional<Message> take_reply();

  bool has_session() const { return session_ != 0; }
  // The log was equal to the sender's when that sent its last message.
  bool has_whole_log() const { return has_whole_log_; }

 private:
  Result<> handle_body(Message& message);
  Result<> handle_append(Message::Append& append);

  ReplicaState& state_;
  LogStore& store_;
  std::uint64_t session_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t replied_sequence_ = 0;
  LogIndex replied_index_ = 0;
  // As the last confirmation of this session has it.
  EntryId replied_synced_entry_;
  bool is_session_open_ = false;
  bool has_whole_log_ = false;
  // The active's first probe may have arrived before this relay's assignment.
  bool is_reply_due_ = true;
};

}  // namespace pomona::replication
