#include "failover/follower_set.hpp"

#include "failover/handover_planner.hpp"
#include "failover/voter_change.hpp"

#include <functional>

namespace pomona::failover {
namespace {

// An eviction that follows the previous one within this time doubles the delay before the voter is listed again.
constexpr Duration kFlapInterval = 5 * kAbsenceTimeout;

}  // namespace

std::size_t FollowerSet::update_followers() {
  const View& view = *state_.view;
  const std::optional<View>& proposal = state_.proposal;
  std::size_t eviction_count = 0;
  for (auto& [id, follower] : followers_) {
    if (follower.stage != FollowerStage::listed || view.has_standby(follower.member.to_member())) continue;
    follower.stage = FollowerStage::required;
    ++eviction_count;
  }
  for (const Member standby : view.standbys) add_follower(standby).stage = FollowerStage::listed;
  for (const auto& [id, link] : state_.links) {
    const auto names_standby = [&, voter = id](const View& value) {
      return std::ranges::any_of(value.standbys, [&](Member standby) { return to_voter_id(standby.relay) == voter; });
    };
    if (can_follow(link) && !names_standby(view) && !(proposal && names_standby(*proposal))) {
      add_follower(link.get_process());
    }
  }

  update_lag_timeout();
  needs_journal_ = state_.keeps_journals() && !view.voters.has_quorum([&](VoterMember voter) {
    const auto entry = view.journals.find(voter.id);
    return entry != view.journals.end() && detect_fault(voter.id, entry->second).severity < Fault::Severity::lagging;
  });
  if (!needs_journal_) quorum_time_ = state_.get_running_time();
  const bool is_blocked = needs_journal_ && state_.check_timeout(quorum_time_, kAbsenceTimeout);
  if (!std::exchange(is_blocked_, is_blocked) && is_blocked) {
    state_.add_notice(Notice::Severity::error,
                      "event=commits_blocked reason=\"fewer than a majority of the voters confirm the log\"");
  }
  for (auto& [id, follower] : followers_) {
    const bool was_in_view = std::exchange(follower.is_in_view, is_named(follower, view));
    if (follower.is_in_view || (proposal && is_named(follower, *proposal))) {
      follower.stage = std::max(follower.stage, FollowerStage::required);
    } else if (follower.stage == FollowerStage::catching_up) {
      if (!proposal && can_require(follower)) follower.stage = FollowerStage::required;
    } else if (was_in_view || !is_acceptable(detect_fault(follower))) {
      demote_follower(follower);
    }
  }
  std::erase_if(followers_, [&](const auto& entry) {
    const VoterLink* link = state_.find_link(entry.second.member);
    return entry.second.stage == FollowerStage::catching_up &&
           (link == nullptr || link->get_silence(state_.get_running_time()) >= kAbsenceTimeout);
  });
  return eviction_count;
}

FollowerSet::FollowerState& FollowerSet::add_follower(VoterProcess process) {
  FollowerState& follower = followers_[process.id];
  if (follower.member != process) {
    follower = {};
    follower.member = process;
  }
  return follower;
}

void FollowerSet::demote_follower(FollowerState& follower) {
  const RunningTime now = state_.get_running_time();
  const bool is_flapping = follower.demotion_time && now - *follower.demotion_time < kFlapInterval;
  follower.backoff = is_flapping ? std::clamp(2 * follower.backoff, kNoiseLimit, kAbsenceTimeout) : Duration::zero();
  follower.demotion_time = now;
  follower.stage = FollowerStage::catching_up;
}

bool FollowerSet::can_follow(const VoterLink& link) const {
  if (link.address.id == state_.get_own_id() || link.get_process().incarnation == Incarnation{}) return false;
  // Responses may need the syncs of any voter of the view, even a retired one.
  const bool is_needed = state_.view->voters.contains(link.address.id) || !is_retired(state_, link);
  return state_.view->has_journal(link.address.id, link.get_journal().id) ||
         (state_.is_reachable(&link) && (needs_journal_ || (is_needed && !link.get_relay_state().is_leaving)));
}

bool FollowerSet::can_require(const FollowerState& follower) {
  const VoterLink* link = state_.find_link(follower.member);
  const FollowerProgress progress = get_progress(follower.member);
  if (!state_.is_responsive(link) || !is_acceptable(detect_fault(follower)) || !progress.is_streaming ||
      progress.lag > kNoiseLimit / 5 + link->get_control_round_trip()) {
    return false;
  }
  if (needs_journal_) return true;
  // A takeover without a standby costs more than a standby that flaps.
  const bool is_relay = !is_witness(follower.member.id);
  const Duration backoff =
      is_relay && state_.view->standbys.empty() ? std::min(follower.backoff, kNoiseLimit) : follower.backoff;
  return (!follower.demotion_time || state_.check_timeout(*follower.demotion_time, backoff)) &&
         link->get_relay_state().health != Health::stalled &&
         (state_.keeps_journals() || (is_relay && progress.reaches_engines));
}

bool FollowerSet::is_named(const FollowerState& follower, const View& view) const {
  const VoterLink* link = state_.find_link(follower.member);
  return view.has_standby(follower.member.to_member()) ||
         (link != nullptr && view.has_journal(follower.member.id, link->get_journal().id));
}

const FollowerSet::FollowerState* FollowerSet::find_follower(VoterId voter, JournalId journal) const {
  const auto entry = followers_.find(voter);
  const VoterLink* link = entry != followers_.end() ? state_.find_link(entry->second.member) : nullptr;
  return link != nullptr && link->get_journal().id == journal ? &entry->second : nullptr;
}

void FollowerSet::propose_followers() {
  View view = *state_.view;
  view.feature_level = state_.compute_feature_level();
  for (const auto& [id, link] : state_.links) {
    const JournalId journal = link.get_journal().id;
    const FollowerState* follower = find_follower(id, journal);
    const bool is_confirmed = follower != nullptr ? follower->stage != FollowerStage::catching_up &&
                                                        get_progress(follower->member).is_confirmed
                                                  : id == state_.get_own_id() && state_.progress.has_begun_epoch;
    if (state_.keeps_journals() && is_confirmed && journal != JournalId{} && is_acceptable(detect_fault(id, journal))) {
      view.journals[id] = journal;
    }
  }
  if (!view.has_journal_quorum()) view.journals.clear();
  evict_journals(view);
  for (const auto& [id, follower] : followers_) {
    if (is_witness(id) || follower.stage == FollowerStage::catching_up) continue;
    const Fault fault = detect_fault(follower);
    const FollowerProgress progress = get_progress(follower.member);
    if (fault.severity != Fault::Severity::none) {
      if (std::erase(view.standbys, follower.member.to_member()) > 0) report_eviction(id, fault);
    } else if (follower.stage == FollowerStage::required && progress.is_confirmed && progress.reaches_engines &&
               (!state_.keeps_journals() || is_named(follower, view)) && view.standbys.size() < kMaxRelayCount - 1) {
      view.standbys.push_back(follower.member.to_member());
    }
  }
  if (view == state_.view) return;
  ++view.sequence;
  state_.proposal = std::move(view);
}

void FollowerSet::evict_journals(View& view) {
  // The severity, the lag, the voter and the cause.
  std::vector<std::tuple<Fault::Severity, Duration, VoterId, std::string_view>> faults;
  for (const auto& [id, journal] : view.journals) {
    const auto [severity, cause] = detect_fault(id, journal);
    const FollowerState* follower = find_follower(id, journal);
    if (severity == Fault::Severity::none) continue;
    faults.emplace_back(severity, follower != nullptr ? get_progress(follower->member).lag : 0ms, id, cause);
  }
  // One absent journal blocks commits as well as several do, and each may yet supply the log.
  const auto is_absent = [&](VoterId voter) {
    return detect_fault(voter, view.journals.at(voter)).severity == Fault::Severity::absent;
  };
  if (faults.empty() || !view.remove_journals(is_absent)) return;
  std::ranges::sort(faults, std::greater());
  for (const auto& [severity, lag, id, cause] : faults) {
    const bool is_standby = followers_.contains(id) && followers_.at(id).stage == FollowerStage::listed;
    if (view.remove_journals(std::bind_front(std::equal_to(), id)) && !is_standby) {
      report_eviction(id, {severity, cause});
    }
  }
}

void FollowerSet::report_eviction(VoterId voter, Fault fault) {
  state_.add_notice(Notice::Severity::warning, "event=eviction {}={} cause={}", is_witness(voter) ? "witness" : "relay",
                    to_underlying(voter) % to_underlying(kFirstWitness), fault.cause);
}

FollowerSet::Fault FollowerSet::detect_fault(const FollowerState& follower) {
  using enum Fault::Severity;
  const VoterLink* link = state_.find_link(follower.member);
  if (link == nullptr) return {absent, "restarted_or_removed"};
  if (link->get_journal().has_failed) return {absent, "journal_failed"};
  // The takeover would have evicted it, if a quorum had remained.
  if (follower.stage != FollowerStage::listed && link->get_request_time() < start_time_ &&
      !state_.is_responsive(link)) {
    return {absent, "silent"};
  }
  // An active keeps the standbys to which it may soon hand over.
  constexpr double kMinProtectedAdvantage = 0.05;
  const bool is_better =
      !is_witness(follower.member.id) && compute_advantage(state_, link->get_relay_state()) > kMinProtectedAdvantage;
  const Duration delay = is_better ? kYieldDelay : Duration::zero();
  const Duration lag = get_progress(follower.member).lag;
  const Duration noise = std::max(link->get_longest_silence(state_.get_running_time()),
                                  std::min(link->estimate_worker_stall(state_.get_running_time()), kNoiseLimit));
  // While no commit waits for it, a silent follower may merely have a late heartbeat thread.
  const Duration timeout =
      std::max(state_.silence_timeout, lag < state_.silence_timeout / 2 ? kNoiseLimit : noise) * 3 / 2;
  if (link->get_silence(state_.get_running_time()) >= timeout + delay) return {absent, "silent"};
  if (lag >= lag_timeout_ + link->get_control_round_trip() + noise / 2 + delay) return {lagging, "log_lag"};
  if (is_retired(state_, *link)) return {tolerable, "restarted_or_removed"};
  if (link->get_relay_state().is_leaving) return {tolerable, "leaving"};
  if (is_slower_than_needed(*link)) return {tolerable, "slow_link"};
  return {};
}

FollowerSet::Fault FollowerSet::detect_fault(VoterId voter, JournalId journal) {
  if (const JournalReport& own = state_.voter.get_journal(); voter == state_.get_own_id() && journal == own.id) {
    return own.has_failed ? Fault{Fault::Severity::tolerable, "journal_failed"} : Fault{};
  }
  const FollowerState* follower = find_follower(voter, journal);
  return follower != nullptr ? detect_fault(*follower) : Fault{Fault::Severity::absent, "restarted_or_removed"};
}

bool FollowerSet::is_acceptable(Fault fault) const {
  return fault.severity <= (needs_journal_ ? Fault::Severity::tolerable : Fault::Severity::none);
}

bool FollowerSet::is_slower_than_needed(const VoterLink& link) const {
  const View& view = *state_.view;
  const auto is_faster = [&](auto voter) {
    const VoterLink* other = state_.find_link(voter);
    return state_.is_responsive(other) &&
           link.get_control_round_trip() > other->get_control_round_trip() + get_stall_limit();
  };
  const auto has_faster_journal = [&](VoterMember voter) {
    return view.journals.contains(voter.id) && is_faster(voter.id);
  };
  return link.get_control_round_trip() > get_stall_limit() &&
         (is_witness(link.address.id) || std::ranges::any_of(view.standbys, is_faster)) &&
         (view.journals.empty() || view.voters.has_quorum(has_faster_journal));
}

// When several standbys lag and none keeps up, or no follower does, the cause is the load or the active itself.
void FollowerSet::update_lag_timeout() {
  for (const FollowerStage min_stage : {FollowerStage::listed, FollowerStage::required}) {
    std::size_t follower_count = 0;
    std::size_t lagging_count = 0;
    for (const auto& [id, follower] : followers_) {
      follower_count += follower.stage >= min_stage ? 1 : 0;
      lagging_count += follower.stage >= min_stage && is_lagging(follower.member) ? 1 : 0;
    }
    // Followers that lag together do not catch up at the same instant.
    if (follower_count > 1 && lagging_count == follower_count) {
      common_lag_end_time_ = state_.get_running_time() + kNoiseLimit / 2;
    }
  }
  lag_timeout_ = std::max(get_stall_limit(), state_.get_running_time() < common_lag_end_time_ ? kGroupFaultDelay : 0ms);
}

bool FollowerSet::has_lagging_standby() const {
  return std::ranges::any_of(state_.view->standbys, std::bind_front(&FollowerSet::is_lagging, this));
}

FollowerProgress FollowerSet::get_progress(VoterProcess process) const {
  const auto progress = std::ranges::find(state_.progress.followers, process, &FollowerProgress::member);
  return progress != state_.progress.followers.end() ? *progress : FollowerProgress{};
}

void FollowerSet::fill_assignment(Assignment& assignment) const {
  for (const auto& [id, follower] : followers_) assignment.followers.push_back({follower.member, follower.stage});
  const auto has_unmatched_journal = [&](const View& view) {
    return std::ranges::any_of(view.journals, [&](const auto& entry) {
      const FollowerState* follower = find_follower(entry.first, entry.second);
      return follower != nullptr ? follower->stage == FollowerStage::catching_up
                                 : entry.first != state_.get_own_id() || entry.second != assignment.journal;
    });
  };
  const View& view = *state_.view;
  // A group that has just reached feature level 1 goes on with its standbys until the first journals are listed.
  assignment.commits_to_journals = !view.journals.empty() || (state_.keeps_journals() && is_recovery(view.cause));
  assignment.awaits_journal = (assignment.commits_to_journals && view.journals.empty()) ||
                              has_unmatched_journal(view) ||
                              (state_.proposal && has_unmatched_journal(*state_.proposal));
  if (view.feature_level >= FeatureLevel::release_0_3_1) {
    assignment.sync_voters = view.voters;
  } else if (view.voters.current.size() == 1 || view.voters.next.size() == 1) {
    assignment.sync_voters = VoterSets{{{state_.get_own_id()}}};
  }
}

}  // namespace pomona::failover
