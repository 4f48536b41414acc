#include "failover/view.hpp"

#include <algorithm>
#include <array>

namespace pomona::failover {
namespace {

// Indexed by EpochCause.
constexpr auto kCauseNames =
    std::to_array<std::string_view>({"unknown", "bootstrap", "recovery", "operator_recovery", "active_silent",
                                     "active_without_lease", "active_unhealthy", "switchover"});

}  // namespace

std::string_view to_string(EpochCause cause) { return kCauseNames.at(to_underlying(cause)); }

bool is_recovery(EpochCause cause) {
  return cause == EpochCause::bootstrap || cause == EpochCause::recovery || cause == EpochCause::operator_recovery;
}

bool View::has_journal(VoterId voter, JournalId journal) const {
  const auto entry = journals.find(voter);
  return entry != journals.end() && entry->second == journal;
}

bool View::has_journal_quorum() const {
  return voters.has_quorum([&](VoterMember voter) { return journals.contains(voter.id); });
}

bool View::remove_journals(const std::function<bool(VoterId)>& predicate) {
  if (!voters.has_quorum([&](VoterMember voter) { return journals.contains(voter.id) && !predicate(voter.id); })) {
    return false;
  }
  std::erase_if(journals, [&](const auto& entry) { return predicate(entry.first); });
  return true;
}

bool View::has_standby(Member member) const { return std::ranges::count(standbys, member) != 0; }

bool View::includes_relay(Member relay) const {
  return voters.contains(to_voter_id(relay.relay)) || active == relay || has_standby(relay);
}

std::vector<Member> View::get_members() const {
  std::vector<Member> members = standbys;
  members.push_back(active);
  return members;
}

}  // namespace pomona::failover
