#include "failover/reconfiguration.hpp"

#include <utility>

#include "failover/record_history.hpp"
#include "failover/witness_incarnation.hpp"

namespace pomona::failover {
namespace {

// At least half as many changes of the active are possible during an outage of the store.
constexpr std::uint32_t kReservedEpochCount = 256;
// Above the floor of a new set. It is small, because every change of the voters uses it up.
constexpr std::uint32_t kMinReservedEpochCount = 8;

Epoch add_epochs(Epoch epoch, std::uint32_t count) { return Epoch{to_underlying(epoch) + count}; }

// Returns a copy of the known record, or of an empty one, as its successor.
Record make_next_record(const GroupState& state) {
  const Incarnation author = state.config.self.incarnation;
  Record record =
      state.get_record().value_or(Record{.origin = author, .virtual_endpoints = state.config.virtual_endpoints});
  record.id = {record.id.generation + 1, author};
  const std::optional<RecordTracker::StoredValue>& stored = state.tracker.get_value();
  if (stored && stored->version_1_view)
    record.epoch_limit = std::max(record.epoch_limit, stored->version_1_view->epoch);
  return record;
}

std::vector<RelayId> list_configured_relays(const GroupState& state) {
  std::vector<RelayId> relays;
  for (const auto& [id, link] : state.links) {
    if (!is_witness(id)) relays.push_back(static_cast<RelayId>(id));
  }
  return relays;
}

// Returns whether every voter has answered, or has had `timeout` to name a record that the store has lost.
bool has_consulted_voters(GroupState& state, Duration timeout) {
  return std::ranges::all_of(state.links, [](const auto& entry) { return entry.second.is_known(); }) ||
         state.check_timeout(RunningTime{}, timeout);
}

bool is_absent(const GroupState& state, const VoterLink& link) {
  const VoterId id = link.address.id;
  return link.get_silence(state.get_running_time()) >= kAbsenceTimeout &&
         (is_witness(id) || !state.was_relay_seen(static_cast<RelayId>(id), state.now - kAbsenceTimeout));
}

bool has_same_voter(const RelayState& relay, const VoterLink& voter) {
  const auto host = relay.witness_host_ids.find(voter.address.id);
  return std::ranges::count(relay.configured_voters, voter.address.id) != 0 &&
         (host == relay.witness_host_ids.end() || !voter.is_known() ||
          host->second == get_witness_host_id(voter.get_vote().incarnation));
}

// A voter that some relay has no address for, or the address of another host, would count against that relay's
// election.
bool is_configured_everywhere(const GroupState& state, VoterId voter) {
  return voter == state.get_own_id() || std::ranges::all_of(state.links, [&](const auto& entry) {
           const auto& [id, link] = entry;
           return is_witness(id) || !state.is_reachable(&link) ||
                  has_same_voter(link.get_relay_state(), state.links.at(voter));
         });
}

// With witnesses, the failure of one host must not make the lease depend on the store, and two voters that are half of
// the set need no challenge.
bool may_challenge(const GroupState& state, const VoterSet& set, VoterMember relay) {
  if (is_witness(relay.id)) return false;
  if (!is_witness(set.voters.back().id)) return true;
  const VoterLink& link = state.links.at(relay.id);
  if (relay.incarnation == Incarnation{}) return !link.get_relay_state().is_leaving;
  return set.get_blocking_size() > 2 && std::ranges::none_of(set.voters, [&](VoterMember voter) {
           return voter != relay && state.links.at(voter.id).address.control.address == link.address.control.address;
         });
}

// Returns a set of the voters that answer. If it follows a working set `previous`, it also keeps those that are silent
// but not yet absent, and omits the relays that are about to exit.
VoterSet select_voters(const GroupState& state, const std::vector<VoterMember>& previous) {
  VoterSet set;
  for (const auto& [id, link] : state.links) {
    const auto member = std::ranges::find(previous, id, &VoterMember::id);
    if (is_absent(state, link) || !is_configured_everywhere(state, id)) continue;
    // A new witness may yet discard its incarnation when it learns the record.
    if (is_witness(id) && !previous.empty() && member == previous.end() &&
        link.get_record_id() != state.get_record()->id) {
      continue;
    }
    std::optional<VoterMember> voter = member != previous.end() ? std::optional(*member) : std::nullopt;
    if (state.is_responsive(&link)) voter = link.get_voter();
    const bool exits_first =
        link.get_relay_state().is_leaving && id != state.get_own_id() && !state.may_exit_without_successor();
    if (exits_first && !previous.empty()) voter.reset();
    if (voter) set.voters.push_back(*voter);
    // A relay that has only just gone silent may return, with or without its state, to find this one dead.
    if (!voter || link.get_relay_state().reaches_store) set.challengers.push_back(voter.value_or(VoterMember{id}));
  }
  std::erase_if(set.challengers, [&](VoterMember challenger) { return !may_challenge(state, set, challenger); });
  return set;
}

Record append_set(Record record, VoterSet set) {
  set.generation = record.id.generation;
  set.epoch_floor = record.epoch_limit;
  record.epoch_limit =
      add_epochs(record.epoch_limit, record.sets.empty() ? kReservedEpochCount : kMinReservedEpochCount);
  record.is_challenged = false;
  record.sets.push_back(std::move(set));
  return record;
}

// A full list of sets must not stop the group for good, so a current set that can never have a majority again makes
// room.
Record append_reachable_set(const GroupState& state) {
  Record record = make_next_record(state);
  VoterSet set = select_voters(state, {});
  const auto is_later_than_record = [&](const VoterLink& link) {
    return link.get_request_time() > state.tracker.get_change_time();
  };
  set.follows_lost_set =
      record.sets.size() == kMaxSetCount &&
      count_replaced_voters(state, record.sets.back(), is_later_than_record) >= record.sets.back().get_blocking_size();
  if (set.follows_lost_set) record.sets.pop_back();
  return append_set(std::move(record), std::move(set));
}

// Returns whether a voter knows a newer record, which this relay would have adopted unless it were foreign.
bool has_voter_with_foreign_record(const GroupState& state) {
  const RecordId known_id = state.get_record() ? state.get_record()->id : RecordId{};
  return std::ranges::any_of(state.links, [&](const auto& entry) { return entry.second.get_record_id() > known_id; });
}

// Of two sides that refuse each other, only the one with more relays may start the group.
bool is_outnumbered(const GroupState& state) {
  const std::size_t relay_count = std::ranges::count_if(
      state.links, [&](const auto& entry) { return !is_witness(entry.first) && state.is_reachable(&entry.second); });
  return state.mismatched_peers.size() >= relay_count;
}

// With witnesses, an isolated relay does not mistake an emptied store for a new group.
std::optional<Record> plan_first_record(GroupState& state) {
  const RecordTracker::StoredValue& stored = *state.tracker.get_value();
  if (stored.version_1_view) return make_replacement_record(state);
  if (stored.text || state.is_other_version_running() || has_voter_with_foreign_record(state) ||
      is_outnumbered(state) || !has_consulted_voters(state, kAbsenceTimeout)) {
    return std::nullopt;
  }
  Record record = make_replacement_record(state);
  const bool has_witnesses = is_witness(state.links.rbegin()->first);
  if (has_witnesses && 2 * record.sets.back().voters.size() < state.links.size()) return std::nullopt;
  return record;
}

// Returns whether this relay may replace every set, together with the other voters that satisfy `predicate`.
bool can_replace_sets(const GroupState& state, const LinkPredicate& predicate) {
  const VoterMember self{state.get_own_id(), state.voter.get_incarnation()};
  const auto is_second_voter = [&](const VoterLink& link) { return link.address.id != self.id && predicate(link); };
  return std::ranges::all_of(state.get_record()->sets, [&](const VoterSet& set) {
    return set.has_challenger(self) && set.generation > state.voter.get_waived_generation() &&
           (!set.needs_second_voter(self) || count_voters(state, set, is_second_voter) > 0);
  });
}

std::optional<Record> plan_challenge(GroupState& state) {
  if (!can_replace_sets(state, [&](const VoterLink& link) { return state.is_reachable(&link); })) return std::nullopt;
  Record record = make_next_record(state);
  if (!std::exchange(record.is_challenged, true)) return record;
  const RecordId challenge_id = state.get_record()->id;
  if (state.challenge_start.first != challenge_id) {
    const auto knows_challenge = [&](const VoterLink& link) {
      return link.get_record_id() == challenge_id && link.get_request_time() >= state.tracker.get_change_time();
    };
    if (!can_replace_sets(state, knows_challenge)) return std::nullopt;
    state.challenge_start = {challenge_id, state.now};
  }
  if (!state.check_deadline(state.challenge_start.second + kMaxLeaseDuration)) return std::nullopt;
  return make_replacement_record(state);
}

}  // namespace

std::optional<Member> find_version_1_member(const GroupState& state) {
  const std::optional<RecordTracker::StoredValue>& stored = state.tracker.get_value();
  if (!stored || !stored->version_1_view) return std::nullopt;
  for (const Member member : stored->version_1_view->get_members()) {
    // A reply is in this protocol version, and the runs of one relay do not overlap.
    const VoterLink* link = state.find_link(to_voter_id(member.relay));
    if (link == nullptr || link->get_request_time() <= state.tracker.get_change_time()) return member;
  }
  return std::nullopt;
}

bool is_removed_from_group(const GroupState& state) {
  const Member self = state.config.self;
  if (!state.get_record() || std::ranges::count(state.get_record()->relays, self.relay) != 0) return false;
  // The view can list a new relay while the store is down.
  const VoterLink* latest = find_latest_vote(state, [](const VoterLink&) { return true; });
  return latest == nullptr || std::ranges::count(latest->get_vote().view->get_members(), self) == 0;
}

bool is_stored_value_unusable(const GroupState& state) {
  const std::optional<RecordTracker::StoredValue>& stored = state.tracker.get_value();
  return stored && (!stored->error.empty() || (stored->record && state.is_foreign(*stored->record)));
}

std::string describe_unusable_value(const GroupState& state) {
  if (!is_stored_value_unusable(state)) return "";
  const RecordTracker::StoredValue& stored = *state.tracker.get_value();
  if (!stored.record) return stored.error;
  return fmt::format(
      "the record belongs to a group with {}, but this relay has {}; check group, etcd.key_prefix and "
      "[virtual_endpoints]",
      format_endpoint_space(stored.record->virtual_endpoints), format_endpoint_space(state.config.virtual_endpoints));
}

bool needs_record_replacement(const GroupState& state) {
  return (is_stored_value_unusable(state) || has_voter_with_foreign_record(state)) && state.is_store_reachable() &&
         state.reaches_all_relays();
}

std::optional<Record> plan_maintenance(const GroupState& state) {
  Record record = make_next_record(state);
  if (record.id.generation <= state.refused_generation + 1) {
    record.id.generation = state.refused_generation + 1;
    return record;
  }
  const VoterSet current = record.sets.back();
  record.relays = list_configured_relays(state);
  const bool needs_cleanup =
      record.sets.size() > 1 || record.is_challenged || record.relays != state.get_record()->relays;
  record.sets = {current};
  record.is_challenged = false;

  VoterSet set = select_voters(state, current.voters);
  if (set.voters != current.voters || set.challengers != current.challengers ||
      std::ranges::any_of(set.challengers, [&](VoterMember relay) { return has_waived(state, current, relay); })) {
    if (has_reachable_majority(state, set)) return append_set(std::move(record), std::move(set));
  }
  if (needs_cleanup) return record;
  return plan_epoch_reservation(state, add_epochs(state.view->epoch, kReservedEpochCount / 2));
}

std::optional<Record> plan_epoch_reservation(const GroupState& state, Epoch epoch) {
  if (epoch <= state.get_record()->epoch_limit) return std::nullopt;
  Record record = make_next_record(state);
  record.epoch_limit = add_epochs(epoch, kReservedEpochCount / 2);
  return record;
}

std::optional<Record> plan_new_quorum(GroupState& state, const LinkPredicate& would_promise) {
  if (!state.tracker.get_value()) return std::nullopt;
  if (!state.get_record()) return plan_first_record(state);
  if (!state.is_record_stored()) return std::nullopt;
  Record record = append_reachable_set(state);
  if (record.sets.size() <= kMaxSetCount && read_register(state, record, would_promise)) return record;
  const bool can_wait_for_voters =
      has_reachable_majority(state, state.get_record()->sets.back()) ||
      (record.sets.size() <= kMaxSetCount &&
       read_register(state, record, [&](const VoterLink& link) { return state.is_reachable(&link); }));
  return can_wait_for_voters ? std::nullopt : plan_challenge(state);
}

Record make_replacement_record(const GroupState& state) {
  Record record = make_next_record(state);
  record.sets.clear();
  record.relays = list_configured_relays(state);
  // Witnesses order records by generation alone, and engines and guards may know the epochs of a foreign record.
  for (const auto& [id, link] : state.links) {
    record.id.generation = std::max(record.id.generation, link.get_record_id().generation + 1);
  }
  if (const std::optional<Record>& stored = state.tracker.get_value()->record) {
    record.id.generation = std::max(record.id.generation, stored->id.generation + 1);
    record.epoch_limit = std::max(record.epoch_limit, stored->epoch_limit);
  }
  return append_set(std::move(record), select_voters(state, {}));
}

void adopt_stored_record(GroupState& state) {
  const std::optional<RecordTracker::StoredValue>& stored = state.tracker.get_value();
  if (!stored || !stored->record) return;
  const std::optional<Record>& known = state.get_record();
  if (known ? known->origin == stored->record->origin : has_consulted_voters(state, kNoiseLimit)) {
    if (admit_record(state, *stored->record)) state.voter.learn_record(*stored->record);
  }
}

void compare_stores(GroupState& state) {
  if (!state.get_record()) return;
  const bool is_stored_elsewhere = std::ranges::any_of(state.links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    return id != state.get_own_id() && state.is_reachable(&link) && link.get_record_id() == state.get_record()->id &&
           link.get_relay_state().store_state == StoreState::current;
  });
  const bool has_answer = state.tracker.is_store_reachable(state.get_running_time());
  if (!is_stored_elsewhere || !has_answer || state.is_record_stored()) {
    state.store_disagreement_time.reset();
    if (state.is_record_stored()) state.is_store_mismatched = false;
    return;
  }
  // After a restore of the store, the other relay notices the loss with its next read. A slow answer may be to a
  // read from before the record was written.
  state.store_disagreement_time = state.store_disagreement_time.value_or(state.now);
  if (state.check_deadline(*state.store_disagreement_time + kMaxLeaseDuration) &&
      state.tracker.get_verification_time() > *state.store_disagreement_time &&
      !std::exchange(state.is_store_mismatched, true)) {
    state.add_notice(Notice::Severity::error,
                     "event=etcd_mismatch reason=\"a peer finds the group's record in etcd, and this relay does not; "
                     "check etcd.key_prefix and etcd.endpoints\"");
  }
}

void repair_store(GroupState& state, bool has_lease) {
  if (!state.get_record() || !state.tracker.get_value() || state.is_store_mismatched || state.is_record_stored())
    return;
  // The majority may have replaced the record of a minority, which could then challenge it unopposed.
  const auto is_reachable = [&](const auto& entry) { return state.is_reachable(&entry.second); };
  if (!has_lease && 2 * std::ranges::count_if(state.links, is_reachable) < std::ssize(state.links)) return;
  if (has_lease ||
      (!find_version_1_member(state) && !is_stored_value_unusable(state) && !state.store_disagreement_time &&
       state.check_deadline(state.tracker.get_change_time() + kMaxLeaseDuration))) {
    state.tracker.request_write(*state.get_record());
  }
}

void update_waiver(GroupState& state) {
  const std::optional<Record>& record = state.get_record();
  // Under a challenge, this relay's replacement of the set may already be on its way to the store.
  if (!record || record->is_challenged || record->sets.back().challengers.empty() || !state.has_lost_store()) return;
  // Without a majority the waiver helps nobody, and this relay needs its right when the store returns.
  if (has_reachable_majority(state, record->sets.back())) state.voter.waive_challenges(record->sets.back().generation);
}

}  // namespace pomona::failover
