#include "replication/replica.hpp"

#include <algorithm>

namespace pomona::replication {
namespace {

constexpr std::uint32_t kProtocolVersion = 2;

using failover::FollowerStage;
using failover::SwitchoverPhase;

}  // namespace

Result<Message> decode_message(std::string_view bytes) {
  Message message;
  if (bytes.size() > kMaxMessageSize || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error("replication message of {} bytes is too large or not a protobuf message", bytes.size());
  }
  if (message.version() != kProtocolVersion) {
    return make_error("replication message has version {}, expected {}", message.version(), kProtocolVersion);
  }
  return message;
}

Replica::Replica(const Config& config, StateMachine& state_machine) : state_(config, state_machine) { start_role(); }

void Replica::handle_assignment(const failover::Assignment& assignment, TimePoint now) {
  state_.clock.advance_to(now);
  apply_committed_entries();
  const auto get_role = [](const failover::Assignment& value) {
    return std::tuple(value.epoch, value.active, value.role == failover::Role::active, value.log_source);
  };
  const bool is_new_role = get_role(assignment) != get_role(assignment_);
  if (is_new_role || assignment.switchover_phase != assignment_.switchover_phase) is_switchover_confirmed_ = false;
  assignment_ = assignment;
  if (is_new_role) start_role();
  if (is_active()) {
    update_senders();
    advance_commit();
  }
}

void Replica::start_role() {
  senders_.clear();
  receiver_.reset();
  epoch_start_index_ = 0;
  sync_tracker_ = {};
  state_.is_quorum_synced = false;
  const bool wants_active_role = assignment_.role == failover::Role::active;
  if (wants_active_role) store_.abandon_snapshot();
  if (is_loading()) return;
  const bool is_current = store_.enter_epoch(assignment_.epoch);
  progress_.journal = store_.get_report();
  progress_.group_clock = store_.get_group_clock();
  if (!is_current) return;
  if (get_source()) {
    receiver_.emplace(state_, store_);
  } else if (wants_active_role &&
             (assignment_.journal == failover::JournalId{} || assignment_.journal == progress_.journal.id)) {
    begin_active_epoch();
  }
}

std::optional<failover::VoterProcess> Replica::get_source() const {
  if (assignment_.log_source) return assignment_.log_source->process;
  if (assignment_.active && assignment_.active != state_.config.self) return *assignment_.active;
  return std::nullopt;
}

void Replica::begin_active_epoch() {
  check_invariant(!state_.is_restoring, "a new active has no incomplete snapshot");
  check_invariant(store_.get_report().epoch == assignment_.epoch, "an active has followed no higher epoch");
  // Followers that lack these entries get a snapshot, which they apply at once.
  state_.commit_index = std::max(state_.commit_index, state_.log.get_base_index());
  state_.apply_entries(state_.log.get_last_index());
  epoch_start_index_ = append_to_log({});
  update_senders();
  advance_commit();
}

TimePoint Replica::poll_journal(TimePoint now) {
  state_.clock.advance_to(now);
  if (!is_loading()) return store_.compact_journal(is_active());
  store_.load_records();
  if (!is_loading()) start_role();
  return now;
}

LogIndex Replica::poll_syncs(TimePoint now) {
  check_invariant(is_active(), "poll_syncs requires the active role");
  state_.clock.advance_to(now);
  SyncTracker::Copies copies{{failover::to_voter_id(state_.config.self.relay), store_.get_synced_entry(),
                              store_.is_volatile(), /*is_required=*/true}};
  for (const auto& [member, sender] : senders_)
    copies.push_back({member.id, sender.get_synced_entry(), sender.is_volatile(), sender.is_required()});
  sync_tracker_.count_syncs(assignment_.sync_voters, copies, state_);
  if (assignment_.feature_level >= FeatureLevel::release_0_3_1 && sync_tracker_.get_synced_voters()) {
    state_.is_quorum_synced = true;
    store_.mark_intact(/*is_active=*/true);
  }
  return sync_tracker_.get_synced_index();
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
  LogIndex confirmed_index = assignment_.awaits_journal ? 0 : retention_index;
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

void Replica::handle_connected(failover::VoterId peer) {
  for (auto& [member, sender] : senders_) {
    if (member.id == peer) sender.start_session();
  }
  if (!receiver_ || get_source()->id != peer) return;
  // A witness sends on the link that it has accepted, so its messages in flight are lost too.
  assignment_.log_source ? receiver_->close_session() : receiver_->repeat_reply();
}

Result<> Replica::handle_message(std::string_view message, TimePoint now) {
  return decode_message(message).and_then([&](Message&& decoded) { return handle_message(std::move(decoded), now); });
}

Result<> Replica::handle_message(Message message, TimePoint now) {
  state_.clock.advance_to(now);
  if (message.group() != to_underlying(state_.config.group)) {
    return make_error("replication message has group {}, expected {}", message.group(),
                      to_underlying(state_.config.group));
  }
  if (Epoch{message.epoch()} != assignment_.epoch ||
      Incarnation{message.destination_incarnation()} != state_.config.self.incarnation) {
    return {};
  }
  const Incarnation source{message.sender_incarnation()};
  const bool is_fetch = message.fetched_journal() != 0;
  if (receiver_ && get_source()->incarnation == source) {
    if (is_fetch == assignment_.log_source.has_value()) {
      senders_.clear();
      progress_.fetched_message_count += is_fetch ? 1 : 0;
      if (!message.has_append() || message.append().previous_index() < state_.commit_index) apply_committed_entries();
      return receiver_->handle_message(message);
    }
    // A source that asks for a probe has ignored the request, because it had not learned the epoch or loaded its log.
    is_fetch ? handle_fetch_request(message) : receiver_->repeat_reply();
  }
  for (auto& [member, sender] : senders_) {
    if (member.incarnation != source || is_fetch == is_active()) continue;
    return sender.handle_message(message).map([&] {
      if (is_active()) advance_commit();
    });
  }
  return {};
}

bool Replica::follow_sender(const Message& message, TimePoint now) {
  const Epoch epoch{message.epoch()};
  const failover::Member sender{.incarnation = Incarnation{message.sender_incarnation()}};
  if (epoch < assignment_.epoch || Incarnation{message.destination_incarnation()} != state_.config.self.incarnation) {
    return false;
  }
  if (epoch > assignment_.epoch || sender != assignment_.active) {
    handle_assignment({.epoch = epoch, .active = sender}, now);
  }
  return true;
}

void Replica::handle_fetch_request(const Message& message) {
  if (receiver_->has_session() || failover::JournalId{message.fetched_journal()} != progress_.journal.id) return;
  store_.abandon_snapshot();
  if (is_loading()) return start_role();
  senders_.try_emplace(*get_source(), state_, *get_source(), session_counter_);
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
  store_.set_group_clock(assignment_.clock);
  store_.write_entries(/*is_active=*/true);
  return state_.applied_index;
}

void Replica::confirm_switchover() {
  is_switchover_confirmed_ = assignment_.switchover_phase == SwitchoverPhase::receiving ||
                             assignment_.switchover_phase == SwitchoverPhase::draining;
}

std::vector<OutgoingMessage> Replica::take_messages(bool defers_commit_notice) {
  std::vector<OutgoingMessage> messages;
  for (auto& [member, sender] : senders_) {
    // After a restart, the source of a fetch must not confirm an entry of an earlier epoch that the winner would lack.
    if (!is_active() && !store_.is_epoch_stored()) break;
    for (Message& message : sender.take_messages(defers_commit_notice)) {
      if (!is_active()) message.set_fetched_journal(to_underlying(progress_.journal.id));
      if (const std::optional<GroupClock> clock = store_.get_group_clock(); clock && message.has_append()) {
        message.mutable_append()->set_group_time_us(clock->to_group_time(state_.clock.get_local_time()).count());
      }
      messages.push_back(encode_message(message, member));
    }
  }
  if (auto reply = receiver_ ? receiver_->take_reply() : std::nullopt) {
    reply->set_engine_coverage(engine_coverage_);
    if (assignment_.log_source) reply->set_fetched_journal(to_underlying(assignment_.log_source->journal));
    messages.push_back(encode_message(*reply, *get_source()));
  }
  return messages;
}

bool Replica::has_sendable_chunk() const {
  return std::ranges::any_of(senders_, [](const auto& entry) { return entry.second.has_sendable_chunk(); });
}

void Replica::apply_committed_entries() {
  if (!has_unapplied_entries() || is_loading()) return;
  state_.apply_entries(state_.commit_index);
  state_.log.discard_prefix(state_.commit_index, state_.config.retention_size);
}

OutgoingMessage Replica::encode_message(Message& message, failover::VoterProcess destination) const {
  message.set_version(kProtocolVersion);
  message.set_group(to_underlying(state_.config.group));
  message.set_sender_incarnation(to_underlying(state_.config.self.incarnation));
  message.set_destination_incarnation(to_underlying(destination.incarnation));
  message.set_epoch(to_underlying(assignment_.epoch));
  message.set_destination(to_underlying(destination.id));
  return {destination.id, message.SerializeAsString()};
}

failover::Progress Replica::get_progress(TimePoint now) {
  state_.clock.advance_to(now);
  progress_.journal.has_failed = get_journal() != nullptr && get_journal()->has_failed();
  progress_.journal.has_disk_error = store_.get_report().has_disk_error;
  progress_.journal.is_intact = progress_.journal.id != failover::JournalId{} && store_.get_report().is_intact;
  failover::Progress progress = progress_;
  progress.assignment_version = assignment_.version;
  progress.is_switchover_ready = is_switchover_confirmed_ && (!is_active() || get_commit_index() == get_last_index());
  if (assignment_.log_source && receiver_ && receiver_->has_whole_log()) {
    progress.has_fetched_log = true;
    progress.group_clock = store_.get_group_clock();
  }
  if (!is_active()) return progress;
  progress.has_begun_epoch = true;
  progress.is_established = is_established();
  progress.synced_voters = sync_tracker_.get_synced_voters();
  // Release 0.2.0 has no journal to return to, if it takes over during a snapshot that undoes an uncommitted entry.
  const bool needs_commit = assignment_.feature_level < FeatureLevel::release_0_3;
  for (const auto& [member, sender] : senders_) {
    // A standby that lacks a few engines is better than none.
    progress.followers.push_back(sender.get_progress(has_standby() ? Message::ALL : Message::MOST, needs_commit));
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
