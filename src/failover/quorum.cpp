#include "failover/quorum.hpp"

#include "failover/voter_change.hpp"

namespace pomona::failover {
namespace {

bool contains_id(const std::vector<VoterId>& ids, const VoterLink& link) {
  return std::ranges::count(ids, link.address.id) != 0;
}

// A relay answers on the link that it has dialed, so both directions count.
bool is_connected(const VoterLink& relay, const VoterLink& voter) {
  return contains_id(relay.get_relay_state().connected_voters, voter) &&
         (is_witness(voter.address.id) || contains_id(voter.get_relay_state().connected_voters, relay));
}

// Returns whether `relay` gets a lease and can commit, if only the voters that satisfy `remains` go on.
bool can_take_over(const GroupState& state, const VoterSets& voters, const VoterLink& relay,
                   const LinkPredicate& remains) {
  const bool needs_journal = state.view && state.keeps_journals();
  return has_connected_quorum(state, voters, relay, [&](const VoterLink& link) {
    return remains(link) && has_working_disk(link) && (!needs_journal || is_journal_listed(state, &link));
  });
}

// Returns whether some relay can take over and forward, if each is left with the voters that satisfy `remains`.
bool can_continue(const GroupState& state, const VoterSets& voters,
                  const std::function<bool(const VoterLink& relay, const VoterLink& voter)>& remains) {
  return std::ranges::any_of(state.links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    return !is_witness(id) && voters.contains(id) && state.is_running(link) && remains(link, link) &&
           !link.get_journal().has_failed && can_forward_media(state, link) &&
           can_take_over(state, voters, link, std::bind_front(remains, std::cref(link)));
  });
}

// With every configured voter, the founders include each relay that could hold a lease, and each vote that still
// exists.
bool is_unanimous(const GroupState& state, const View* latest, const LinkPredicate& has_promised) {
  const auto has_joined = [&](VoterId id) {
    const VoterLink* link = state.find_link(id);
    // A voter that has lost its vote has also forgotten its grant.
    return link != nullptr && has_promised(*link) &&
           (latest == nullptr || latest->voters.contains(link->get_voter()) ||
            state.now >= link->get_first_reply_time() + kMaxLeaseDuration);
  };
  return std::ranges::all_of(state.list_configured_voters(), has_joined) && has_agreed_configuration(state) &&
         (latest == nullptr || std::ranges::all_of(latest->voters.list_members(), has_joined, &VoterMember::id));
}

VoterStage get_voter_stage(const GroupState& state, const VoterLink& link, const View* latest) {
  if (!state.is_reachable(&link)) return VoterStage::unreachable;
  if (!has_working_disk(link)) return VoterStage::disk_failed;
  const bool is_member = latest != nullptr && std::ranges::count(latest->voters.current, link.get_voter()) != 0;
  return is_member ? VoterStage::voting : VoterStage::joining;
}

}  // namespace

bool has_quorum(const GroupState& state, const VoterSets& voters, const LinkPredicate& predicate) {
  return voters.has_quorum([&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter);
    return link != nullptr && predicate(*link);
  });
}

bool has_writable_quorum(const GroupState& state, const VoterSets& voters) {
  return has_quorum(state, voters, [&](const VoterLink& link) { return state.is_writable(&link); });
}

bool has_connected_quorum(const GroupState& state, const VoterSets& voters, const VoterLink& relay,
                          const LinkPredicate& predicate) {
  return has_quorum(state, voters, [&](const VoterLink& link) {
    return state.is_running(link) && is_connected(relay, link) && predicate(link);
  });
}

bool has_working_disk(const VoterLink& link) {
  return link.get_vote().disk_state != DiskState::failed && !link.get_journal().has_failed &&
         !link.get_journal().has_disk_error;
}

bool can_forward_media(const GroupState& state, const VoterLink& relay) {
  const auto is_self = [&](const VoterLink& link) { return link.address.id == state.get_own_id(); };
  const auto get_delivery = [&](const VoterLink& link) {
    return is_self(link) ? state.delivery : link.get_relay_state().delivery;
  };
  const VoterLink* active = state.view ? state.find_link(to_voter_id(state.view->active.relay)) : nullptr;
  return (is_self(relay) ? state.health : relay.get_relay_state().health) == Health::healthy &&
         (!state.is_reachable(active) || can_replace_active(get_delivery(relay), get_delivery(*active)));
}

bool can_get_log(const GroupState& state, const View& view) {
  const VoterLink& own_link = state.links.at(state.get_own_id());
  const auto is_running = [&](const auto& entry) {
    const VoterLink* link = state.find_link(entry.first);
    return link != nullptr && state.is_running(*link);
  };
  const auto is_source = [&](const auto& entry) {
    return is_running(entry) && state.links.at(entry.first).get_journal().id == entry.second &&
           is_connected(own_link, state.links.at(entry.first));
  };
  return std::ranges::any_of(view.journals, is_source) || std::ranges::all_of(view.journals, [&](const auto& entry) {
           return is_running(entry) && state.links.at(entry.first).get_journal().id != entry.second;
         });
}

bool can_serve(const GroupState& state) {
  const View* latest = find_latest_view(state);
  const VoterLink& own_link = state.links.at(state.get_own_id());
  return latest != nullptr && latest->voters.contains(own_link.get_voter()) && state.health == Health::healthy &&
         !state.is_leaving && !own_link.get_journal().has_failed && can_get_log(state, *latest) &&
         has_connected_quorum(state, latest->voters, own_link, has_working_disk);
}

