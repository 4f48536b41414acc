#include "failover/coordinator.hpp"

#include <utility>

#include "failover/recovery.hpp"

namespace pomona::failover {
namespace {

// Two histories of a store that lost data can use one epoch number, so the active is compared too.
bool is_same_epoch(const View& left, const View& right) {
  return left.epoch == right.epoch && left.active == right.active;
}

}  // namespace

Coordinator::Coordinator(Config config, TimePoint now)
    : state_(std::move(config), now), codec_(state_.config.cluster_secret) {
  check_invariant(validate_config(state_.config).has_value(), "config passes validate_config");
}

Result<> Coordinator::handle_datagram(Bytes datagram, TimePoint now) {
  state_.advance_time(now);
  Result<> result = codec_.decode_heartbeat(datagram).and_then(
      [&](const proto::Heartbeat& heartbeat) { return handle_heartbeat(heartbeat); });
  if (!result) {
    ++counters_.invalid_heartbeat_count;
  }
  return result;
}

Result<> Coordinator::handle_heartbeat(const proto::Heartbeat& heartbeat) {
  const Config& config = state_.config;
  const auto entry = state_.peers.find(static_cast<RelayId>(heartbeat.sender_relay()));
  if (heartbeat.group() != to_underlying(config.group) || entry == state_.peers.end() ||
      heartbeat.destination_relay() != to_underlying(config.self.relay)) {
    return make_error("heartbeat from relay {} to relay {} of group {} is not from a peer of relay {} of group {}",
                      heartbeat.sender_relay(), heartbeat.destination_relay(), heartbeat.group(),
                      to_underlying(config.self.relay), to_underlying(config.group));
  }
  Peer& peer = entry->second;
  if (!accept_message(peer, heartbeat) || heartbeat.has_keepalive_timestamp() || heartbeat.view().empty()) {
    return {};
  }
  if (auto learned = state_.tracker.learn_view(heartbeat.view(), state_.now); !learned) {
    return learned;
  }
  apply_view();
  if (heartbeat.view() == state_.tracker.get_text() || is_same_epoch(*decode_view(heartbeat.view()), *applied_view_)) {
    dispatch_heartbeat(peer, heartbeat);
  }
  return {};
}

bool Coordinator::accept_message(Peer& peer, const proto::Heartbeat& message) {
  const RunningTime now = state_.get_running_time();
  const Duration silence = now - peer.get_message_time();
  if (!(message.has_keepalive_timestamp() ? peer.accept_keepalive(message, now)
                                          : peer.accept_heartbeat(message, state_.config.self.incarnation, now))) {
    return false;
  }
  // The first message from a replaced active shows how long a timeout would have avoided the takeover.
  const bool is_replaced_active = replaced_active_ == peer.get_member();
  if (is_replaced_active) {
    replaced_active_.reset();
  }
  if (is_replaced_active || (state_.is_in_view() && state_.get_view().active == peer.get_member())) {
    state_.silence_history.record_silence(silence, now);
  }
  if (follower_role_ && message.has_keepalive_timestamp() && state_.get_view().active == peer.get_member()) {
    follower_role_->handle_active_timestamp(from_timestamp(message.keepalive_timestamp()));
  }
  return true;
}

void Coordinator::dispatch_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat) {
  if (active_role_) {
    active_role_->handle_heartbeat(peer, heartbeat);
  } else if (follower_role_ && heartbeat.has_active_state() && peer.get_member() == state_.get_view().active) {
    follower_role_->handle_heartbeat(peer, heartbeat);
    // A heartbeat that waited in the socket during a pause would set the clock back.
    const Timers& timers = state_.config.timers;
    if (state_.now <= peer.get_newest_echo() + timers.lease_duration + timers.max_round_trip) {
      clock_tracker_.add_sample(GroupTime(heartbeat.active_state().group_time_us()), state_.now);
    }
  } else if (follower_role_ && heartbeat.has_active_timestamp()) {
    follower_role_->handle_active_timestamp(from_timestamp(heartbeat.active_timestamp()));
  }
}

