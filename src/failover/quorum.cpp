#include "failover/quorum.hpp"

#include "failover/witness_incarnation.hpp"

namespace pomona::failover {
namespace {

// Returns whether `relay` could forward the media that the active forwards.
bool can_forward_media(const GroupState& state, const VoterLink& relay) {
  const auto is_self = [&](const VoterLink& link) { return link.address.id == state.get_own_id(); };
  const auto get_engine_count = [&](const VoterLink& link) {
    return is_self(link) ? state.reachable_engine_count : link.get_relay_state().reachable_engine_count;
  };
  const VoterLink* active = state.view ? state.find_link(to_voter_id(state.view->active.relay)) : nullptr;
  return (is_self(relay) ? state.health : relay.get_relay_state().health) > Health::partial_media &&
         (!state.is_reachable(active) || get_engine_count(relay) >= get_engine_count(*active));
}

// The endpoints need not list all members of the store, so each voter's host may have one if any does.
bool may_store_lack_a_member(const GroupState& state) {
  const auto has_endpoint = [&](const auto& entry) {
    return std::ranges::count(state.config.store_addresses, entry.second.address.control.address) != 0;
  };
  return std::ranges::any_of(state.links, has_endpoint) &&
         !std::ranges::all_of(state.links, [&](const auto& entry) { return state.is_reachable(&entry.second); });
}

// Returns whether some relay gets a lease, and some can forward, if only the voters that satisfy `remains` go on.
bool can_continue(const GroupState& state, bool has_store, const LinkPredicate& remains) {
  const VoterSet& set = state.get_record()->sets.back();
  const auto is_available = [&](const VoterLink& link) { return state.is_reachable(&link) && remains(link); };
  const auto is_available_relay = [&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter);
    return !is_witness(voter.id) && link != nullptr && is_available(*link);
  };
  const auto can_forward = [&](VoterMember voter) {
    return is_available_relay(voter) && can_forward_media(state, *state.find_link(voter));
  };
  if (std::ranges::none_of(set.voters, can_forward)) return false;
  const std::size_t count = count_voters(state, set, is_available);
  // Among the available voters, or among the others.
  const auto can_challenge = [&](bool expected_availability) {
    const std::size_t side_count = expected_availability ? count : set.voters.size() - count;
    return std::ranges::any_of(set.challengers, [&](VoterMember challenger) {
      return is_available_relay(challenger) == expected_availability && !has_waived(state, set, challenger) &&
             (side_count > 1 || !set.needs_second_voter(challenger));
    });
  };
  return has_store ? count >= set.get_blocking_size() || can_challenge(true)
                   : count >= set.get_majority_size() && !can_challenge(false);
}

}  // namespace

std::size_t count_voters(const GroupState& state, const VoterSet& set, const LinkPredicate& predicate) {
  return std::ranges::count_if(set.voters, [&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter);
    return link != nullptr && predicate(*link);
  });
}

std::size_t count_replaced_voters(const GroupState& state, const VoterSet& set, const LinkPredicate& predicate) {
  return std::ranges::count_if(set.voters, [&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter.id);
    return link != nullptr && link->is_known() && !link->get_vote().has_vote_of(voter.incarnation) &&
           can_succeed_voter(link->get_vote().incarnation, voter) && predicate(*link) &&
           state.now >= link->get_first_reply_time() + kMaxLeaseDuration;
  });
}

bool has_reachable_majority(const GroupState& state, const VoterSet& set) {
  return count_voters(state, set, [&](const VoterLink& link) { return state.is_reachable(&link); }) >=
         set.get_majority_size();
}

bool has_responsive_majority(const GroupState& state, const VoterSet& set) {
  return count_voters(state, set, [&](const VoterLink& link) { return state.is_responsive(&link); }) >=
         set.get_majority_size();
}

const VoterLink* find_latest_vote(const GroupState& state, const LinkPredicate& predicate) {
  const auto get_order = [](const VoteReply& vote) { return std::pair(vote.accepted, vote.view->sequence); };
  const VoterLink* latest = nullptr;
  for (const auto& [id, link] : state.links) {
    if (link.get_vote().view && predicate(link) &&
        (latest == nullptr || get_order(link.get_vote()) > get_order(latest->get_vote()))) {
      latest = &link;
    }
  }
  return latest;
}