std::vector<Delivery> list_offers(const GroupState& state) {
  const Duration max_age = std::max(kNoiseLimit, 2 * kIdleIntervalCount * state.config.timers.heartbeat_interval);
  std::vector<Delivery> offers;
  for (const auto& [id, link] : state.links) {
    for (const auto& [relay, offer] : link.get_vote().offers) {
      const TimePoint time = link.get_request_time() - link.get_vote().relay_silences.at(relay);
      if (relay != state.config.self.relay && time > state.now - max_age) offers.push_back(offer);
    }
  }
  return offers;
}

bool may_be_superseded(const GroupState& state, const View& latest) {
  return state.network_epoch > latest.epoch &&
         std::ranges::any_of(latest.voters.list_members(), [&](VoterMember voter) {
           return !is_witness(voter.id) && !state.is_reachable(state.find_link(voter.id));
         });
}

bool is_journal_listed(const GroupState& state, const VoterLink* link) {
  return link != nullptr && state.view && state.view->has_journal(link->address.id, link->get_journal().id);
}

// A voter that has just been configured may hold a vote from another installation. So the search starts at this relay's
// vote, and follows only the voters that the view so far names, and the views that name this relay's voter.
const View* find_latest_view(const GroupState& state, const LinkPredicate& predicate) {
  const auto get_order = [](const VoteReply& vote) { return std::pair(vote.accepted, vote.view->sequence); };
  const VoterLink& own_link = state.links.at(state.get_own_id());
  const VoteReply* latest = own_link.get_vote().view ? &own_link.get_vote() : nullptr;
  for (bool has_advanced = true; std::exchange(has_advanced, false);) {
    for (const auto& [id, link] : state.links) {
      const VoteReply& vote = link.get_vote();
      if (!vote.view || (latest != nullptr && get_order(vote) <= get_order(*latest)) || !predicate(link)) continue;
      if (latest == nullptr || latest->view->voters.contains(link.get_voter()) ||
          vote.view->voters.contains(own_link.get_voter())) {
        latest = &vote;
        has_advanced = true;
      }
    }
  }
  return latest != nullptr ? &*latest->view : nullptr;
}

const View* find_latest_view(const GroupState& state) {
  return find_latest_view(state, [](const VoterLink&) { return true; });
}

std::optional<RegisterValue> read_register(const GroupState& state, const LinkPredicate& has_promised, bool is_forced) {
  const View* latest = find_latest_view(state, has_promised);
  RegisterValue value{latest != nullptr ? std::optional(*latest) : std::nullopt};
  if (latest != nullptr && has_quorum(state, latest->voters, has_promised) && !may_be_superseded(state, *latest)) {
    return value;
  }
  if (!(is_forced ? has_promised(state.links.at(state.get_own_id())) : is_unanimous(state, latest, has_promised))) {
    return std::nullopt;
  }
  for (const auto& [id, link] : state.links) {
    // A voter that is being removed may have the only intact journal. It leaves by an ordinary change afterwards.
    const bool is_member = link.is_configured || (latest != nullptr && latest->voters.contains(id));
    if (is_member && has_promised(link)) value.founders.push_back(link.get_voter());
  }
  return value;
}

QuorumStatus make_quorum_status(const GroupState& state) {
  const View* latest = find_latest_view(state);
  const std::vector<VoterId> media_voters = state.list_media_voters();
  const auto is_not_active = [&](const VoterLink& link) {
    return state.view && link.address.id != to_voter_id(state.view->active.relay);
  };
  QuorumStatus status;
  for (const auto& [id, link] : state.links) {
    status.voters.push_back(
        {format_voter_name(id), get_voter_stage(state, link, latest),
         id == state.get_own_id() || link.is_reachable_on(Network::control, state.get_running_time()),
         contains_id(media_voters, link), link.get_round_trip(), is_journal_listed(state, &link),
         latest != nullptr && latest->voters.contains(id) && is_omitted(state, id)});
    if (!is_witness(id) && (latest == nullptr || !can_take_over(state, latest->voters, link, is_not_active))) {
      status.relays_without_quorum.push_back(static_cast<RelayId>(id));
    }
  }
  status.has_quorum = latest != nullptr && has_writable_quorum(state, latest->voters);
  if (!status.has_quorum) return status;

  const VoterSets& voters = latest->voters;
  const auto is_working = [&](VoterMember voter) {
    const VoterLink* link = state.find_link(voter);
    return state.is_reachable(link) && has_working_disk(*link);
  };
  status.tolerated_voter_failure_count = std::max(voters.count_spare_voters(is_working), 0);
  status.survives_active =
      can_continue(state, voters, [&](const VoterLink&, const VoterLink& link) { return is_not_active(link); });
  status.survives_any_host = std::ranges::all_of(state.links, [&](const auto& failed) {
    return can_continue(state, voters, [&](const VoterLink&, const VoterLink& link) {
      return link.address.control.address != failed.second.address.control.address;
    });
  });
  status.survives_control_network = can_continue(state, voters, [](const VoterLink& relay, const VoterLink& link) {
    return contains_id(relay.get_relay_state().media_voters, link);
  });
  return status;
}

}  // namespace pomona::failover
