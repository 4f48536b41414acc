#include "replication/log_receiver.hpp"

#include <utility>

namespace pomona::replication {
namespace {

// Keeps index arithmetic from wrapping around.
constexpr LogIndex kMaxSnapshotIndex = LogIndex{1} << 62;

}  // namespace

Result<> LogReceiver::handle_message(Message& message) {
  if (message.has_probe() && message.session() > session_) {
    session_ = message.session();
    sequence_ = 0;
    replied_synced_entry_ = {};
    is_session_open_ = is_reply_due_ = true;
    return {};
  }
  if (!is_session_open_ || message.session() != session_ || message.sequence() <= sequence_) {
    return {};
  }
  if (message.sequence() != ++sequence_) {
    close_session();
    return {};
  }
  // Nothing waits for the confirmation of a mere commit notification, except the active's window.
  const bool is_notification = message.has_append() && message.append().payloads().empty();
  Result<> result = handle_body(message);
  is_session_open_ = result.has_value();
  is_reply_due_ = is_reply_due_ || !result || !is_notification || sequence_ > replied_sequence_ + 1;
  return result;
}

void LogReceiver::close_session() {
  is_session_open_ = false;
  is_reply_due_ = true;
}

Result<> LogReceiver::handle_body(Message& message) {
  if (message.has_append() && !state_.is_restoring) {
    return handle_append(*message.mutable_append());
  }
  if (message.has_snapshot_begin() && message.snapshot_begin().index() <= kMaxSnapshotIndex) {
    has_whole_log_ = false;
    store_.begin_snapshot(decode_entry_id(message.snapshot_begin()));
    return {};
  }
  if (message.has_snapshot_chunk() && state_.is_restoring) {
    return store_.restore_chunk(message.snapshot_chunk());
  }
  if (message.has_snapshot_end() && state_.is_restoring) {
    store_.finish_snapshot();
    return {};
  }
  return make_error("body {} is invalid at sequence {} of session {}", static_cast<int>(message.body_case()), sequence_,
                    session_);
}

Result<> LogReceiver::handle_append(Message::Append& append) {
  Log& log = state_.log;
  if (append.previous_index() < state_.applied_index || append.previous_index() > log.get_last_index()) {
    return make_error("previous_index is {}, expected {} to {}", append.previous_index(), state_.applied_index,
                      log.get_last_index());
  }
  const LogIndex last_index = append.previous_index() + append.payloads().size();
  if (append.commit_index() > last_index) {
    return make_error("commit_index is {}, expected at most {}", append.commit_index(), last_index);
  }
  log.truncate_after(append.previous_index());
  for (std::string& payload : *append.mutable_payloads()) {
    log.append_entry(decode_term(append.term()), std::move(payload), state_.clock.get_time());
  }
  state_.commit_index = std::max(state_.commit_index, append.commit_index());
  has_whole_log_ = append.ends_log();
  if (append.has_group_time_us()) store_.add_clock_sample(GroupTime(append.group_time_us()));
  if (append.is_quorum_synced() && has_whole_log_) store_.mark_intact(/*is_active=*/false);
  return {};
}

std::optional<Message> LogReceiver::take_reply() {
  const LogIndex stored_index = store_.write_entries(/*is_active=*/false);
  const EntryId synced_entry = store_.get_synced_entry();
  is_reply_due_ |= is_session_open_ && sequence_ != 0 && synced_entry != replied_synced_entry_;
  // A journal that was repaired has more than the last reply said.
  if (!std::exchange(is_reply_due_, false) && stored_index <= replied_index_) return std::nullopt;
  replied_index_ = stored_index;
  replied_sequence_ = sequence_;
  Message reply;
  reply.set_session(session_);
  reply.set_sequence(sequence_);
  if (!is_session_open_) {
    reply.mutable_probe_request();
  } else if (sequence_ != 0) {
    reply.mutable_confirmation()->set_last_index(stored_index);
    encode_entry_id(replied_synced_entry_ = synced_entry, *reply.mutable_confirmation()->mutable_synced_entry());
    reply.mutable_confirmation()->set_is_volatile(store_.is_volatile());
  } else {
    if (stored_index < state_.log.get_last_index()) reply.mutable_position()->set_stored_index(stored_index);
    reply.mutable_position()->set_applied_index(state_.applied_index);
    if (!state_.is_restoring) {
      for (const EntryId& term_end : state_.log.get_term_ends()) {
        encode_entry_id(term_end, *reply.mutable_position()->add_term_ends());
      }
    }
  }
  return reply;
}

}  // namespace pomona::replication