std::optional<RegisterValue> read_register(const GroupState& state, const Record& record,
                                           const LinkPredicate& has_promised) {
  const VoterLink* latest = find_latest_vote(state, has_promised);
  RegisterValue value{latest != nullptr ? latest->get_vote().view : std::nullopt};
  for (auto set = record.sets.rbegin(); set != record.sets.rend(); ++set) {
    const std::size_t blocking_size = set->get_blocking_size();
    if (const std::size_t count = count_voters(state, *set, has_promised); count < blocking_size) {
      const auto is_reachable = [&](const VoterLink& link) { return state.is_reachable(&link); };
      // Only the epochs of earlier sets have a known bound. A certain value is also worth waiting for.
      if (set == record.sets.rbegin() || count_voters(state, *set, is_reachable) >= blocking_size ||
          count + count_replaced_voters(state, *set, has_promised) < blocking_size) {
        return std::nullopt;
      }
      value.is_certain = false;
    }
    // That ballot's proposer has already done this for the earlier sets.
    if (latest != nullptr && latest->get_vote().accepted.generation >= set->generation) return value;
    value.is_certain &= !set->follows_lost_set;
  }
  value.is_certain = false;
  return value;
}

TimePoint find_quorum_deadline(const std::map<VoterId, TimePoint>& deadlines, std::size_t count) {
  TimePoint latest = count == 0 ? TimePoint::max() : TimePoint::min();
  for (const auto& entry : deadlines) {
    const std::size_t later_count =
        std::ranges::count_if(deadlines, [&](const auto& other) { return other.second >= entry.second; });
    if (later_count >= count) latest = std::max(latest, entry.second);
  }
  return latest;
}

bool has_waived(const GroupState& state, const VoterSet& set, VoterMember challenger) {
  const VoterLink* link = state.find_link(challenger.id);
  return link != nullptr && link->has_waived(challenger.incarnation, set.generation);
}

TimePoint find_unchallenged_time(const GroupState& state, const VoterSet& set) {
  const Record& record = *state.get_record();
  const auto get_confirmation_time = [&](VoterMember voter) {
    // Another incarnation would not remember a challenge.
    const VoterLink* link = state.find_link(voter);
    return link != nullptr && link->get_record_id() == record.id ? link->get_request_time() : TimePoint::min();
  };
  TimePoint store_time = state.is_record_stored() ? state.tracker.get_verification_time() : TimePoint::min();
  // Any relay's read shows the absence of a challenge.
  for (const auto& [id, link] : state.links) {
    if (link.get_record_id() == record.id) store_time = std::max(store_time, link.get_store_read_time());
  }
  TimePoint unchallenged_time = TimePoint::max();
  for (const VoterMember challenger : set.challengers) {
    if (has_waived(state, set, challenger)) continue;
    if (record.is_challenged) return TimePoint::min();
    TimePoint other_voters_time = set.needs_second_voter(challenger) ? TimePoint::max() : TimePoint::min();
    for (const VoterMember voter : set.voters) {
      if (voter != challenger) other_voters_time = std::min(other_voters_time, get_confirmation_time(voter));
    }
    unchallenged_time =
        std::min(unchallenged_time, std::max({store_time, get_confirmation_time(challenger), other_voters_time}));
  }
  return unchallenged_time;
}

QuorumStatus make_quorum_status(const GroupState& state) {
  const std::optional<Record>& record = state.get_record();
  const auto is_reachable_on = [&](const VoterLink& link, Network network) {
    return link.address.id == state.get_own_id() ? network == Network::control || state.health > Health::no_media
                                                 : link.is_reachable_on(network, state.get_running_time());
  };
  QuorumStatus status;
  for (const auto& [id, link] : state.links) {
    const bool is_member = record && std::ranges::count(record->sets.back().voters, link.get_voter()) != 0;
    const VoterStage stage = is_member ? VoterStage::voting : VoterStage::joining;
    status.voters.push_back({format_voter_name(id), state.is_reachable(&link) ? stage : VoterStage::unreachable,
                             is_reachable_on(link, Network::control), is_reachable_on(link, Network::media),
                             link.get_round_trip()});
  }
  const std::size_t voting_count = std::ranges::count(status.voters, VoterStage::voting, &VoterStatus::stage);
  status.has_quorum = record && voting_count >= record->sets.back().get_majority_size();
  if (!status.has_quorum) return status;

  status.tolerated_voter_failure_count = voting_count - record->sets.back().get_majority_size();
  const bool has_store = state.is_store_reachable() && state.is_record_stored();
  const auto is_not_active = [&](const VoterLink& link) {
    return state.view && link.address.id != to_voter_id(state.view->active.relay);
  };
  status.survives_active = can_continue(state, has_store, is_not_active);
  status.survives_active_and_store = can_continue(state, false, is_not_active);
  const bool keeps_store = has_store && !may_store_lack_a_member(state);
  status.survives_any_host = std::ranges::all_of(state.links, [&](const auto& failed) {
    return can_continue(state, keeps_store, [&](const VoterLink& link) {
      return link.address.control.address != failed.second.address.control.address;
    });
  });
  status.survives_control_network =
      can_continue(state, false, [&](const VoterLink& link) { return is_reachable_on(link, Network::media); });
  return status;
}

}  // namespace pomona::failover
