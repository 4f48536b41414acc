#include "failover/active_role.hpp"

namespace pomona::failover {

ActiveRole::ActiveRole(GroupState& state, TimePoint previous_active_heard_at)
    : state_(state),
      followers_(state),
      started_at_(state.get_running_time()),
      previous_active_heard_at_(previous_active_heard_at) {}

void ActiveRole::handle_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat) {
  if (heartbeat.has_grant()) {
    followers_.handle_grant(peer, heartbeat.grant());
  }
  if (get_successor() == peer.get_member() && heartbeat.ready_switchover_id() == switchover_id_) {
    switchover_->is_successor_ready = true;
  }
}

Result<> ActiveRole::start_switchover(std::optional<RelayId> successor) {
  if (switchover_) {
    return make_error("a switchover to relay {} is in progress", to_underlying(switchover_->successor.relay));
  }
  if (state_.now < earliest_switchover_time_) {
    return make_error("a switchover has just been cancelled; retry in {:.0f} ms",
                      to_milliseconds(earliest_switchover_time_ - state_.now));
  }
  const Peer* peer = find_successor(successor);
  if (peer == nullptr) {
    return successor ? make_error("successor {} is not a reachable standby", to_underlying(*successor))
                     : make_error("the view lists no reachable standby");
  }
  if (peer->get_health() < state_.health && !state_.is_leaving) {
    return make_error("successor {} has health {}", to_underlying(peer->get_member().relay),
                      to_string(peer->get_health()));
  }
  switchover_ = Switchover{.successor = peer->get_member(),
                           .successor_mac = peer->get_media_mac(),
                           .started_at = state_.now,
                           .deadline = state_.now + state_.config.timers.switchover_timeout};
  ++switchover_id_;
  return {};
}

const Peer* ActiveRole::find_successor(std::optional<RelayId> relay) const {
  const Peer* successor = nullptr;
  for (const Member standby : state_.get_view().standbys) {
    const Peer* peer = state_.find_peer(standby);
    if (state_.is_reachable(standby) && !peer->is_leaving() && relay.value_or(standby.relay) == standby.relay &&
        (successor == nullptr || peer->get_health() > successor->get_health())) {
      successor = peer;
    }
  }
  return successor;
}

void ActiveRole::make_decisions() {
  followers_.update_unlisted_followers();
  // Each step may propose a view, and only one proposal can be pending.
  const std::optional<View>& proposal = state_.tracker.get_proposal();
  if (!proposal) {
    consider_handover();
  }
  if (!proposal) {
    followers_.propose_standbys();
  }
  if (switchover_ || (state_.is_leaving && start_switchover(std::nullopt))) {
    advance_switchover();
  }
}

void ActiveRole::advance_switchover() {
  const std::optional<View>& proposal = state_.tracker.get_proposal();
  const Member successor = switchover_->successor;
  if (proposal && proposal->active == successor) {
    return;
  }
  const bool is_successor_lost = !state_.get_view().has_standby(successor) || !state_.is_reachable(successor);
  // Until frames are passed on, waiting for a successor that has stalled costs nothing. A relay that is leaving selects
  // another one instead.
  const bool can_wait = !switchover_->is_draining && !state_.is_leaving;
  if ((is_successor_lost && !can_wait) || state_.now >= switchover_->deadline) {
    state_.add_notice(Notice::Severity::warning, "event=switchover_cancelled successor={} cause={}",
                      to_underlying(successor.relay), is_successor_lost ? "successor_lost" : "timeout");
    if (switchover_->is_draining) earliest_switchover_time_ = state_.now + state_.config.timers.switchover_retry_delay;
    switchover_.reset();
    return;
  }
  if (is_successor_lost) {
    switchover_->is_successor_ready = false;
    return;
  }
  if (proposal || !state_.tracker.verify_store(switchover_->started_at, state_.now)) {
    return;
  }
  if (!switchover_->is_draining) {
    switchover_->is_draining = switchover_->is_successor_ready;
    if (switchover_->is_draining) {
      switchover_->deadline = std::max(switchover_->deadline, state_.now + state_.config.timers.min_draining_timeout);
    }
  } else if (state_.progress.is_switchover_ready) {
    View view = state_.make_successor_view(successor, EpochCause::switchover);
    // This relay has applied only committed entries and appends no more, so it qualifies as a standby.
    if (!state_.is_leaving) {
      view.standbys.push_back(state_.config.self);
    }
    state_.tracker.propose_view(std::move(view));
  }
}

// Needs nothing from the control thread or the workers, which may be what has failed.
void ActiveRole::consider_handover() {
  const Timers& timers = state_.config.timers;
  const Peer* successor = find_successor(std::nullopt);
  if (successor == nullptr || successor->get_health() <= state_.health) {
    less_healthy_since_.reset();
    return;
  }
  less_healthy_since_ = less_healthy_since_.value_or(state_.get_running_time());
  if (state_.check_timeout(*less_healthy_since_, timers.handover_delay) &&
      (state_.health == Health::stalled || state_.get_view().cause != EpochCause::active_unhealthy ||
       state_.check_timeout(started_at_, timers.handover_interval)) &&
      // The proposal ends the lease, which must not happen while the store cannot answer it.
      state_.tracker.verify_store(state_.now - (state_.get_running_time() - *less_healthy_since_), state_.now)) {
    state_.tracker.propose_view(state_.make_successor_view(successor->get_member(), EpochCause::active_unhealthy));
  }
}

void ActiveRole::fill_heartbeat(const Peer& peer, GroupClock clock, proto::Heartbeat& heartbeat) const {
  const Timers& timers = state_.config.timers;
  proto::Heartbeat::ActiveState& request = *heartbeat.mutable_active_state();
  request.set_lease_duration_ns(
      (timers.lease_duration + std::min(peer.get_round_trip(), timers.max_round_trip)).count());
  request.set_has_lease(state_.now < get_lease_deadline());
  request.set_group_time_us(clock.to_group_time(state_.now).count());
  if (get_successor() == peer.get_member()) {
    request.set_switchover_id(switchover_id_);
  }
}

void ActiveRole::fill_assignment(Assignment& assignment) const {
  assignment.role = Role::active;
  assignment.followers = followers_.get_followers();
  assignment.starts_empty = starts_empty(state_.get_view().cause);
  assignment.previous_active_heard_at = previous_active_heard_at_;
  if (switchover_ && switchover_->is_draining) {
    assignment.switchover_phase = SwitchoverPhase::draining;
    assignment.successor = switchover_->successor.relay;
    assignment.successor_mac = switchover_->successor_mac;
  }
}

TimePoint ActiveRole::get_lease_deadline() const {
  // A successor does not wait for its grant to expire, so the lease ends before the proposal is sent.
  const std::optional<View>& proposal = state_.tracker.get_proposal();
  return proposal && proposal->active != state_.config.self ? TimePoint::min() : followers_.get_lease_deadline();
}

std::optional<Member> ActiveRole::get_successor() const {
  return switchover_ ? std::optional(switchover_->successor) : std::nullopt;
}

}  // namespace pomona::failover
