#include "failover/voter_sets.hpp"

#include <fmt/format.h>

namespace pomona::failover {

std::string format_voter_name(VoterId voter) {
  return is_witness(voter) ? fmt::format("witness-{}", to_underlying(voter) - to_underlying(kFirstWitness))
                           : fmt::format("relay-{}", to_underlying(voter));
}

std::string format_voter_names(const std::vector<VoterMember>& voters) {
  std::vector<std::string> names(voters.size());
  std::ranges::transform(voters, names.begin(), format_voter_name, &VoterMember::id);
  return fmt::format("{}", fmt::join(names, ","));
}

std::vector<VoterMember> VoterSets::list_members() const {
  std::vector<VoterMember> members;
  std::ranges::set_union(current, next, std::back_inserter(members));
  return members;
}

bool VoterSets::contains(VoterMember voter) const {
  return std::ranges::count(current, voter) != 0 || std::ranges::count(next, voter) != 0;
}

bool VoterSets::contains(VoterId id) const {
  return std::ranges::count(current, id, &VoterMember::id) != 0 || std::ranges::count(next, id, &VoterMember::id) != 0;
}

TimePoint VoterSets::find_quorum_deadline(const GrantDeadlines& deadlines) const {
  TimePoint latest = TimePoint::min();
  for (const auto& candidate : deadlines) {
    const auto reaches_candidate = [&](VoterMember voter) {
      const auto entry = deadlines.find(voter);
      return entry != deadlines.end() && entry->second >= candidate.second;
    };
    if (candidate.second > latest && has_quorum(reaches_candidate)) latest = candidate.second;
  }
  return latest;
}

}  // namespace pomona::failover
