#include "failover/election.hpp"

#include <utility>

#include "failover/voter_change.hpp"

namespace pomona::failover {
namespace {

constexpr Duration kRecoveryTimeout = 3 * kAbsenceTimeout;
// A founding skips this many epochs, which the voters that it lacks may have used.
constexpr std::uint32_t kSkippedEpochCount = 256;

}  // namespace

void Election::handle_grant() {
  const RunningTime now = state_.get_running_time();
  const Member holder = state_.voter.get_vote().view->active;
  if (holder == grant_holder_) state_.lease_estimator.record_renewal_interval(now - grant_time_, now);
  grant_holder_ = holder;
  grant_time_ = now;
  grant_expiry_ = now + (state_.voter.get_grant_expiry() - state_.now);
  last_heartbeat_time_ = state_.now;
}

void Election::handle_message(Incarnation sender) {
  if (!suspected_active_ || suspected_active_->first != sender) return;
  const RunningTime now = state_.get_running_time();
  state_.lease_estimator.record_renewal_interval(now - suspected_active_->second, now);
  suspected_active_.reset();
}

bool Election::poll_as_active() {
  const View& view = *state_.view;
  last_heartbeat_time_.reset();
  grant_holder_.reset();
  grant_time_ = state_.get_running_time();
  update_waiting_state();
  poll_recovery(true);
  proposer_.inherit_ballot(/*is_active=*/true);
  if (!proposer_.has_ballot() || proposer_.is_outdated()) seek_ballot(Duration::zero());
  eligibility_time_.reset();
  if (const std::optional<RegisterValue> value = proposer_.get_prepared_value()) {
    if (!value->is_certain() || (value->view != view && value->view != state_.proposal)) return false;
    proposer_.propose_view(*value->view);
  }
  if (state_.proposal && proposer_.get_proposed_view() == view && proposer_.is_view_chosen()) {
    proposer_.propose_view(*state_.proposal);
  }
  return true;
}

void Election::poll_as_candidate() {
  update_waiting_state();
  if (proposer_.is_outdated()) proposer_.abandon_ballot();
  poll_recovery(false);
  if (!state_.check_deadline(abstention_deadline_)) return;
  proposer_.inherit_ballot(/*is_active=*/false);
  if (proposer_.has_ballot()) {
    if (const auto value = proposer_.get_prepared_value()) proposer_.propose_view(make_takeover_view(*value));
  } else if (const auto& accepted = state_.voter.get_vote().view;
             accepted && accepted->active == state_.config.self && state_.now < state_.voter.get_grant_expiry()) {
    seek_ballot(Duration::zero());
  } else if (detect_active_failure() && has_stable_connectivity()) {
    seek_ballot(get_candidate_delay());
  } else {
    eligibility_time_.reset();
  }
}

void Election::seek_ballot(Duration delay) {
  if (!recovery_deadline_ && is_removed_from_group()) return;
  yield_to_rival();
  const LinkPredicate is_unbound = [this](const VoterLink& link) { return would_promise(link); };
  // A voter that still grants a lease shows that the group has an active.
  const bool is_forced =
      recovery_deadline_ && std::ranges::all_of(state_.links, [&](const auto& entry) {
        const VoterLink& link = entry.second;
        return state_.is_writable(&link) ? is_unbound(link) : !state_.is_reachable(&link) || has_no_other_grant(link);
      });
  // The pre-vote: a ballot that cannot succeed would only take voters away from the active.
  const std::optional<RegisterValue> value = read_register(state_, is_unbound, is_forced);
  if (!value) return eligibility_time_.reset();
  eligibility_time_ = eligibility_time_.value_or(state_.get_running_time());
  if (!state_.check_timeout(*eligibility_time_, delay) || !state_.check_deadline(next_ballot_time_)) return;
  next_ballot_time_ = state_.now + state_.config.timers.heartbeat_interval;
  eligibility_time_.reset();
  using enum Proposer::Founding;
  const Proposer::Founding founding = is_forced ? forced : unanimous;
  proposer_.start_ballot(value->is_certain() ? none : founding);
}

bool Election::is_removed_from_group() const {
  const View* latest = find_latest_view(state_);
  return latest != nullptr && !latest->includes_relay(state_.config.self);
}

// Each voter's promise counts, because the rival's phase 1 lasts until the slowest disk of a quorum has synced.
void Election::yield_to_rival() {
  for (const auto& [id, link] : state_.links) {
    const VoteReply& vote = link.get_vote();
    if (std::exchange(promises_[id], vote.promised) != vote.promised && vote.promised != vote.accepted &&
        vote.promised.proposer != state_.config.self.incarnation && state_.now >= proposer_.get_lease_deadline()) {
      next_ballot_time_ = state_.now + 2 * state_.get_longest_round_trip() + state_.config.timers.heartbeat_interval;
    }
  }
}

bool Election::would_promise(const VoterLink& link) {
  return state_.is_responsive(&link) && link.get_vote().disk_state == DiskState::synced && has_no_other_grant(link);
}

bool Election::has_no_other_grant(const VoterLink& link) {
  const VoteReply& vote = link.get_vote();
  const bool is_grant_holder = vote.view && vote.view->active == state_.config.self;
  return is_grant_holder || state_.check_deadline(link.get_reply_time() + vote.remaining_grant_duration);
}

bool Election::detect_active_failure() {
  if (!state_.check_timeout(grant_expiry_, Duration::zero()) ||
      !state_.check_timeout(grant_time_, state_.config.timers.lease_duration)) {
    return false;
  }
  if (grant_holder_) suspected_active_.emplace(std::exchange(grant_holder_, std::nullopt)->incarnation, grant_time_);
  // A stall of this thread may have stopped the active too, which then needs time to resume. On a host that stalls
  // all the time, the wait ends all the same.
  return state_.check_timeout(state_.running_clock.get_last_stall_time(), state_.silence_timeout) ||
         state_.check_timeout(grant_expiry_, kNoiseLimit);
}

// After an outage of the network, the active needs time to renew its grants too. A reconnection is no reason to wait
// if a majority was reachable without it.
bool Election::has_stable_connectivity() {
  const auto is_stable = [&](const VoterLink& link) {
    return state_.is_reachable(&link) && state_.check_timeout(link.get_reconnection_time(), state_.silence_timeout);
  };
  const View* latest = find_latest_view(state_);
  return (latest != nullptr && has_quorum(state_, latest->voters, is_stable)) ||
         std::ranges::all_of(state_.links, [&](const auto& entry) {
           return !state_.is_reachable(&entry.second) || is_stable(entry.second);
         });
}

Duration Election::get_candidate_delay() const {
  const View* latest = find_latest_view(state_);
  const std::vector<Member> listed = latest != nullptr ? latest->get_members() : std::vector<Member>{};
  const auto has_log = [&](const VoterLink& link) {
    return std::ranges::count(listed, link.get_member()) != 0 ||
           (latest != nullptr && latest->has_journal(link.address.id, link.get_journal().id));
  };
  const auto is_reachable = [&](const VoterLink& link) { return state_.is_reachable(&link); };
  const auto get_fitness = [&](const VoterLink& link, Health health, bool is_leaving) {
    const bool has_links = latest != nullptr && has_connected_quorum(state_, latest->voters, link, is_reachable);
    // A fetch costs less than a relay that cannot forward or commit. A relay that is leaving can still pass its log on.
    return std::tuple(health == Health::healthy, has_links, !link.get_journal().has_failed,
                      std::ranges::count(listed, link.get_member()) != 0, has_log(link), !is_leaving);
  };
  const VoterLink& own_link = state_.links.at(state_.get_own_id());
  const auto fitness = get_fitness(own_link, state_.health, state_.is_leaving);
  // Equal candidates go in turn. Those that must fetch are far apart, because a second attempt repeats the fetch.
  const Duration turn = has_log(own_link) ? state_.config.timers.heartbeat_interval : kNoiseLimit;
  if (latest != nullptr && !can_get_log(state_, *latest) && !list_offers(state_).empty()) return kYieldDelay;
  Duration delay{};
  for (const auto& [id, link] : state_.links) {
    const RelayState& other = link.get_relay_state();
    if (is_witness(id) || id == state_.get_own_id() || !link.is_known()) continue;
    const auto other_fitness = get_fitness(link, other.health, other.is_leaving);
    // A relay that cannot forward may be the one that is cut off.
    if (other_fitness > fitness && (state_.is_reachable(&link) || state_.health != Health::healthy)) {
      return kYieldDelay;
    }
    if (other_fitness == fitness && state_.is_responsive(&link) &&
        std::pair(get_successor_rank(other.health, other.delivery), state_.get_own_id()) >
            std::pair(get_successor_rank(state_.health, state_.delivery), id)) {
      delay += turn;
    }
  }
  return delay;
}

View Election::make_takeover_view(const RegisterValue& value) const {
  const Member self = state_.config.self;
  View previous = value.view.value_or(View{});
  const View chosen = state_.view.value_or(View{});
  const Epoch known_epoch = std::max(state_.hinted_epoch, chosen.epoch);
  // Only a voter whose disk has been rolled back undetectably makes the register older than a chosen view.
  const bool is_rolled_back = std::pair(previous.epoch, previous.sequence) < std::pair(chosen.epoch, chosen.sequence);
  if (value.is_certain() && previous.epoch >= known_epoch && !is_rolled_back) {
    // A handover to this relay, or its own earlier attempt.
    if (previous.active == self && previous.epoch > chosen.epoch) return previous;
    const bool has_recovered = previous.epoch == state_.last_active_epoch && !previous.journals.empty();
    if (previous.active == self && (!is_recovery(previous.cause) || has_recovered)) {
      return state_.make_successor_view(previous, self, EpochCause::active_without_lease);
    }
    if (previous.has_standby(self)) return state_.make_successor_view(previous, self, EpochCause::active_silent);
  }
  // A founding may learn only afterwards, from the journals, that the group had used its epoch.
  const bool is_founding = !value.is_certain() || (previous.journals.empty() && known_epoch > previous.epoch);
  previous.epoch = std::max(previous.epoch, known_epoch);
  if (is_founding && previous.epoch != Epoch{})
    previous.epoch = Epoch{to_underlying(previous.epoch) + kSkippedEpochCount};
  EpochCause cause = previous.epoch == Epoch{} ? EpochCause::bootstrap : EpochCause::recovery;
  if (is_rolled_back) previous.journals = chosen.journals;
  // A view that was lost may have evicted any of them.
  if (!value.is_certain() || !previous.has_journal_quorum()) previous.journals.clear();
  if (!value.is_certain()) {
    previous.voters = {value.founders};
    if (recovery_deadline_) cause = EpochCause::operator_recovery;
  }
  return state_.make_successor_view(previous, self, cause);
}

void Election::update_waiting_state() {
  const View* latest = find_latest_view(state_);
  // An operator may continue on a removed relay, unless a voter shows that the group has an active.
  const bool is_removed = is_removed_from_group();
  const bool lacks_candidate = is_removed && std::ranges::none_of(state_.links, [&](const auto& entry) {
                                 return state_.is_reachable(&entry.second) &&
                                        entry.second.get_vote().remaining_grant_duration > Duration::zero();
                               });
  if (latest != nullptr && has_writable_quorum(state_, latest->voters) && !lacks_candidate &&
      !may_be_superseded(state_, *latest)) {
    last_quorum_time_ = state_.get_running_time();
  }
  const bool was_waiting =
      std::exchange(is_waiting_for_voters_,
                    state_.check_timeout(std::max(last_quorum_time_, grant_time_), kAbsenceTimeout + kYieldDelay));
  if (was_waiting || !is_waiting_for_voters_) return;
  std::vector<VoterMember> missing_voters;
  for (const auto& [id, link] : state_.links) {
    if (!state_.is_writable(&link)) missing_voters.push_back(link.get_voter());
  }
  state_.add_notice(Notice::Severity::error,
                    "event=waiting_for_voters missing={} is_member={} configurations_agree={} is_epoch_outdated={}",
                    format_voter_names(missing_voters), !is_removed, has_agreed_configuration(state_),
                    latest != nullptr && may_be_superseded(state_, *latest));
}

void Election::poll_recovery(bool is_active) {
  if (!recovery_deadline_) return;
  if (is_active) {
    recovery_result_.emplace();
  } else if (state_.now < state_.voter.get_grant_expiry() && !proposer_.has_ballot() &&
             state_.voter.get_vote().view->active != state_.config.self) {
    recovery_result_ = make_error("the group has an active again");
  } else if (state_.check_deadline(*recovery_deadline_)) {
    recovery_result_ = make_error(
        "no view was chosen in {:.0f} ms; a voter still grants a lease to another relay, or syncs its vote too slowly",
        to_milliseconds(kRecoveryTimeout));
  } else {
    return;
  }
  recovery_deadline_.reset();
}

Result<> Election::start_recovery(bool is_waiting) {
  if (recovery_deadline_) return make_error("a recovery is in progress");
  if (const std::string error = state_.voter.describe_disk_error(state_.now); !error.empty()) {
    return make_error("this relay cannot store its vote: {}", error);
  }
  if (!is_waiting) {
    return make_error("the group has an active or enough voters, or this relay has only just lost them");
  }
  recovery_deadline_ = state_.now + kRecoveryTimeout;
  return {};
}

bool Election::is_urgent() const {
  return proposer_.has_ballot() || state_.view.value_or(View{}).active == state_.config.self ||
         state_.check_timeout(grant_time_, 2 * state_.config.timers.heartbeat_interval);
}

}  // namespace pomona::failover
