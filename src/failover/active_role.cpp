#include "failover/active_role.hpp"

#include "failover/quorum.hpp"
#include "failover/voter_change.hpp"

namespace pomona::failover {
namespace {

// After a switchover is cancelled while forwarding frames, the next waits this long. It exceeds the time for which the
// successor keeps those frames, which the active has overtaken since.
constexpr Duration kSwitchoverRetryDelay = 600ms;

// The successor holds frames for 200 ms, and needs one vote before it may send them.
constexpr Duration kMaxLosslessVoteDuration = 150ms;

auto get_rank(const VoterLink* standby) {
  return get_successor_rank(standby->get_relay_state().health, standby->get_relay_state().delivery);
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
  if (!has_adequate_score(relay.delivery, state_.delivery) && !state_.is_leaving) {
    return make_error("successor {} has a delivery score of {:.3f}, and the active one of {:.3f}",
                      to_underlying(link->get_member().relay), relay.delivery.score, state_.delivery.score);
  }
  if (!state_.is_leaving && !has_connected_quorum(state_, state_.view->voters, *link)) {
    return make_error("successor {} has no links to a majority of the voters", to_underlying(link->get_member().relay));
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

Result<> ActiveRole::start_lossless_switchover(std::optional<RelayId> successor) {
  return start_switchover(successor).map([&] { switchover_->max_vote_duration = kMaxLosslessVoteDuration; });
}

std::uint64_t ActiveRole::get_switchover_id(Member relay) const {
  return get_successor() == relay && (state_.now >= switchover_->start_time || state_.is_leaving) ? switchover_id_ : 0;
}

std::vector<const VoterLink*> ActiveRole::list_successors() const {
  std::vector<const VoterLink*> links;
  for (const Member standby : state_.view->standbys) {
    const VoterLink* link = state_.find_link(standby);
    if (state_.is_reachable(link) && !link->get_relay_state().is_leaving) links.push_back(link);
  }
  return links;
}

const VoterLink* ActiveRole::find_successor(std::optional<RelayId> relay) const {
  std::vector<const VoterLink*> links = list_successors();
  std::erase_if(links, [&](const VoterLink* link) { return relay && link->get_member().relay != *relay; });
  return links.empty() ? nullptr : std::ranges::max(links, {}, get_rank);
}

const VoterLink* ActiveRole::find_configured_successor() const {
  if (!is_omitted(state_, state_.get_own_id())) return nullptr;
  std::vector<const VoterLink*> links = list_successors();
  std::erase_if(links, [&](const VoterLink* link) {
    return is_omitted(state_, link->address.id) || !can_forward_media(state_, *link);
  });
  return links.empty() ? nullptr : std::ranges::max(links, {}, get_rank);
}

bool ActiveRole::check_yield() {
  is_established_ |= state_.progress.is_established;
  const View& view = *state_.view;
  const bool lacks_log = !log_recovery_.is_complete() && !can_get_log(state_, view);
  const bool can_commit =
      has_connected_quorum(state_, view.voters, state_.links.at(state_.get_own_id()), has_working_disk);
  // An established active still forwards its calls, so it yields only to a relay that would too.
  const auto is_adequate = [&](const Delivery& offer) {
    return !is_established_ || can_replace_active(offer, state_.delivery);
  };
  if ((can_commit && !lacks_log) || std::ranges::none_of(list_offers(state_), is_adequate)) {
    commit_check_time_ = state_.get_running_time();
  }
  if (!state_.check_timeout(commit_check_time_, kGroupFaultDelay)) return false;
  report_handover(lacks_log ? "cause=log_unavailable" : "cause=voters_unreachable");
  return true;
}

void ActiveRole::make_decisions(bool has_lease) {
  if (!log_recovery_.poll()) {
    if (const auto replacement = log_recovery_.find_replacement(); replacement && has_lease && !state_.proposal) {
      report_handover("cause=log_unavailable");
      state_.proposal = state_.make_successor_view(*state_.view, *replacement, EpochCause::recovery);
    }
    return;
  }
  followers_.update_followers();
  // Each step may propose a view, and only one proposal can be pending.
  if (has_lease && !state_.proposal && has_writable_quorum(state_, state_.view->voters)) hand_over_if_due();
  if (has_lease && !state_.proposal) followers_.propose_followers();
  if (has_lease && !state_.proposal) propose_voters();
  const bool needs_successor = state_.is_leaving || state_.voter.get_journal().has_failed;
  if (const VoterLink* successor = switchover_ ? nullptr : find_configured_successor()) {
    if (start_switchover(successor->get_member().relay)) {
      state_.add_notice(Notice::Severity::info, "event=omitted_by_peers successor={}",
                        to_underlying(successor->address.id));
    }
  }
  if (switchover_ || (needs_successor && start_switchover(std::nullopt))) advance_switchover(has_lease);
}

void ActiveRole::propose_voters() {
  std::optional<VoterSets> voters = plan_voter_change(state_);
  if (!voters) return;
  state_.proposal = state_.view;
  ++state_.proposal->sequence;
  state_.proposal->voters = std::move(*voters);
  // The link to a removed witness ends with this view, so commits would wait for a further one that evicts its journal.
  state_.proposal->remove_journals(
      [&](VoterId voter) { return is_witness(voter) && !state_.proposal->voters.contains(voter); });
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
  const bool awaits_engines =
      can_wait && !switchover_->accepts_fewer_engines && state_.is_responsive(link) &&
      link->get_relay_state().delivery.reachable_engine_count < state_.delivery.reachable_engine_count;
  if ((is_successor_lost && !can_wait) || state_.now >= switchover_->deadline) {
    const std::string_view delay_cause = state_.proposal ? "votes_not_synced" : "timeout";
    const std::string_view timeout_cause = awaits_engines ? "engines_unreachable" : delay_cause;
    state_.add_notice(Notice::Severity::warning, "event=switchover_cancelled successor={} cause={}",
                      to_underlying(successor.relay), is_successor_lost ? "successor_lost" : timeout_cause);
    if (switchover_->is_draining) earliest_switchover_time_ = state_.now + kSwitchoverRetryDelay;
    switchover_.reset();
    return;
  }
  if (is_successor_lost || awaits_engines || !state_.is_responsive(link) || state_.proposal || !has_lease) return;
  if (get_switchover_id(successor) == 0 || !check_votes()) return;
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

bool ActiveRole::check_votes() {
  Switchover& switchover = *switchover_;
  switchover.has_checked_votes |=
      switchover.vote_start_time && state_.now - *switchover.vote_start_time <= switchover.max_vote_duration;
  if (switchover.has_checked_votes || state_.is_leaving) return true;
  switchover.vote_start_time = state_.now;
  state_.proposal = state_.view;
  ++state_.proposal->sequence;
  return false;
}

void ActiveRole::hand_over_if_due() {
  const View& view = *state_.view;
  if (is_cut_off_from_standbys()) {
    report_handover("cause=standbys_unreachable");
    state_.proposal = state_.make_successor_view(view, view.standbys.front(), EpochCause::active_unhealthy);
    state_.proposal->standbys.assign(view.standbys.begin() + 1, view.standbys.end());
    state_.proposal->journals = view.journals;
    state_.proposal->remove_journals(std::bind_front(std::equal_to(), state_.get_own_id()));
    return;
  }
  const std::optional<HandoverPlanner::Handover> handover = planner_.plan_handover(list_successors());
  if (!handover) return;
  if (handover->is_voluntary &&
      !has_connected_quorum(state_, view.voters, *state_.find_link(handover->successor), has_working_disk)) {
    return;
  }
  if (!handover->is_voluntary || followers_.has_lagging_standby()) {
    state_.proposal = state_.make_successor_view(view, handover->successor, EpochCause::active_unhealthy);
  } else if (start_switchover(handover->successor.relay)) {
    switchover_->accepts_fewer_engines = true;
  } else {
    return;
  }
  planner_.record_attempt(*handover);
  report_handover(handover->description);
}

void ActiveRole::report_handover(std::string_view description) {
  ++state_.counters.handover_count;
  state_.add_notice(Notice::Severity::warning, "event=handover {}", description);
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