void Coordinator::handle_store_result(const StoreResult& result, TimePoint now) {
  state_.advance_time(now);
  ViewTracker& tracker = state_.tracker;
  const bool was_decodable = tracker.get_store_error().empty();
  tracker.handle_result(result, state_.now);
  if (was_decodable && !tracker.get_store_error().empty()) {
    state_.add_notice(Notice::Severity::error, "event=invalid_stored_view error={:?}", tracker.get_store_error());
  }
  if (counters_.store_regression_count != tracker.get_regression_count()) {
    state_.add_notice(Notice::Severity::error, "event=view_store_regression stored_view={:?}",
                      result.value.value_or(""));
  }
  counters_.store_regression_count = tracker.get_regression_count();
  counters_.store_failure_count = tracker.get_failure_count();
  apply_view();
}

void Coordinator::handle_progress(Progress progress) {
  if (progress.assignment_version == assignment_.version) {
    state_.progress = std::move(progress);
  }
}

void Coordinator::handle_epoch_hint(Epoch epoch, TimePoint now) {
  state_.advance_time(now);
  if (epoch <= state_.hinted_epoch) {
    return;
  }
  state_.hinted_epoch = epoch;
  state_.hinted_at = state_.now;
  // A lease proves that no standby has taken over.
  state_.is_hint_unrelated = state_.now < get_lease_deadline();
  if (active_role_ && state_.is_superseded()) {
    state_.add_notice(Notice::Severity::warning, "event=higher_epoch_seen epoch={}", to_underlying(epoch));
    end_active_role();
  }
}

void Coordinator::set_health(Health health) { state_.health = health; }

Result<> Coordinator::set_peers(std::vector<RelayId> peers) {
  Config config = state_.config;
  config.peers = std::move(peers);
  return validate_config(config).map([&] {
    state_.config.peers = config.peers;
    state_.update_peers();
  });
}

Result<> Coordinator::start_switchover(std::optional<RelayId> successor, TimePoint now) {
  state_.advance_time(now);
  if (!active_role_) {
    return make_error("relay {} is not active", to_underlying(state_.config.self.relay));
  }
  return active_role_->start_switchover(successor);
}

Result<> Coordinator::recover_group(TimePoint now) {
  state_.advance_time(now);
  return force_empty_start(state_);
}

void Coordinator::leave_group() { state_.is_leaving = true; }

bool Coordinator::can_exit() const {
  const bool has_remaining_peer = std::ranges::any_of(state_.peers, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_known() && !peer.is_leaving() &&
           state_.get_running_time() - peer.get_answer_time() < state_.config.timers.follower_timeout;
  });
  return state_.is_leaving && (!has_remaining_peer || (!state_.is_in_view() && !pass_on_));
}

void Coordinator::apply_view() {
  if (applied_view_ == state_.tracker.get_view()) {
    return;
  }
  const View& view = state_.get_view();
  if (!applied_view_ || !is_same_epoch(*applied_view_, view)) {
    begin_epoch();
  }
  applied_view_ = view;
  if (active_role_) {
    counters_.eviction_count += active_role_->handle_view_change();
  } else if (follower_role_) {
    follower_role_->handle_view_change();
  }
  for (auto& [relay, peer] : state_.peers) {
    peer.request_heartbeat();
  }
  std::vector<int> standbys(view.standbys.size());
  std::ranges::transform(view.standbys, standbys.begin(), [](Member standby) { return to_underlying(standby.relay); });
  state_.add_notice(Notice::Severity::info, "event=view epoch={} sequence={} cause={} active={} standbys={}",
                    to_underlying(view.epoch), view.sequence, to_string(view.cause), to_underlying(view.active.relay),
                    fmt::join(standbys, ","));
}

