#include "failover/voter_change.hpp"

#include "failover/quorum.hpp"

namespace pomona::failover {
namespace {

// With fewer, the failure of any voter stops the group.
constexpr std::size_t kMinFaultTolerantVoterCount = 3;

bool are_peers_satisfied(const GroupState& state, const std::predicate<RelayState> auto& predicate) {
  return std::ranges::all_of(state.links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    return is_witness(id) || !link.is_configured || !state.is_reachable(&link) || predicate(link.get_relay_state());
  });
}

// A witness that some relay knows at another address would count against that relay's election.
bool can_admit_voter(const GroupState& state, const VoterLink& link) {
  const auto has_same_witness = [&](const RelayState& relay) {
    const auto entry = relay.witness_fingerprints.find(link.address.id);
    return entry == relay.witness_fingerprints.end() || entry->second == get_fingerprint(link.get_vote().incarnation);
  };
  // Having accepted the view, it has caught up, and has overwritten any vote from another installation.
  return link.is_configured && state.is_responsive(&link) && link.get_vote().disk_state == DiskState::synced &&
         link.get_vote().view == state.view && are_peers_satisfied(state, has_same_witness);
}

// Returns `current` with the new incarnations of its voters, and with the configured ids if `changes_ids`.
std::vector<VoterMember> select_voters(const GroupState& state, const std::vector<VoterMember>& current,
                                       bool changes_ids) {
  std::map<VoterId, Incarnation> incarnations;
  for (const auto& [id, incarnation] : current) {
    const VoterLink* link = state.find_link(id);
    if (!changes_ids || (link != nullptr && link->is_configured)) incarnations[id] = incarnation;
  }
  for (const auto& [id, link] : state.links) {
    if ((changes_ids || incarnations.contains(id)) && can_admit_voter(state, link)) {
      incarnations[id] = link.get_vote().incarnation;
    }
  }
  std::vector<VoterMember> voters;
  voters.reserve(incarnations.size());
  for (const auto& [id, incarnation] : incarnations) voters.push_back({id, incarnation});
  return voters;
}

}  // namespace

bool has_agreed_configuration(const GroupState& state) {
  const std::vector<VoterId> ids = state.list_configured_voters();
  return are_peers_satisfied(state, [&](const RelayState& relay) { return relay.configured_voters == ids; });
}

bool is_omitted(const GroupState& state, VoterId voter) {
  return std::ranges::any_of(state.links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    return !is_witness(id) && state.is_running(link) &&
           std::ranges::count(link.get_relay_state().configured_voters, voter) == 0;
  });
}

bool is_retired(const GroupState& state, const VoterLink& link) {
  if (link.is_configured) return false;
  const VoterSets& voters = state.view->voters;
  const auto is_ready = [&](VoterId id) {
    return voters.contains(id) || is_journal_listed(state, state.find_link(id));
  };
  return !state.keeps_journals() || voters.is_joint() || !voters.contains(link.address.id) ||
         (has_agreed_configuration(state) && std::ranges::all_of(state.list_configured_voters(), is_ready));
}

std::optional<VoterSets> plan_voter_change(const GroupState& state) {
  const VoterSets& voters = state.view->voters;
  if (voters.is_joint()) {
    // What was acknowledged so far may be on the disks of only the old voters.
    const bool awaits_sync =
        state.view->feature_level >= FeatureLevel::release_0_3_1 && state.progress.synced_voters != voters;
    return awaits_sync ? std::nullopt : std::optional(VoterSets{voters.next});
  }
  // Release 0.2.0 counts the voters of its record, whatever the view says.
  if (state.view->feature_level < FeatureLevel::release_0_3) return std::nullopt;
  VoterSets joint{voters.current, select_voters(state, voters.current, has_agreed_configuration(state))};
  const std::size_t configured_count = state.config.voters.size() + 1;
  const auto is_needed = [&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter);
    return link != nullptr && !link->is_configured && link->get_silence(state.get_running_time()) < kAbsenceTimeout &&
           (joint.next.size() < configured_count || !is_retired(state, *link));
  };
  if (joint.next.size() < std::min(kMinFaultTolerantVoterCount, configured_count) ||
      std::ranges::any_of(voters.current, is_needed)) {
    joint.next = select_voters(state, voters.current, false);
  }
  if (joint.next == joint.current || !has_writable_quorum(state, joint) ||
      !joint.has_quorum([&](VoterMember voter) { return is_journal_listed(state, state.find_link(voter.id)); })) {
    return std::nullopt;
  }
  return joint;
}

bool is_valid_voter_change(const VoterSets& previous, const VoterSets& next) {
  return next == previous ||
         (previous.is_joint() ? next == VoterSets{previous.next} : next.current == previous.current);
}

}  // namespace pomona::failover
