#include "failover/active_role.hpp"

#include "failover/quorum.hpp"
#include "failover/voter_change.hpp"

namespace pomona::failover {
namespace {

// After a switchover is cancelled while forwarding frames, the next waits this long. It exceeds the time for which the
// successor keeps those frames, which the active has overtaken since.
constexpr Duration kSwitchoverRetryDelay = 600ms;
// A standby probes less often, so it needs longer to detect a loss that affects all relays.
constexpr Duration kLossyMediaDelay = 500ms;
// Overload also loses probes, and follows the active role.
constexpr Duration kMinLossySwitchoverInterval = 10s;
// A new process's loss estimate starts at 0, and needs this long to approach the true loss.
constexpr Duration kLossWarmupDuration = 3s;

auto get_successor_rank(const VoterLink& standby) {
  return std::pair(standby.get_relay_state().health, standby.get_relay_state().reachable_engine_count);
}

}  // namespace

ActiveRole::ActiveRole(GroupState& state, TimePoint previous_heartbeat_time)
    : state_(state),
      followers_(state),
      start_time_(state.get_running_time()),
      previous_heartbeat_time_(previous_heartbeat_time) {}

Result<> ActiveRole::start_switchover(std::optional<RelayId> successor) {
  if (switchover_) {
    return make_error("a switchover to relay {} is in progress", to_underlying(switchover_->successor.relay));
  }
  if (state_.now < earliest_switchover_time_) {
    return make_error("a switchover has just been cancelled; retry in {:.0f} ms",
                      to_milliseconds(earliest_switchover_time_ - state_.now));
  }
  const VoterLink* link = find_successor(successor);
  if (link == nullptr) {
    return successor ? make_error("successor {} is not a reachable standby", to_underlying(*successor))
                     : make_error("the view lists no reachable standby");
  }
  const RelayState& relay = link->get_relay_state();
  if (relay.health < state_.health && !state_.is_leaving) {
    return make_error("successor {} has health {}", to_underlying(link->get_member().relay), to_string(relay.health));
  }
  if (!has_writable_quorum(state_, state_.view->voters)) {
    return make_error("too few voters are reachable and can write their vote files");
  }
  TimePoint start_time = state_.now;
  if (state_.view->cause == EpochCause::switchover) {
    start_time +=
        std::max(start_time_ + state_.config.min_switchover_interval - state_.get_running_time(), Duration::zero());
  }
  switchover_ = Switchover{link->get_member(), relay.media_mac, start_time, start_time + kSwitchoverTimeout};
  ++switchover_id_;
  state_.request_heartbeats();
  return {};
}

std::uint64_t ActiveRole::get_switchover_id(Member relay) const {
  return get_successor() == relay && (state_.now >= switchover_->start_time || state_.is_leaving) ? switchover_id_ : 0;
}

const VoterLink* ActiveRole::find_successor(std::optional<RelayId> relay) const {
  const VoterLink* successor = nullptr;
  for (const Member standby : state_.view->standbys) {
    const VoterLink* link = state_.find_link(standby);
    if (state_.is_reachable(link) && !link->get_relay_state().is_leaving &&
        relay.value_or(standby.relay) == standby.relay &&
        (successor == nullptr || get_successor_rank(*link) > get_successor_rank(*successor))) {
      successor = link;
    }
  }
  return successor;
}

void ActiveRole::make_decisions(bool has_lease) {
  if (state_.media_loss_permille == 0) lossless_time_ = state_.now;
  if (!log_recovery_.poll()) {
    if (const auto replacement = log_recovery_.find_replacement(); replacement && has_lease && !state_.proposal) {
      state_.add_notice(Notice::Severity::warning, "event=handover cause=log_unavailable");
      state_.proposal = state_.make_successor_view(*state_.view, *replacement, EpochCause::recovery);
    }
    return;
  }
  followers_.update_followers();
  // Each step may propose a view, and only one proposal can be pending.
  if (has_lease && !state_.proposal && has_writable_quorum(state_, state_.view->voters)) consider_handover();
  if (has_lease && !state_.proposal) consider_engine_switchover();
  if (has_lease && !state_.proposal) followers_.propose_followers();
  if (has_lease && !state_.proposal) propose_voters();
  const bool needs_successor = state_.is_leaving || state_.voter.get_journal().has_failed;
  if (switchover_ || (needs_successor && start_switchover(std::nullopt))) advance_switchover(has_lease);
}

void ActiveRole::propose_voters() {
  std::optional<VoterSets> voters = plan_voter_change(state_);
  if (!voters) return;
  state_.proposal = state_.view;
  ++state_.proposal->sequence;
  state_.proposal->voters = std::move(*voters);
}

void ActiveRole::advance_switchover(bool has_lease) {
  const Member successor = switchover_->successor;
  if (state_.proposal && state_.proposal->active == successor) return;
  const VoterLink* link = state_.find_link(successor);
  const bool is_successor_lost = !state_.view->has_standby(successor);
  // Until frames are forwarded, waiting for a successor that has stalled costs nothing. A relay that is leaving selects
  // another one instead.
  const bool can_wait = !switchover_->is_draining && !state_.is_leaving;
  // A standby detects a new engine later than the active, so a lower count is no reason to refuse at once.
  const bool awaits_engines = can_wait && state_.is_responsive(link) && reaches_fewer_engines(*link);
  if ((is_successor_lost && !can_wait) || state_.now >= switchover_->deadline) {
    const std::string_view timeout_cause = awaits_engines ? "engines_unreachable" : "timeout";
    state_.add_notice(Notice::Severity::warning, "event=switchover_cancelled successor={} cause={}",
                      to_underlying(successor.relay), is_successor_lost ? "successor_lost" : timeout_cause);
    if (switchover_->is_draining) earliest_switchover_time_ = state_.now + kSwitchoverRetryDelay;
    switchover_.reset();
    return;
  }
  if (is_successor_lost || awaits_engines || !state_.is_responsive(link) || state_.proposal || !has_lease) return;
  if (!switchover_->is_draining) {
    const RelayState& relay = link->get_relay_state();
    switchover_->is_draining = relay.view == state_.view && relay.switchover_id == switchover_id_;
    // A cancellation loses the frames that were forwarded.
    if (switchover_->is_draining)
      switchover_->deadline = std::max(switchover_->deadline, state_.now + kGroupFaultDelay);
  } else if (state_.progress.is_switchover_ready) {
    state_.proposal = state_.make_successor_view(*state_.view, successor, EpochCause::switchover);
    // This relay has applied only committed entries and appends no more, so it qualifies as a standby.
    if (!state_.is_leaving) state_.proposal->standbys.push_back(state_.config.self);
  }
}

// Needs nothing from the control thread or the workers, which may be what has failed.
void ActiveRole::consider_handover() {
  const View& view = *state_.view;
  if (is_cut_off_from_standbys()) {
    state_.add_notice(Notice::Severity::warning, "event=handover cause=standbys_unreachable");
    state_.proposal = state_.make_successor_view(view, view.standbys.front(), EpochCause::active_unhealthy);
    state_.proposal->standbys.assign(view.standbys.begin() + 1, view.standbys.end());
    state_.proposal->journals = view.journals;
    state_.proposal->remove_journals(std::bind_front(std::equal_to(), state_.get_own_id()));
    return;
  }
  if (const VoterLink* standby = check_media_link()) {
    state_.add_notice(Notice::Severity::warning, "event=handover cause=link_silent silence_ms={:.1f}",
                      to_milliseconds(state_.media_paths[kLinkPathIndex].unanswered_duration));
    state_.proposal = state_.make_successor_view(view, standby->get_member(), EpochCause::active_unhealthy);
    return;
  }
  const VoterLink* successor = find_successor(std::nullopt);
  const bool has_silent_path = state_.health == Health::partial_media;
  // An active with a lossy link still forwards, so it can wait longer, and then hand over without further loss.
  const bool is_forwarding = state_.health >= Health::lossy_media;
  if (successor == nullptr || successor->get_relay_state().health <= state_.health ||
      (has_silent_path && !reaches_silent_path(*successor)) || (is_forwarding && reaches_fewer_engines(*successor)) ||
      (state_.health == Health::lossy_media && !has_lower_loss(*successor))) {
    degradation_time_.reset();
    return;
  }
  degradation_time_ = degradation_time_.value_or(state_.get_running_time());
  if (state_.health == Health::lossy_media &&
      (!state_.has_recent_media_loss || !is_media_switchover_due(*degradation_time_)))
    return;
  const Duration delay = is_forwarding ? kYieldDelay : kNoiseLimit;
  // A fault that follows the active role must not move it all the time.
  const bool may_repeat = view.cause == EpochCause::active_unhealthy || is_forwarding;
  if ((state_.has_carrier &&
       !state_.check_timeout(*degradation_time_, has_silent_path ? state_.lease_duration : delay)) ||
      (state_.health != Health::stalled && may_repeat && !state_.check_timeout(start_time_, kGroupFaultDelay))) {
    return;
  }
  if (!is_forwarding || followers_.has_lagging_standby()) {
    state_.proposal = state_.make_successor_view(view, successor->get_member(), EpochCause::active_unhealthy);
  } else if (!start_switchover(successor->get_member().relay)) {
    return;
  }
  state_.add_notice(Notice::Severity::warning, "event=handover cause={}", to_string(state_.health));
}

const VoterLink* ActiveRole::check_media_link() {
  LinkFailureDetector& detector = state_.link_detector;
  if (!detector.is_suspect()) return nullptr;
  state_.check_deadline(state_.now + 1ms);
  const VoterLink* successor = find_successor(std::nullopt);
  if (successor == nullptr || successor->get_relay_state().health < Health::lossy_control) return nullptr;
  detector.record_standby_reply(successor->get_request_time() -
                                successor->get_relay_state().media_reply_ages[kLinkPathIndex]);
  const bool may_repeat = state_.view->cause == EpochCause::active_unhealthy;
  return detector.has_failed(state_.lease_duration, state_.get_running_time()) &&
                 (!may_repeat || state_.check_timeout(start_time_, kGroupFaultDelay))
             ? successor
             : nullptr;
}

// Engines that only the active cannot reach cost no health, but their calls may not fit on the others. Nor do all
// engines if no relay reaches the gateway. A successor may have an undetected fault, so calls that have audio stay.
void ActiveRole::consider_engine_switchover() {
  const VoterLink* successor = find_successor(std::nullopt);
  if (successor == nullptr || state_.health < Health::partial_media ||
      successor->get_relay_state().health < state_.health ||
      successor->get_relay_state().reachable_engine_count <= state_.reachable_engine_count) {
    engine_deficit_time_.reset();
    return;
  }
  engine_deficit_time_ = engine_deficit_time_.value_or(state_.get_running_time());
  if (state_.reachable_engine_count > 0 && !state_.progress.has_engine_shortage) return;
  const Member member = successor->get_member();
  // This role still exists, so that attempt has not succeeded.
  if (last_engine_switchover_ && last_engine_switchover_->first == member &&
      !state_.check_timeout(last_engine_switchover_->second, kMinLossySwitchoverInterval)) {
    return;
  }
  if (!is_media_switchover_due(*engine_deficit_time_) || !start_switchover(member.relay)) return;
  engine_deficit_time_.reset();
  last_engine_switchover_.emplace(member, state_.get_running_time());
  state_.add_notice(Notice::Severity::warning, "event=handover cause=engines_unreachable");
}

bool ActiveRole::is_media_switchover_due(RunningTime fault_time) const {
  return state_.check_timeout(fault_time, kLossyMediaDelay) &&
         (state_.view->cause != EpochCause::switchover ||
          state_.check_timeout(start_time_, kMinLossySwitchoverInterval));
}

bool ActiveRole::reaches_fewer_engines(const VoterLink& standby) const {
  return standby.get_relay_state().reachable_engine_count < state_.reachable_engine_count;
}

bool ActiveRole::has_lower_loss(const VoterLink& standby) const {
  return standby.get_process_reply_time() <= std::max(lossless_time_, state_.now - kLossWarmupDuration) &&
         standby.get_relay_state().media_loss_permille < state_.media_loss_permille / kMinLossRatio;
}

bool ActiveRole::reaches_silent_path(const VoterLink& standby) const {
  for (std::size_t index = 0; index < kLinkPathIndex; ++index) {
    const TimePoint reply_time = standby.get_request_time() - standby.get_relay_state().media_reply_ages.at(index);
    if (reply_time > state_.media_silence_times.at(index).value_or(TimePoint::max())) return true;
  }
  return false;
}

bool ActiveRole::is_cut_off_from_standbys() const {
  const Duration timeout = state_.silence_timeout;
  // After a stall of this relay's network, the witnesses may merely be the first to answer.
  const auto has_just_reconnected = [&](const auto& entry) {
    return state_.get_running_time() < entry.second.get_reconnection_time() + timeout;
  };
  if (std::ranges::any_of(state_.links, has_just_reconnected)) return false;
  return state_.view->standbys.size() > 1 && std::ranges::all_of(state_.view->standbys, [&](Member standby) {
           const VoterLink* link = state_.find_link(standby);
           return link != nullptr && link->get_silence(state_.get_running_time()) >= timeout &&
                  state_.was_relay_seen(standby.relay, state_.now - timeout / 2);
         });
}

void ActiveRole::fill_assignment(Assignment& assignment) const {
  log_recovery_.fill_assignment(assignment);
  if (!log_recovery_.is_complete()) return;
  assignment.role = Role::active;
  followers_.fill_assignment(assignment);
  assignment.last_heartbeat_time = previous_heartbeat_time_;
  if (switchover_ && switchover_->is_draining) {
    assignment.switchover_phase = SwitchoverPhase::draining;
    assignment.successor = switchover_->successor.relay;
    assignment.successor_mac = switchover_->successor_mac;
  }
}

std::optional<Member> ActiveRole::get_successor() const {
  return switchover_ ? std::optional(switchover_->successor) : std::nullopt;
}

}  // namespace pomona::failover