void Coordinator::begin_epoch() {
  const View& view = state_.get_view();
  const TimePoint heard_at = (follower_role_ ? follower_role_->get_heard_time() : std::nullopt).value_or(state_.now);
  replaced_active_ = applied_view_ ? std::optional(applied_view_->active) : std::nullopt;
  // The other relays learn the length of this silence from this relay's next message.
  if (const RunningClock::Stall stall = state_.running_clock.get_last_stall();
      replaced_active_ == state_.config.self &&
      state_.get_running_time() < stall.end_time + state_.config.timers.max_takeover_timeout) {
    state_.silence_history.record_silence(stall.duration, state_.get_running_time());
  }
  follower_role_.reset();
  end_active_role();
  redirect_stale_neighbors();
  if (starts_empty(view.cause) && view.cause != EpochCause::bootstrap && applied_view_) {
    state_.add_notice(Notice::Severity::error, "event=all_calls_lost epoch={} cause={}", to_underlying(view.epoch),
                      to_string(view.cause));
  }
  if (view.active != state_.config.self) {
    follower_role_.emplace(state_);
    // Only a listed standby knows that the group has not started empty in between.
    if (!state_.is_in_view()) {
      clock_tracker_.invalidate_clock();
    }
    return;
  }
  if (starts_empty(view.cause)) {
    clock_tracker_.set_clock({state_.now});
  }
  if (!state_.is_superseded()) {
    active_role_.emplace(state_, heard_at);
  }
}

void Coordinator::redirect_stale_neighbors() {
  const View& view = state_.get_view();
  const Peer* previous_active = replaced_active_ ? state_.find_peer(*replaced_active_) : nullptr;
  previous_active_mac_.reset();
  if (previous_active != nullptr && view.cause != EpochCause::switchover) {
    previous_active_mac_ = previous_active->get_media_mac();
  }
  if (pass_on_ && pass_on_->successor != view.active) {
    pass_on_.reset();
  }
  const Peer* active = state_.find_peer(view.active);
  if (replaced_active_ == state_.config.self && active != nullptr && view.cause == EpochCause::active_silent) {
    pass_on_ = PassOn{view.active, active->get_media_mac(), state_.now};
  }
}

void Coordinator::end_active_role() {
  if (active_role_ && active_role_->get_successor() && assignment_.switchover_phase == SwitchoverPhase::draining) {
    pass_on_ = PassOn{*active_role_->get_successor(), assignment_.successor_mac,
                      state_.now + state_.config.timers.pass_on_duration};
  }
  active_role_.reset();
}

// Runs on the view's active after it has seen a higher epoch. Normally a read then returns the newer view.
void Coordinator::consider_epoch_repair() {
  // A standby that had taken over would have named its view.
  const View& view = state_.get_view();
  state_.is_hint_unrelated |= std::ranges::all_of(view.standbys, [&](Member standby) {
    const Peer* peer = state_.find_peer(standby);
    return peer != nullptr && peer->get_newest_echo() > state_.hinted_at;
  });
  if (state_.tracker.get_proposal() || !state_.tracker.verify_store(state_.hinted_at, state_.now) ||
      !state_.verify_epoch_lost()) {
    return;
  }
  // If the control thread was never told to start empty, the next epoch has to tell it.
  const bool is_reset_outstanding = starts_empty(view.cause) && last_active_epoch_ != view.epoch;
  state_.tracker.propose_view(
      state_.make_successor_view(state_.config.self, is_reset_outstanding ? view.cause : EpochCause::epoch_repair));
}

void Coordinator::make_decisions() {
  if (active_role_) {
    active_role_->make_decisions();
  } else if (follower_role_) {
    follower_role_->consider_takeover();
  } else if (applied_view_) {
    consider_epoch_repair();
  }
  consider_unrelated_view(state_);
  consider_empty_start(state_);
  if (pass_on_ &&
      ((state_.is_leaving && state_.now >= pass_on_->deadline) || (follower_role_ && follower_role_->is_successor()))) {
    pass_on_.reset();
  }
  const bool was_waiting = std::exchange(is_waiting_for_table_, is_waiting_for_table(state_));
  if (is_waiting_for_table_ && !was_waiting) {
    state_.add_notice(Notice::Severity::error, "event=waiting_for_table view={:?}", *state_.tracker.get_text());
  }
}

