#include "failover/follower_role.hpp"

#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {

FollowerRole::FollowerRole(GroupState& state)
    : state_(state),
      heard_at_(state.get_running_time()),
      grant_expiry_(heard_at_ + state.config.timers.lease_duration) {}

void FollowerRole::handle_heartbeat(Peer& active, const proto::Heartbeat& heartbeat) {
  const proto::Heartbeat::ActiveState& request = heartbeat.active_state();
  heard_at_ = state_.get_running_time();
  heartbeat_timestamp_ = from_timestamp(heartbeat.timestamp());
  active_timestamp_ = heartbeat_timestamp_;
  heard_at_local_ = state_.now;
  switchover_id_ = request.switchover_id();
  state_.is_hint_unrelated |= request.has_lease() && active.get_newest_echo() > state_.hinted_at;
  lease_missing_since_ = request.has_lease() ? std::nullopt : std::optional(lease_missing_since_.value_or(heard_at_));
  // A pending takeover may still commit, so granting never resumes on a timeout.
  if (is_withholding_grants_ || state_.tracker.get_proposal()) {
    return;
  }
  grant_.emplace();
  grant_->set_timestamp(heartbeat.timestamp());
  grant_->set_duration_ns(request.lease_duration_ns());
  grant_expiry_ = std::max(grant_expiry_, heard_at_ + std::chrono::nanoseconds(request.lease_duration_ns()));
  active.request_heartbeat();
}

void FollowerRole::handle_active_timestamp(TimePoint timestamp) {
  if (heard_at_local_) {
    active_timestamp_ = std::max(active_timestamp_, timestamp);
  }
}

void FollowerRole::consider_takeover() {
  const Timers& timers = state_.config.timers;
  const bool is_silent = state_.check_timeout(heard_at_, timers.suspicion_timeout);
  const bool is_lease_missing =
      lease_missing_since_ && state_.check_timeout(*lease_missing_since_, timers.missing_lease_timeout);
  is_withholding_grants_ = false;
  if (!(is_silent || is_lease_missing) || !state_.is_in_view()) {
    suspected_at_.reset();
    return;
  }
  // The read runs while the grant expires. Without it, a short stall during an outage of the store would leave a
  // proposal pending, and so the active without a lease, until the store returns.
  suspected_at_ = suspected_at_.value_or(state_.now);
  if (state_.tracker.get_proposal() || !state_.tracker.verify_store(*suspected_at_, state_.now) ||
      (state_.is_superseded() && !state_.verify_epoch_lost())) {
    return;
  }
  is_withholding_grants_ = is_lease_missing;
  if (state_.check_timeout(grant_expiry_, get_takeover_delay()) && (is_lease_missing || detect_failure())) {
    state_.tracker.propose_view(state_.make_successor_view(
        state_.config.self, is_silent ? EpochCause::active_silent : EpochCause::active_without_lease));
  }
}

bool FollowerRole::detect_failure() {
  const Timers& timers = state_.config.timers;
  const RunningTime now = state_.get_running_time();
  // Unsigned, because the difference of two arbitrary timestamps may overflow.
  const std::uint64_t lead_ns =
      static_cast<std::uint64_t>(to_timestamp(active_timestamp_)) - to_timestamp(heartbeat_timestamp_);
  const RunningTime running_at = heard_at_ + Duration(std::min<std::uint64_t>(lead_ns, (now - heard_at_).count()));
  // A stall of this thread may have stopped the active too, which then needs time to resume.
  const RunningTime observed_since = std::max(running_at, state_.running_clock.get_last_stall().end_time);
  return state_.check_timeout(heard_at_, timers.partial_silence_timeout) ||
         state_.check_timeout(running_at, timers.max_takeover_timeout) ||
         state_.check_timeout(observed_since, state_.silence_history.get_timeout(timers, now));
}

Duration FollowerRole::get_takeover_delay() const {
  const bool has_healthier_member = std::ranges::any_of(state_.get_view().get_members(), [&](Member member) {
    const Peer* peer = state_.find_peer(member);
    return peer != nullptr && peer->get_health() > state_.health;
  });
  return has_healthier_member || state_.is_leaving ? state_.config.timers.unhealthy_delay : Duration::zero();
}

void FollowerRole::fill_heartbeat(const Peer& peer, proto::Heartbeat& heartbeat) const {
  if (peer.get_member() != state_.get_view().active) {
    if (heard_at_local_) {
      heartbeat.set_active_timestamp(to_timestamp(active_timestamp_));
    }
    return;
  }
  if (grant_) {
    *heartbeat.mutable_grant() = *grant_;
  }
  if (state_.progress.is_switchover_ready) {
    heartbeat.set_ready_switchover_id(switchover_id_);
  }
}

}  // namespace pomona::failover
