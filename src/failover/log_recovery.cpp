#include "failover/log_recovery.hpp"

#include "failover/quorum.hpp"

namespace pomona::failover {
namespace {

// Returns whether this relay has discarded its vote only for a change of [virtual_endpoints], and the voters are the
// same.
bool continues_discarded_view(const GroupState& state) {
  const Vote& vote = state.config.stored_vote;
  return vote.view && !vote.view->journals.empty() && !vote.view->voters.is_joint() && vote.virtual_endpoints &&
         vote.virtual_endpoints != state.config.virtual_endpoints &&
         std::ranges::equal(vote.view->voters.current, state.view->voters.current, {}, &VoterMember::id,
                            &VoterMember::id);
}

}  // namespace

bool LogRecovery::poll() {
  if (is_complete()) return true;
  const View& view = *state_.view;
  const JournalId own_journal = state_.voter.get_journal().id;
  // Without journals, the view says which processes have the log.
  const bool has_log =
      view.journals.empty() ? !is_recovery(view.cause) : view.has_journal(state_.get_own_id(), own_journal);
  if (has_log || (source_ && state_.progress.has_fetched_log)) {
    complete_recovery();
    return true;
  }
  if (own_journal == JournalId{}) return false;

  if (state_.progress.fetched_message_count > fetched_message_count_) progress_time_ = state_.get_running_time();
  fetched_message_count_ = std::max(fetched_message_count_, state_.progress.fetched_message_count);
  const VoterLink* link = source_ ? state_.find_link(source_->process) : nullptr;
  const bool was_waiting = std::exchange(is_waiting_, (link == nullptr || link->get_journal().has_failed) &&
                                                          state_.check_timeout(progress_time_, kAbsenceTimeout));
  if (is_waiting_ && !was_waiting) {
    state_.add_notice(Notice::Severity::error, "event=waiting_for_journals missing={}",
                      format_voter_names(list_awaited_voters()));
  }
  if (link == nullptr || link->get_journal().id != source_->journal ||
      link->get_silence(state_.get_running_time()) >= kNoiseLimit ||
      state_.check_timeout(std::max(progress_time_, selection_time_), kGroupFaultDelay)) {
    select_source();
  }
  return is_complete();
}

void LogRecovery::select_source() {
  attempt_count_ += source_ ? 1 : 0;
  selection_time_ = state_.get_running_time();
  const std::optional<LogSource> previous = std::exchange(source_, std::nullopt);
  const VoterLink* link = find_listed_source();
  may_lack_commits_ = link == nullptr;
  may_lack_changes_ = may_lack_commits_ && (is_forced_ || !has_intact_quorum());
  if (may_lack_commits_ && (is_forced_ || list_awaited_voters().empty())) link = find_newest_source();
  if (link == nullptr) return;
  check_invariant(!may_lack_commits_ || is_forced_ ||
                      std::ranges::all_of(state_.view->journals,
                                          [&](const auto& entry) {
                                            return state_.find_link(entry.first)->get_journal().id != entry.second;
                                          }),
                  "an unlisted log is used only once every listed journal is lost");
  source_ = {link->get_process(), link->get_journal().id};
  if (source_ != previous && state_.view->cause != EpochCause::bootstrap) {
    state_.add_notice(may_lack_changes_ ? Notice::Severity::warning : Notice::Severity::info,
                      "event=log_source epoch={} voter={} may_lack_changes={}", to_underlying(state_.view->epoch),
                      format_voter_name(link->address.id), may_lack_changes_);
  }
  if (link->address.id != state_.get_own_id()) return;
  source_.reset();
  complete_recovery();
}

const VoterLink* LogRecovery::find_listed_source() const {
  std::vector<const VoterLink*> links;
  for (const auto& [id, link] : state_.links) {
    if (state_.is_reachable(&link) && state_.view->has_journal(id, link.get_journal().id) &&
        !(is_forced_ && link.get_journal().has_failed)) {
      links.push_back(&link);
    }
  }
  // A witness has no other work, while a relay that has lost the election may be unwell.
  std::ranges::stable_sort(links, {}, [](const VoterLink* link) {
    return std::pair(link->get_journal().has_failed, !is_witness(link->address.id));
  });
  return links.empty() ? nullptr : links[attempt_count_ % links.size()];
}

const VoterLink* LogRecovery::find_newest_source() const {
  const auto get_position = [](const VoterLink& link) {
    return std::pair(link.get_journal().last_epoch, link.get_journal().last_index);
  };
  const VoterLink* newest = state_.find_link(state_.get_own_id());
  if (!has_reported(newest)) return nullptr;
  for (const auto& [id, link] : state_.links) {
    if (has_reported(&link) && get_position(link) > get_position(*newest) &&
        !(is_forced_ && link.get_journal().has_failed)) {
      newest = &link;
    }
  }
  return newest;
}

bool LogRecovery::has_intact_quorum() const {
  // A view without journals is a founding, whose voters need not be those that have synced the changes.
  return (!state_.view->journals.empty() || continues_discarded_view(state_)) &&
         has_quorum(state_, state_.view->voters,
                    [&](const VoterLink& link) { return has_reported(&link) && link.get_journal().is_intact; });
}

std::vector<VoterMember> LogRecovery::list_awaited_voters() const {
  const View& view = *state_.view;
  std::vector<VoterMember> voters;
  for (const auto& [id, journal] : view.journals) {
    const VoterLink* link = state_.find_link(id);
    if (!has_reported(link) || link->get_journal().id == journal) voters.push_back({id});
  }
  // Without a quorum of intact journals, any other voter may have the last copy of an acknowledged change.
  const bool needs_all_voters =
      voters.empty() && view.feature_level >= FeatureLevel::release_0_3_1 && !has_intact_quorum();
  if (!view.journals.empty() && !needs_all_voters) return voters;
  voters = view.voters.list_members();
  std::erase_if(voters, [&](VoterMember voter) {
    const VoterLink* link = state_.find_link(voter.id);
    // At feature level 0 nothing is promised, and release 0.2.0 has no journal.
    return has_reported(link) ||
           (!state_.keeps_journals() && !(state_.is_reachable(link) && link->get_journal().id != JournalId{}));
  });
  return voters;
}

bool LogRecovery::has_reported(const VoterLink* link) const {
  return state_.is_reachable(link) && link->get_request_time() >= start_time_ &&
         link->get_journal().id != JournalId{} &&
         (is_witness(link->address.id) || link->get_journal().epoch >= state_.view->epoch);
}

// Anchors and tombstones are in group time, so the clock has to come with the log.
void LogRecovery::complete_recovery() {
  ClockTracker& tracker = state_.clock_tracker;
  if (source_ || !tracker.is_valid()) tracker.set_clock(state_.journal_clock.value_or(tracker.get_clock()));
  // Heartbeats carry only a positive time. A wall clock that is years behind gives none, and the log makes up the rest.
  if (tracker.get_clock().to_group_time(state_.now) < 0s) tracker.set_clock({state_.now});
  source_.reset();
  is_waiting_ = false;
  journal_ = state_.voter.get_journal().id;
}

bool LogRecovery::has_lost_journal() const {
  return journal_.value_or(JournalId{}) != JournalId{} && journal_ != state_.voter.get_journal().id;
}

std::optional<Member> LogRecovery::find_replacement() const {
  const bool is_stuck = (source_ || state_.voter.get_journal().id == JournalId{}) && !is_waiting_ &&
                        state_.check_timeout(progress_time_, kAbsenceTimeout);
  if (!is_stuck && !state_.is_leaving) return std::nullopt;
  // The relays take turns in the order of their ids.
  std::optional<Member> replacement;
  for (const auto& [id, link] : state_.links) {
    if (is_witness(id) || id == state_.get_own_id() || !has_reported(&link) || link.get_relay_state().is_leaving) {
      continue;
    }
    if (id > state_.get_own_id()) return link.get_member();
    replacement = replacement.value_or(link.get_member());
  }
  return replacement;
}

void LogRecovery::fill_assignment(Assignment& assignment) const {
  assignment.log_source = source_;
  assignment.journal = journal_.value_or(JournalId{});
  assignment.may_lack_commits = is_complete() && may_lack_commits_;
  assignment.may_lack_changes = is_complete() && may_lack_changes_;
}

}  // namespace pomona::failover
