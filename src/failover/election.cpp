#include "failover/election.hpp"

#include <utility>

#include "failover/reconfiguration.hpp"

namespace pomona::failover {
namespace {

// Each attempt costs the group that owns the record one write.
constexpr Duration kReplacementInterval = 10s;

}  // namespace

void Election::handle_grant() {
  const RunningTime now = state_.get_running_time();
  const Member holder = state_.voter.get_accepted_view()->active;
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
  poll_replacement(false);
  const bool has_lost_majority = state_.check_deadline(proposer_.get_lease_deadline()) &&
                                 !has_responsive_majority(state_, state_.get_record()->sets.back());
  if (!proposer_.has_ballot() || proposer_.is_outdated() || has_lost_majority) {
    seek_ballot(Duration::zero());
  }
  eligibility_time_.reset();
  if (const std::optional<RegisterValue> value = proposer_.get_prepared_value()) {
    if (!value->is_certain || (value->view != view && value->view != state_.proposal)) return false;
    proposer_.propose_view(*value->view);
  }
  if (state_.proposal && proposer_.get_proposed_view() == view) submit_view(*state_.proposal);
  if (proposer_.leads_current_set() && state_.is_record_stored()) {
    if (auto record = plan_maintenance(state_)) state_.tracker.request_write(std::move(*record));
  }
  return true;
}

void Election::poll_as_candidate() {
  update_waiting_state();
  if (proposer_.is_outdated()) proposer_.abandon_ballot();
  poll_replacement(true);
  if (proposer_.has_ballot()) {
    if (const auto value = proposer_.get_prepared_value()) submit_view(make_takeover_view(*value));
  } else if (const auto& accepted = state_.voter.get_accepted_view();
             accepted && accepted->active == state_.config.self && state_.now < state_.voter.get_grant_expiry()) {
    seek_ballot(Duration::zero());
  } else if (detect_active_failure() && has_stable_connectivity()) {
    seek_ballot(get_candidate_delay());
  } else {
    eligibility_time_.reset();
  }
}

void Election::seek_ballot(Duration delay) {
  // The store may show that the group runs the release without voters, whatever an earlier record says.
  if (find_version_1_member(state_) || is_removed_from_group(state_) ||
      (!state_.tracker.get_value() && !state_.view && !state_.check_timeout(RunningTime{}, kYieldDelay))) {
    return;
  }
  yield_to_rival();
  const LinkPredicate is_unbound = [this](const VoterLink& link) { return would_promise(link); };
  const std::optional<Record>& record = state_.get_record();
  const bool has_majority = record && has_responsive_majority(state_, record->sets.back());
  std::optional<Record> next_record = has_majority ? std::nullopt : plan_new_quorum(state_, is_unbound);
  // The pre-vote: a ballot that cannot succeed would only take voters away from the active.
  if (has_majority ? !read_register(state_, *record, is_unbound) : !next_record) {
    if (has_majority) eligibility_time_.reset();
    return;
  }
  eligibility_time_ = eligibility_time_.value_or(state_.get_running_time());
  // A challenge decides nothing yet, so its wait runs alongside the delay.
  if (!(next_record && next_record->is_challenged) && !state_.check_timeout(*eligibility_time_, delay)) return;
  if (next_record) return state_.tracker.request_write(std::move(*next_record));
  if (!state_.check_deadline(next_ballot_time_)) return;
  next_ballot_time_ = state_.now + state_.config.timers.heartbeat_interval;
  eligibility_time_.reset();
  proposer_.start_ballot();
}

void Election::yield_to_rival() {
  for (const auto& [id, link] : state_.links) {
    const VoteReply& vote = link.get_vote();
    if (vote.promised <= highest_ballot_) continue;
    highest_ballot_ = vote.promised;
    if (vote.promised != vote.accepted && vote.promised.proposer != state_.config.self.incarnation &&
        state_.now >= proposer_.get_lease_deadline()) {
      next_ballot_time_ = state_.now + 2 * state_.get_longest_round_trip() + state_.config.timers.heartbeat_interval;
    }
  }
}

bool Election::would_promise(const VoterLink& link) {
  const VoteReply& vote = link.get_vote();
  const bool is_grant_holder = vote.view && vote.view->active == state_.config.self;
  return state_.is_responsive(&link) &&
         (is_grant_holder || state_.check_deadline(link.get_reply_time() + vote.remaining_grant_duration));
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
  const std::optional<Record>& record = state_.get_record();
  return (record && count_voters(state_, record->sets.back(), is_stable) >= record->sets.back().get_majority_size()) ||
         std::ranges::all_of(state_.links, [&](const auto& entry) {
           return !state_.is_reachable(&entry.second) || is_stable(entry.second);
         });
}

Duration Election::get_candidate_delay() const {
  const VoterLink* latest = find_latest_vote(state_, [](const VoterLink&) { return true; });
  const std::vector<Member> listed = latest != nullptr ? latest->get_vote().view->get_members() : std::vector<Member>{};
  const auto get_fitness = [&](Member member, Health health, bool is_leaving, StoreState store_state) {
    // A merge costs less than a relay that cannot forward, provided that its reports can arrive.
    const bool is_listed = std::ranges::count(listed, member) != 0;
    return std::tuple(!is_leaving, store_state != StoreState::mismatched,
                      health >= (is_listed ? Health::lossy_media : Health::healthy), is_listed);
  };
  const Member self = state_.config.self;
  const auto fitness = get_fitness(self, state_.health, state_.is_leaving, state_.get_store_state());
  // Equal candidates go in turn. Those that must merge are far apart, because each may have to write the record first.
  const Duration turn = std::ranges::count(listed, self) != 0 ? state_.config.timers.heartbeat_interval : kNoiseLimit;
  Duration delay{};
  for (const auto& [id, link] : state_.links) {
    const RelayState& other = link.get_relay_state();
    if (is_witness(id) || id == state_.get_own_id() || !link.is_known()) continue;
    const auto other_fitness = get_fitness(link.get_member(), other.health, other.is_leaving, other.store_state);
    // A relay that cannot forward may be the one that is cut off.
    if (other_fitness > fitness && (state_.is_reachable(&link) || state_.health <= Health::partial_media)) {
      return kYieldDelay;
    }
    if (other_fitness == fitness && state_.is_responsive(&link) &&
        std::tuple(other.health, other.reachable_engine_count, state_.get_own_id()) >
            std::tuple(state_.health, state_.reachable_engine_count, id)) {
      delay += turn;
    }
  }
  return delay;
}

View Election::make_takeover_view(const RegisterValue& value) const {
  const Member self = state_.config.self;
  const Record& record = *state_.get_record();
  View previous = value.view.value_or(View{});
  const Epoch view_epoch = state_.view.value_or(View{}).epoch;
  const Epoch known_epoch = std::max(state_.hinted_epoch, view_epoch);
  if (value.is_certain && previous.epoch >= known_epoch) {
    // A handover to this relay, or its own earlier attempt.
    if (previous.active == self && previous.epoch > view_epoch) return previous;
    if (previous.active == self && (!needs_merge(previous.cause) || previous.epoch == state_.last_active_epoch)) {
      return state_.make_successor_view(previous, self, EpochCause::active_without_lease);
    }
    if (previous.has_standby(self)) return state_.make_successor_view(previous, self, EpochCause::active_silent);
  }
  previous.epoch = std::max({previous.epoch, known_epoch, value.is_certain ? Epoch{} : record.sets.back().epoch_floor});
  EpochCause cause = previous.epoch == Epoch{} ? EpochCause::bootstrap : EpochCause::recovery;
  if (!value.is_certain && recovery_record_id_ == record.id) cause = EpochCause::operator_recovery;
  return state_.make_successor_view(previous, self, cause);
}

void Election::submit_view(const View& view) {
  std::optional<Record> record = plan_epoch_reservation(state_, view.epoch);
  if (!record) return proposer_.propose_view(view);
  if (state_.is_record_stored()) state_.tracker.request_write(std::move(*record));
}

void Election::update_waiting_state() {
  const std::optional<Record>& record = state_.get_record();
  const std::optional<Member> version_1_member = find_version_1_member(state_);
  // Without a record, only a store that does not answer is no reason for an operator to act.
  const bool has_quorum = record ? has_reachable_majority(state_, record->sets.back()) : !state_.is_store_reachable();
  // An operator may continue on a removed relay, unless a voter shows that the group has an active.
  const bool is_removed = is_removed_from_group(state_);
  const bool lacks_candidate = is_removed && std::ranges::none_of(state_.links, [&](const auto& entry) {
                                 return state_.is_reachable(&entry.second) &&
                                        entry.second.get_vote().remaining_grant_duration > Duration::zero();
                               });
  if (has_quorum && !version_1_member && !lacks_candidate) last_quorum_time_ = state_.get_running_time();
  const bool was_waiting =
      std::exchange(is_waiting_for_voters_,
                    state_.check_timeout(std::max(last_quorum_time_, grant_time_), kAbsenceTimeout + kYieldDelay));
  if (was_waiting || !is_waiting_for_voters_) return;
  if (version_1_member) {
    return state_.add_notice(Notice::Severity::error,
                             "event=waiting_for_upgrade relay={} reason=\"etcd holds a version 1 view that lists it\"",
                             to_underlying(version_1_member->relay));
  }
  state_.add_notice(Notice::Severity::error, "event=waiting_for_voters is_member={}", !is_removed);
}

void Election::poll_replacement(bool is_candidate) {
  const bool is_needed =
      is_candidate && state_.now >= state_.voter.get_grant_expiry() && (!is_recovering_ || is_waiting_for_voters_);
  if (!replacement_ && is_needed && state_.now >= next_replacement_time_ && needs_record_replacement(state_)) {
    next_replacement_time_ = state_.now + kReplacementInterval;
    replacement_.emplace(state_);
  }
  std::optional<Result<>> result = replacement_ ? replacement_->poll_outcome(is_needed) : std::nullopt;
  if (!result) return;
  replacement_.reset();
  if (!std::exchange(is_recovering_, false)) return;
  if (*result) recovery_record_id_ = state_.tracker.get_value()->record->id;
  recovery_result_ = std::move(result);
}

Result<> Election::start_recovery() {
  if (is_recovering_) return make_error("a recovery is in progress");
  if (state_.is_other_version_running()) return make_error("a relay of another protocol version is still running");
  if (!is_waiting_for_voters_) {
    return make_error("the group has an active or enough voters, or this relay has only just lost them");
  }
  if (state_.is_store_mismatched) return make_error("etcd.key_prefix or etcd.endpoints differs from that of a peer");
  // One late answer makes is_store_reachable() false, but only delays the replacement, which has its own timeout.
  if (!state_.tracker.get_value() || state_.get_running_time() > state_.tracker.get_answer_time() + kAbsenceTimeout) {
    return make_error("etcd has not answered");
  }
  replacement_.emplace(state_);
  is_recovering_ = true;
  return {};
}

bool Election::is_urgent() const {
  return proposer_.has_ballot() || state_.view.value_or(View{}).active == state_.config.self ||
         state_.check_timeout(grant_time_, 2 * state_.config.timers.heartbeat_interval);
}

}  // namespace pomona::failover
