#include "failover/proposer.hpp"

#include "failover/witness_incarnation.hpp"

namespace pomona::failover {

void Proposer::start_ballot() {
  record_ = *state_.get_record();
  for (const auto& [id, link] : state_.links) last_round_ = std::max(last_round_, link.get_vote().promised.round);
  ballot_ = {record_.sets.back().generation, ++last_round_, state_.config.self.incarnation};
  view_.reset();
  is_view_chosen_ = false;
  grant_deadlines_.clear();
  granted_duration_ = {};
  // The next proposer waits only for grants under this ballot, so the remaining lease must not outlast the first one.
  const Duration shortest_grant = std::min(state_.config.timers.lease_duration, kMaxLeaseDuration);
  grant_deadline_ = std::min(get_lease_deadline(), state_.now + subtract_clock_drift(shortest_grant));
  challenge_deadline_ = grant_deadline_;
  progress_time_ = state_.get_running_time();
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
  return read_register(state_, record_, [&](const VoterLink& link) {
    // A promise expires, so that the vote of a voter which has forgotten it can be inherited.
    return link.get_vote().promised == ballot_ &&
           state_.now < link.get_request_time() + subtract_clock_drift(kMaxLeaseDuration);
  });
}

void Proposer::propose_view(View view) {
  view_ = std::move(view);
  is_view_chosen_ = false;
  state_.request_heartbeats();
}

void Proposer::handle_reply(VoterLink& link) {
  const VoteReply& vote = link.get_vote();
  if (!view_ || vote.promised != ballot_) return;
  const VoterSet& set = record_.sets.back();
  if (count_voters(state_, set, [&](const VoterLink& voter) { return &voter == &link; }) == 0) return;
  if (vote.accepted != ballot_ || vote.grant_duration == Duration::zero()) {
    // The request's echo was too old, as it is after a stall. This reply supplies a new one.
    if (state_.now - link.get_request_time() < state_.config.timers.heartbeat_interval) link.request_heartbeat();
    return;
  }
  const bool was_granted = find_quorum_deadline(grant_deadlines_, set.get_majority_size()) != TimePoint::min();
  TimePoint& deadline = grant_deadlines_.try_emplace(link.address.id, TimePoint::min()).first->second;
  deadline = std::max(deadline, link.get_request_time() + subtract_clock_drift(vote.grant_duration));
  if (const TimePoint majority_deadline = find_quorum_deadline(grant_deadlines_, set.get_majority_size());
      majority_deadline > grant_deadline_) {
    const RunningTime now = state_.get_running_time();
    if (was_granted) state_.lease_estimator.record_renewal_interval(now - progress_time_, now);
    grant_deadline_ = majority_deadline;
    progress_time_ = now;
    granted_duration_ = vote.grant_duration;
  }
  const auto has_accepted = [&](const VoterLink& voter) {
    return voter.get_vote().accepted == ballot_ && voter.get_vote().view == view_;
  };
  is_view_chosen_ = is_view_chosen_ || count_voters(state_, set, has_accepted) >= set.get_majority_size();
}

void Proposer::check_progress() {
  if (!ballot_) return;
  const bool is_set_listed =
      std::ranges::count(state_.get_record()->sets, ballot_->generation, &VoterSet::generation) != 0;
  if (!is_set_listed ||
      state_.check_timeout(progress_time_,
                           2 * std::max(granted_duration_, state_.silence_timeout + state_.get_longest_round_trip()))) {
    return abandon_ballot();
  }
  update_challenge_deadline();
}

// A challenger replaces the set no sooner than kMaxLeaseDuration after it has learned of a challenge.
void Proposer::update_challenge_deadline() {
  const VoterSet& set = record_.sets.back();
  for (const VoterMember challenger : set.challengers) {
    if (!has_waived(state_, set, challenger) && !state_.is_reachable(state_.find_link(challenger))) {
      state_.tracker.request_retry();
    }
  }
  const TimePoint unchallenged_time = std::min(find_unchallenged_time(state_, set), state_.now);
  challenge_deadline_ = std::max(challenge_deadline_, unchallenged_time + subtract_clock_drift(kMaxLeaseDuration));
}

bool Proposer::is_outdated() const {
  const auto has_higher_promise = [&](const VoterLink& link) { return link.get_vote().promised > ballot_; };
  return ballot_ && (ballot_->generation != state_.get_record()->sets.back().generation ||
                     count_voters(state_, record_.sets.back(), has_higher_promise) > 0);
}

bool Proposer::leads_current_set() const {
  return is_view_chosen_ && state_.now < grant_deadline_ &&
         ballot_->generation == state_.get_record()->sets.back().generation;
}

// Once the lost incarnation's promises and grants have expired, a majority that still accepts this ballot shows that no
// higher one has used them. The absence of a challenge shows that it has not helped to replace the set either.
std::optional<Incarnation> Proposer::find_inheritable_vote(const VoterLink& link) const {
  // A full list of sets may drop its last one on the evidence of lost votes.
  if (!link.is_known() || !leads_current_set() || record_.sets.size() == kMaxSetCount) return std::nullopt;
  const VoterSet& set = record_.sets.back();
  const auto member = std::ranges::find(set.voters, link.address.id, &VoterMember::id);
  if (member == set.voters.end() || link.get_vote().has_vote_of(member->incarnation)) return std::nullopt;
  if (!can_succeed_voter(link.get_vote().incarnation, *member)) return std::nullopt;
  const auto has_accepted_since_expiry = [&](const VoterLink& voter) {
    return voter.get_vote().promised == ballot_ && voter.get_vote().accepted == ballot_ &&
           voter.get_request_time() >= link.get_first_reply_time() + kMaxLeaseDuration;
  };
  const bool is_inheritable = count_voters(state_, set, has_accepted_since_expiry) >= set.get_majority_size() &&
                              find_unchallenged_time(state_, set) > link.get_first_reply_time();
  return is_inheritable ? std::optional(member->incarnation) : std::nullopt;
}

VoteRequest Proposer::make_request(const VoterLink& link) const {
  const Duration worker_stall =
      std::min(link.estimate_worker_stall(state_.get_running_time()), kMaxAdaptedLeaseDuration);
  const Duration lease_duration = std::max(state_.lease_duration, worker_stall);
  VoteRequest request{ballot_, view_, std::min(lease_duration + link.get_round_trip(), kMaxLeaseDuration)};
  request.virtual_endpoints = state_.config.virtual_endpoints;
  if (const std::optional<Incarnation> lost_incarnation = find_inheritable_vote(link)) {
    request.lost_incarnation = *lost_incarnation;
    request.new_incarnation = link.get_vote().incarnation;
  }
  return request;
}

std::optional<RenewalOrder> Proposer::make_renewal_order() const {
  if (!view_ || state_.voter.get_promised_ballot() != ballot_) return std::nullopt;
  const VoterSet& set = record_.sets.back();
  RenewalOrder order{.ballot = *ballot_,
                     .view = *view_,
                     .record_id = state_.get_record()->id,
                     .required_count = set.get_majority_size() - grant_deadlines_.count(state_.get_own_id()),
                     .start_time = state_.next_deadline,
                     .end_time = std::min(state_.now + kYieldDelay, challenge_deadline_)};
  for (const VoterMember voter : set.voters) {
    const VoterLink* link = state_.find_link(voter);
    if (link == nullptr || voter.id == state_.get_own_id()) continue;
    order.voters.push_back(
        {link->get_voter(), link->address.control, link->get_reply_timestamp(), make_request(*link).grant_duration});
  }
  return order;
}

}  // namespace pomona::failover
