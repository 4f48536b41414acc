#include "replication/log_sender.hpp"

#include <algorithm>
#include <utility>

namespace pomona::replication {
namespace {

// Makes messages without a payload count toward the window.
constexpr std::size_t kMessageOverhead = 64;
// Lag is rounded down to this, so that Progress does not change with every entry.
constexpr Duration kLagResolution = 5ms;
// A snapshot is sent at least this many times as fast as the log grows, however rarely this thread runs. So it ends
// before the log has lost the entries that follow it, unless it exceeds this multiple of catch_up_retention_size.
constexpr std::size_t kMinSnapshotSpeedRatio = 8;

}  // namespace

LogSender::LogSender(ReplicaState& state, failover::VoterProcess member, std::uint64_t& session_counter)
    : state_(state), member_(member), session_counter_(session_counter) {
  start_session();
}

void LogSender::set_required(bool is_required) {
  if (is_required && !is_required_) {
    barrier_index_ = state_.log.get_last_index();
    requirement_time_ = state_.clock.get_time();
  }
  is_required_ = is_required;
}

void LogSender::start_session() { session_ = Session{.id = ++session_counter_}; }

Result<> LogSender::handle_message(const Message& message) {
  engine_coverage_ = message.engine_coverage();
  const bool is_probing = session_.phase == Phase::probing;
  if (message.has_probe_request() && is_probing) {
    session_.is_probe_due = true;
  } else if (message.has_probe_request() && (message.session() == session_.id || message.session() == 0)) {
    start_session();
  } else if (message.session() != session_.id) {
    return {};
  } else if (message.has_position() && is_probing) {
    handle_position(message.position());
  } else if (message.has_confirmation()) {
    return handle_confirmation(message.sequence(), message.confirmation().last_index()).map([&] {
      synced_entry_ = decode_entry_id(message.confirmation().synced_entry());
      is_volatile_ = message.confirmation().is_volatile();
    });
  }
  return {};
}

void LogSender::handle_position(const Message::Position& position) {
  std::vector<EntryId> term_ends(position.term_ends().size());
  std::ranges::transform(position.term_ends(), term_ends.begin(), decode_entry_id);
  const std::optional<LogIndex> match = state_.log.find_match(term_ends);
  // A follower can truncate its log, but it cannot undo an entry that it has applied.
  const bool can_stream = match && *match >= position.applied_index();
  session_.phase = can_stream ? Phase::streaming : Phase::snapshot;
  session_.is_probe_due = false;
  match_index_ = can_stream ? *match : 0;
  if (position.has_stored_index()) match_index_ = std::min(match_index_, position.stored_index());
  session_.start_index = session_.sent_index = can_stream ? *match : state_.applied_index;
}

Result<> LogSender::handle_confirmation(std::uint64_t sequence, LogIndex last_index) {
  if (sequence > session_.get_sent_sequence() || last_index > session_.sent_index) {
    return make_error("confirmation names sequence {} and last_index {}, but only {} and {} were sent", sequence,
                      last_index, session_.get_sent_sequence(), session_.sent_index);
  }
  for (; session_.confirmed_sequence < sequence; ++session_.confirmed_sequence) {
    session_.in_flight_size -= session_.in_flight_sizes.front();
    session_.in_flight_sizes.pop_front();
  }
  match_index_ = std::max(match_index_, last_index);
  return {};
}

std::vector<Message> LogSender::take_messages(bool defers_commit_notice) {
  if (session_.phase != Phase::probing && session_.sent_index < state_.log.get_base_index()) {
    start_session();
  }
  std::vector<Message> messages;
  if (std::exchange(session_.is_probe_due, false)) {
    messages.emplace_back().mutable_probe();
    messages.back().set_session(session_.id);
  }
  while (has_unsent_data(defers_commit_notice) && has_window_space()) {
    Message& message = messages.emplace_back();
    const std::size_t size =
        kMessageOverhead +
        (session_.phase == Phase::snapshot ? fill_snapshot_message(message) : fill_append(*message.mutable_append()));
    session_.in_flight_sizes.push_back(size);
    session_.in_flight_size += size;
    message.set_session(session_.id);
    message.set_sequence(session_.get_sent_sequence());
    if (!message.has_snapshot_chunk()) continue;
    session_.snapshot_size += size;
    if (session_.snapshot_size >= kMinSnapshotSpeedRatio * state_.log.get_size_after(session_.start_index)) break;
  }
  return messages;
}

bool LogSender::has_unsent_data(bool defers_commit_notice) const {
  if (session_.phase != Phase::streaming) {
    return session_.phase == Phase::snapshot;
  }
  return session_.sent_index < state_.log.get_last_index() || !session_.sent_commit_index ||
         session_.has_sent_quorum_sync != state_.is_quorum_synced ||
         (!defers_commit_notice && session_.sent_commit_index < state_.commit_index);
}

std::size_t LogSender::fill_snapshot_message(Message& message) {
  if (!session_.snapshot) {
    session_.snapshot = state_.state_machine.create_snapshot();
    barrier_index_ = session_.start_index = session_.sent_index = state_.applied_index;
    encode_entry_id({state_.log.get_term_end(state_.applied_index).term, state_.applied_index},
                    *message.mutable_snapshot_begin());
  } else if (std::optional<std::string> chunk = session_.snapshot->read_chunk()) {
    check_invariant(chunk->size() <= kMaxPayloadSize, "a snapshot chunk has at most kMaxPayloadSize bytes");
    message.set_snapshot_chunk(std::move(*chunk));
  } else {
    message.mutable_snapshot_end();
    session_.snapshot.reset();
    session_.snapshot_end_sequence = session_.get_sent_sequence() + 1;
    session_.phase = Phase::streaming;
  }
  return message.snapshot_chunk().size();
}

std::size_t LogSender::fill_append(Message::Append& append) {
  const Log& log = state_.log;
  const std::size_t unsent_size = log.get_size_after(session_.sent_index);
  const EntryId term_end = log.get_term_end(std::min(session_.sent_index + 1, log.get_last_index()));
  append.set_previous_index(session_.sent_index);
  encode_term(term_end.term, *append.mutable_term());
  while (session_.sent_index < term_end.index &&
         (append.payloads().empty() ||
          unsent_size - log.get_size_after(session_.sent_index + 1) <= state_.config.message_size)) {
    append.add_payloads()->assign(log.get_entry(++session_.sent_index).payload);
  }
  session_.sent_commit_index = std::min(state_.commit_index, session_.sent_index);
  append.set_commit_index(*session_.sent_commit_index);
  append.set_is_quorum_synced(session_.has_sent_quorum_sync = state_.is_quorum_synced);
  append.set_ends_log(session_.sent_index == log.get_last_index());
  return unsent_size - log.get_size_after(session_.sent_index);
}

LogIndex LogSender::get_retention_index() const {
  return session_.phase == Phase::probing ? state_.log.get_last_index() : std::max(match_index_, session_.start_index);
}

failover::FollowerProgress LogSender::get_progress(Message::EngineCoverage min_coverage, bool needs_commit) const {
  const bool is_streaming =
      session_.phase == Phase::streaming && session_.confirmed_sequence >= session_.snapshot_end_sequence;
  return {.member = member_,
          .is_streaming = is_streaming,
          .is_confirmed = is_required_ && is_streaming && match_index_ >= barrier_index_ &&
                          (!needs_commit || state_.commit_index >= barrier_index_),
          .lag = compute_lag() / kLagResolution * kLagResolution,
          .reaches_engines = engine_coverage_ <= min_coverage};
}

Duration LogSender::compute_lag() const {
  const LogIndex oldest_index = std::max(match_index_, state_.log.get_base_index()) + 1;
  if (oldest_index > state_.log.get_last_index()) {
    return {};
  }
  const failover::RunningTime append_time = state_.log.get_entry(oldest_index).append_time;
  // A new active does not know yet which of its old entries a standby holds.
  return state_.clock.get_time() - (is_required_ ? std::max(append_time, requirement_time_) : append_time);
}

}  // namespace pomona::replication
