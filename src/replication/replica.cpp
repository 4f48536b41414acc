#include "replication/replica.hpp"

#include <algorithm>

namespace pomona::replication {
namespace {

constexpr std::uint32_t kProtocolVersion = 2;

using failover::FollowerStage;
using failover::SwitchoverPhase;

}  // namespace

Replica::Replica(const Config& config, StateMachine& state_machine) : state_(config, state_machine) {}

void Replica::handle_assignment(const failover::Assignment& assignment, TimePoint now) {
  state_.clock.advance_to(now);
  apply_committed_entries();
  const bool is_new_epoch = assignment.epoch != assignment_.epoch || assignment.active != assignment_.active ||
                            (assignment.role == failover::Role::active) != is_active();
  if (is_new_epoch || assignment.switchover_phase != assignment_.switchover_phase) {
    is_switchover_confirmed_ = false;
  }
  assignment_ = assignment;
  if (is_new_epoch) {
    senders_.clear();
    receiver_.reset();
    if (is_active()) {
      begin_active_epoch();
    } else if (assignment_.active) {
      receiver_.emplace(state_);
    }
  }
  if (is_active()) {
    update_senders();
    advance_commit();
  }
}

void Replica::begin_active_epoch() {
  if (assignment_.needs_merge) {
    // No other log has this base, so every follower gets a snapshot.
    state_.restart_log({{assignment_.epoch, state_.config.self.incarnation}, 1});
  }
  check_invariant(!state_.is_restoring, "a new active has no incomplete snapshot");
  // A relay is listed only after its snapshot has been committed, even if it has not been told so.
  state_.commit_index = std::max(state_.commit_index, state_.log.get_base_index());
  state_.apply_entries(state_.log.get_last_index());
  epoch_start_index_ = append_to_log({});
}

void Replica::update_senders() {
  std::erase_if(senders_, [&](const auto& entry) {
    return std::ranges::count(assignment_.followers, entry.first, &failover::Follower::member) == 0;
  });
  for (const auto& [member, stage] : assignment_.followers) {
    LogSender& sender = senders_.try_emplace(member, state_, member, session_counter_).first->second;
    sender.set_required(stage != FollowerStage::catching_up);
  }
}

void Replica::advance_commit() {
  LogIndex retention_index = state_.log.get_last_index();
  LogIndex confirmed_index = retention_index;
  for (const auto& [member, sender] : senders_) {
    if (sender.is_required()) {
      confirmed_index = std::min(confirmed_index, sender.get_match_index());
    }
    retention_index = std::min(retention_index, sender.get_retention_index());
  }
  state_.commit_index = std::max(state_.commit_index, confirmed_index);
  state_.log.discard_prefix(std::min(state_.commit_index, retention_index), state_.config.retention_size);
  state_.log.discard_prefix(state_.commit_index, state_.config.catch_up_retention_size);
}

void Replica::handle_connected(RelayId peer) {
  for (auto& [member, sender] : senders_) {
    if (member.relay == peer) {
      sender.start_session();
    }
  }
  if (receiver_ && assignment_.active->relay == peer) {
    receiver_->repeat_reply();
  }
}

Result<> Replica::handle_message(std::string_view message, TimePoint now) {
  state_.clock.advance_to(now);
  Message decoded;
  if (message.size() > kMaxMessageSize || !decoded.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_error("replication message of {} bytes is too large or not a protobuf message", message.size());
  }
  if (decoded.version() != kProtocolVersion || decoded.group() != to_underlying(state_.config.group)) {
    return make_error("replication message has version {} and group {}, expected {} and {}", decoded.version(),
                      decoded.group(), kProtocolVersion, to_underlying(state_.config.group));
  }
  if (Epoch{decoded.epoch()} != assignment_.epoch ||
      Incarnation{decoded.destination_incarnation()} != state_.config.self.incarnation) {
    return {};
  }
  const Incarnation source{decoded.sender_incarnation()};
  if (receiver_ && assignment_.active->incarnation == source) {
    if (!decoded.has_append() || decoded.append().previous_index() < state_.commit_index) apply_committed_entries();
    return receiver_->handle_message(decoded);
  }
  for (auto& [member, sender] : senders_) {
    if (member.incarnation == source) {
      return sender.handle_message(decoded).map([&] { advance_commit(); });
    }
  }
  return {};
}

void Replica::set_engine_coverage(Message::EngineCoverage coverage) {
  if (std::exchange(engine_coverage_, coverage) != coverage && receiver_) receiver_->repeat_reply();
}

bool Replica::can_append() const { return is_active() && !is_switchover_confirmed_; }

LogIndex Replica::append_entry(std::string payload, TimePoint now) {
  check_invariant(can_append(), "append_entry requires can_append");
  check_invariant(!payload.empty() && payload.size() <= kMaxPayloadSize, "payload has 1 to kMaxPayloadSize bytes");
  state_.clock.advance_to(now);
  const LogIndex index = append_to_log(std::move(payload));
  advance_commit();
  return index;
}

LogIndex Replica::append_to_log(std::string payload) {
  state_.log.append_entry({assignment_.epoch, state_.config.self.incarnation}, std::move(payload),
                          state_.clock.get_time());
  state_.applied_index = state_.log.get_last_index();
  return state_.applied_index;
}

void Replica::confirm_switchover() {
  is_switchover_confirmed_ = assignment_.switchover_phase == SwitchoverPhase::receiving ||
                             assignment_.switchover_phase == SwitchoverPhase::draining;
}

std::vector<OutgoingMessage> Replica::take_messages(bool defers_commit_notice) {
  std::vector<OutgoingMessage> messages;
  for (auto& [member, sender] : senders_) {
    for (Message& message : sender.take_messages(defers_commit_notice)) {
      messages.push_back(encode_message(message, member));
    }
  }
  if (auto reply = receiver_ ? receiver_->take_reply() : std::nullopt) {
    reply->set_engine_coverage(engine_coverage_);
    messages.push_back(encode_message(*reply, *assignment_.active));
  }
  return messages;
}

bool Replica::has_sendable_chunk() const {
  return std::ranges::any_of(senders_, [](const auto& entry) { return entry.second.has_sendable_chunk(); });
}

void Replica::apply_committed_entries() {
  if (!has_unapplied_entries()) return;
  state_.apply_entries(state_.commit_index);
  state_.log.discard_prefix(state_.commit_index, state_.config.retention_size);
}

void Replica::apply_all_entries() { state_.apply_entries(state_.log.get_last_index()); }

OutgoingMessage Replica::encode_message(Message& message, failover::Member destination) const {
  message.set_version(kProtocolVersion);
  message.set_group(to_underlying(state_.config.group));
  message.set_sender_incarnation(to_underlying(state_.config.self.incarnation));
  message.set_destination_incarnation(to_underlying(destination.incarnation));
  message.set_epoch(to_underlying(assignment_.epoch));
  return {destination.relay, message.SerializeAsString()};
}

failover::Progress Replica::get_progress(TimePoint now) {
  state_.clock.advance_to(now);
  failover::Progress progress{
      .assignment_version = assignment_.version,
      .is_switchover_ready = is_switchover_confirmed_ && (!is_active() || get_commit_index() == get_last_index())};
  for (const auto& [member, sender] : senders_) {
    // A standby that lacks a few engines is better than none.
    progress.followers.push_back(sender.get_progress(has_standby() ? Message::ALL : Message::MOST));
  }
  return progress;
}

LogIndex Replica::get_last_index() const { return state_.log.get_last_index(); }

LogIndex Replica::get_commit_index() const { return state_.commit_index; }

bool Replica::is_established() const { return is_active() && state_.commit_index >= epoch_start_index_; }

bool Replica::has_standby() const {
  return std::ranges::count(assignment_.followers, FollowerStage::listed, &failover::Follower::stage) != 0;
}

bool Replica::is_backlogged() const {
  return is_active() && state_.log.get_size_after(state_.commit_index) > state_.config.backlog_size;
}

}  // namespace pomona::replication