Effects Coordinator::poll_effects(TimePoint now) {
  const Duration heartbeat_interval = state_.config.timers.heartbeat_interval;
  state_.advance_time(now);
  state_.next_deadline = state_.now + heartbeat_interval;
  make_decisions();

  Effects effects{.lease_deadline = get_lease_deadline(), .assignment = update_assignment()};
  if (auto request =
          should_read_store(state_) ? state_.tracker.take_request(get_view_confidence(), state_.now) : std::nullopt) {
    effects.store_requests.push_back(std::move(*request));
  }
  for (auto& [relay, peer] : state_.peers) {
    if (state_.now >= peer.get_heartbeat_deadline(heartbeat_interval)) {
      effects.datagrams.push_back({relay, codec_.encode_heartbeat(make_heartbeat(peer))});
    }
    state_.next_deadline = std::min(state_.next_deadline, peer.get_heartbeat_deadline(heartbeat_interval));
  }
  effects.notices = std::exchange(state_.notices, {});
  effects.next_deadline = state_.next_deadline;
  return effects;
}

Assignment Coordinator::make_assignment() const {
  Assignment assignment{.version = assignment_.version, .clock = clock_tracker_.get_clock()};
  if (applied_view_) {
    assignment.epoch = applied_view_->epoch;
    assignment.cause = applied_view_->cause;
  }
  if (active_role_ || follower_role_) {
    assignment.active = applied_view_->active;
  }
  if (active_role_) {
    active_role_->fill_assignment(assignment);
    assignment.previous_active_mac = previous_active_mac_;
  } else if (follower_role_ && state_.is_in_view()) {
    assignment.role = Role::standby;
    assignment.switchover_phase = follower_role_->is_successor() ? SwitchoverPhase::receiving : SwitchoverPhase::none;
  }
  if (pass_on_) {
    assignment.switchover_phase = SwitchoverPhase::passing_on;
    assignment.successor = pass_on_->successor.relay;
    assignment.successor_mac = pass_on_->successor_mac;
  }
  return assignment;
}

std::optional<Assignment> Coordinator::update_assignment() {
  Assignment assignment = make_assignment();
  if (assignment == assignment_) {
    return std::nullopt;
  }
  ++assignment.version;
  assignment_ = assignment;
  state_.progress = {};
  if (assignment.role == Role::active) {
    last_active_epoch_ = assignment.epoch;
  }
  return assignment;
}

proto::Heartbeat Coordinator::make_heartbeat(Peer& peer) const {
  const Config& config = state_.config;
  proto::Heartbeat heartbeat = make_heartbeat_header(config);
  heartbeat.set_view(state_.tracker.get_text().value_or(""));
  heartbeat.set_health(static_cast<proto::Heartbeat::Health>(state_.health));
  heartbeat.set_is_leaving(state_.is_leaving);
  peer.address_heartbeat(heartbeat, state_.now);
  if (active_role_) {
    active_role_->fill_heartbeat(peer, clock_tracker_.get_clock(), heartbeat);
  } else if (follower_role_) {
    follower_role_->fill_heartbeat(peer, heartbeat);
  }
  return heartbeat;
}

ViewConfidence Coordinator::get_view_confidence() const {
  if (state_.is_superseded() && !state_.is_hint_unrelated) {
    return ViewConfidence::stale;
  }
  return state_.now < get_lease_deadline() ? ViewConfidence::current : ViewConfidence::unknown;
}

TimePoint Coordinator::get_lease_deadline() const {
  return active_role_ ? active_role_->get_lease_deadline() : TimePoint::min();
}

Status Coordinator::get_status() const {
  Status status{.role = assignment_.role,
                .view = applied_view_,
                .health = state_.health,
                .has_lease = state_.now < get_lease_deadline(),
                .is_store_reachable = state_.tracker.is_store_reachable(state_.now),
                .store_error = state_.tracker.find_unrelated_view() != nullptr
                                   ? "the stored view has another origin than this group"
                                   : state_.tracker.get_store_error(),
                .is_waiting_for_table = is_waiting_for_table_,
                .is_switchover_in_progress = active_role_ && active_role_->get_successor(),
                .counters = counters_};
  for (const auto& [relay, peer] : state_.peers) {
    status.peers.push_back({.member = peer.get_member(),
                            .is_reachable = state_.is_reachable(peer.get_member()),
                            .health = peer.get_health(),
                            .round_trip = peer.get_round_trip()});
  }
  return status;
}

}  // namespace pomona::failover
