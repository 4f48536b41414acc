#include "failover/proposer.hpp"

#include "failover/voter_change.hpp"

namespace pomona::failover {
namespace {

// A voter that syncs its vote is asked again after this fraction of the time so far, but not sooner than the minimum.
constexpr int kSyncPollDivisor = 8;
constexpr Duration kMinSyncPollDelay = 100us;

}  // namespace

void Proposer::start_ballot(Founding founding) {
  highest_ballot_ = std::max(highest_ballot_, state_.voter.get_vote().promised);
  for (const auto& [id, link] : state_.links) highest_ballot_ = std::max(highest_ballot_, link.get_vote().promised);
  set_ballot({highest_ballot_.generation + (founding == Founding::none ? 0 : 1), highest_ballot_.round + 1,
              state_.config.self.incarnation},
             founding);
}

void Proposer::inherit_ballot(bool is_active) {
  const Vote& vote = state_.voter.get_vote();
  if (ballot_ || !vote.view || vote.view->active != state_.config.self) return;
  const bool is_current =
      vote.view->epoch >= state_.hinted_epoch &&
      (is_active ? vote.view == state_.view : vote.view->epoch > state_.view.value_or(View{}).epoch);
  // A ballot has one view per sequence, so this relay never returns to one that it has abandoned.
  const bool is_unused = vote.accepted >= std::max(highest_ballot_, vote.promised) &&
                         std::pair(vote.accepted, vote.view->sequence) > last_proposal_;
  if (!is_current || !is_unused || vote.view->feature_level < FeatureLevel::release_0_3_1) return;
  set_ballot(vote.accepted, Founding::none);
  propose_view(*vote.view);
}

void Proposer::set_ballot(Ballot ballot, Founding founding) {
  ballot_ = highest_ballot_ = ballot;
  founding_ = founding;
  view_.reset();
  grant_deadlines_.clear();
  granted_duration_ = {};
  // The next proposer waits only for grants under this ballot, so the remaining lease must not outlast the first one.
  const Duration shortest_grant = std::min(state_.config.timers.lease_duration, kMaxLeaseDuration);
  grant_deadline_ = std::min(grant_deadline_, state_.now + subtract_clock_drift(shortest_grant));
  progress_time_ = state_.get_running_time();
  start_phase();
}

void Proposer::start_phase() {
  is_view_chosen_ = false;
  phase_start_time_ = state_.now;
  state_.request_heartbeats();
}

void Proposer::abandon_ballot() {
  ballot_.reset();
  view_.reset();
  is_view_chosen_ = false;
  grant_deadline_ = TimePoint::min();
}

std::optional<RegisterValue> Proposer::get_prepared_value() const {
  if (!ballot_ || view_) return std::nullopt;
  const auto has_promised = [&](const VoterLink& link) { return link.get_vote().promised == ballot_; };
  // Each voter that is left out of a forced founding has to join afterwards.
  const bool is_forced = founding_ == Founding::forced && std::ranges::all_of(state_.links, [&](const auto& entry) {
                           return has_promised(entry.second) || !state_.is_writable(&entry.second);
                         });
  std::optional<RegisterValue> value = read_register(state_, has_promised, is_forced);
  return value && (value->is_certain() || founding_ != Founding::none) ? value : std::nullopt;
}

void Proposer::propose_view(View view) {
  check_invariant(view.journals.empty() || view.has_journal_quorum(), "the listed journals are a quorum");
  if (view_) {
    check_invariant(is_view_chosen_ && view.sequence > view_->sequence && view.epoch >= view_->epoch,
                    "a ballot proposes its views in order, each after the previous one is chosen");
    check_invariant(is_valid_voter_change(view_->voters, view.voters), "the voters change only through a joint view");
    check_invariant(view.epoch == view_->epoch || std::ranges::includes(view_->journals, view.journals),
                    "only the active that a journal has confirmed to lists it");
    check_invariant(view_->journals.empty() || !view.journals.empty(), "only a founding empties the list of journals");
  }
  if (!view_ || !view_->voters.is_joint()) set_required_voters(view.voters);
  last_proposal_ = {*ballot_, view.sequence};
  view_ = std::move(view);
  start_phase();
}

// A quorum of the new voters alone can elect a successor, so the lease must not outlast their grants.
void Proposer::set_required_voters(const VoterSets& voters) {
  if (voters == required_voters_) return;
  required_voters_ = voters;
  grant_deadline_ = voters.find_quorum_deadline(grant_deadlines_);
}

void Proposer::handle_reply(VoterLink& link) {
  if (!ballot_) return;
  const VoteReply& vote = link.get_vote();
  const bool is_syncing = vote.disk_state == DiskState::syncing;
  if (is_syncing && !is_view_chosen_) {
    link.request_heartbeat(state_.now +
                           std::max((state_.now - phase_start_time_) / kSyncPollDivisor, kMinSyncPollDelay));
    if (granted_duration_ == Duration::zero()) progress_time_ = state_.get_running_time();
  }
  if (!view_ || vote.promised != ballot_) return;
  // After a restart, a voter keeps its grant for the active of its synced view.
  const bool is_grant_holder = view_->active != state_.config.self || (vote.view && vote.view->epoch == view_->epoch);
  if (vote.accepted == ballot_ && vote.grant_duration > Duration::zero() && is_grant_holder) {
    record_grant(link);
  } else if (vote.disk_state == DiskState::synced &&
             state_.now - link.get_request_time() < state_.config.timers.heartbeat_interval) {
    // The request's echo was too old, as it is after a stall. This reply supplies a new one.
    link.request_heartbeat();
  }
}

void Proposer::record_grant(const VoterLink& link) {
  const Duration grant_duration = link.get_vote().grant_duration;
  const bool was_granted = required_voters_.find_quorum_deadline(grant_deadlines_) != TimePoint::min();
  TimePoint& deadline = grant_deadlines_.try_emplace(link.get_voter(), TimePoint::min()).first->second;
  deadline = std::max(deadline, link.get_request_time() + subtract_clock_drift(grant_duration));
  if (const TimePoint quorum_deadline = required_voters_.find_quorum_deadline(grant_deadlines_);
      quorum_deadline > grant_deadline_) {
    const RunningTime now = state_.get_running_time();
    if (was_granted) state_.lease_estimator.record_renewal_interval(now - progress_time_, now);
    grant_deadline_ = quorum_deadline;
    progress_time_ = now;
    granted_duration_ = grant_duration;
  }
  const auto has_accepted = [&](const VoterLink& voter) {
    return voter.get_vote().accepted == ballot_ && voter.get_vote().view == view_;
  };
  if (is_view_chosen_ || !has_quorum(state_, required_voters_, has_accepted)) return;
  is_view_chosen_ = true;
  set_required_voters(view_->voters);
}

void Proposer::check_progress() {
  const Duration interval = std::max(granted_duration_, state_.silence_timeout + state_.get_longest_round_trip());
  if (ballot_ && state_.check_timeout(progress_time_, 2 * interval)) abandon_ballot();
}

// Also by a voter that the view does not name, which can join only once it accepts a view.
bool Proposer::is_outdated() const {
  return ballot_ && std::ranges::any_of(state_.links,
                                        [&](const auto& entry) { return entry.second.get_vote().promised > ballot_; });
}

VoteRequest Proposer::make_request(const VoterLink& link) const {
  const Duration worker_stall =
      std::min(link.estimate_worker_stall(state_.get_running_time()), kMaxAdaptedLeaseDuration);
  const Duration lease_duration = std::max(state_.lease_duration, worker_stall);
  return {ballot_,
          view_,
          std::min(lease_duration + link.get_round_trip(), kMaxLeaseDuration),
          state_.config.virtual_endpoints,
          state_.config.port_quarantine,
          state_.config.tombstone_lifetime,
          state_.offer};
}

std::optional<RenewalOrder> Proposer::make_renewal_order() const {
  if (!view_ || state_.voter.get_vote().promised != ballot_) return std::nullopt;
  RenewalOrder order{.ballot = *ballot_,
                     .view = *view_,
                     .required_voters = required_voters_,
                     .start_time = state_.next_deadline,
                     .end_time = state_.now + kYieldDelay};
  for (const VoterMember voter : required_voters_.list_members()) {
    const VoterLink* link = state_.find_link(voter);
    if (link == nullptr) continue;
    if (voter.id != state_.get_own_id()) {
      order.targets.push_back(
          {voter, link->address.control, link->get_reply_timestamp(), make_request(*link).grant_duration});
    } else if (grant_deadlines_.contains(voter)) {
      order.own_voter = voter;
    }
  }
  return order;
}

}  // namespace pomona::failover
