#include "failover/recovery.hpp"

namespace pomona::failover {
namespace {

// `member` existed at `known_at`.
bool has_ended(const GroupState& state, Member member, TimePoint known_at) {
  if (member.relay == state.config.self.relay) {
    return member != state.config.self;
  }
  const auto entry = state.peers.find(member.relay);
  return entry != state.peers.end() && entry->second.has_replaced(member.incarnation, known_at);
}

bool have_all_members_ended(const GroupState& state, const View& view, TimePoint known_at) {
  return std::ranges::all_of(view.get_members(), [&](Member member) { return has_ended(state, member, known_at); });
}

// The store may have been emptied or restored, so its view counts only after the peers have had time to name a newer
// one. Once all have, the relay with the lowest number goes first.
bool has_consulted_peers(GroupState& state) {
  return state.check_timeout(RunningTime{}, state.config.timers.bootstrap_delay) ||
         std::ranges::all_of(state.peers, [&](const auto& entry) {
           return entry.first > state.config.self.relay && state.is_reachable(entry.second.get_member());
         });
}

// Returns a member of the view that is this relay or has answered recently.
std::optional<Member> find_table_holder(const GroupState& state) {
  // A later epoch that the store has lost may have changed the table, so that the members' copies are stale.
  if (state.is_superseded() && !state.is_hint_unrelated &&
      state.now >= state.hinted_at + state.config.timers.bootstrap_delay) {
    return std::nullopt;
  }
  for (const Member member : state.get_view().get_members()) {
    const Peer* peer = state.find_peer(member);
    if (member == state.config.self ||
        (peer != nullptr && state.get_running_time() - peer->get_answer_time() < state.config.timers.bootstrap_delay)) {
      return member;
    }
  }
  return std::nullopt;
}

}  // namespace

bool should_read_store(GroupState& state) {
  return state.tracker.get_view() || state.check_timeout(RunningTime{}, state.config.timers.repair_delay) ||
         std::ranges::all_of(state.peers, [](const auto& entry) { return entry.second.is_known(); });
}

void consider_unrelated_view(GroupState& state) {
  const ViewTracker::UnrelatedView* unrelated = state.tracker.find_unrelated_view();
  if (unrelated != nullptr && have_all_members_ended(state, unrelated->view, unrelated->read_at)) {
    state.tracker.dismiss_unrelated_view();
  }
}

void consider_empty_start(GroupState& state) {
  const std::optional<View>& view = state.tracker.get_view();
  if (state.is_leaving || state.tracker.get_proposal() ||
      (view && !have_all_members_ended(state, *view, state.tracker.get_adoption_time()))) {
    return;
  }
  if (has_consulted_peers(state) && state.tracker.verify_store(TimePoint::min(), state.now)) {
    state.tracker.propose_view(
        state.make_successor_view(state.config.self, view ? EpochCause::table_lost : EpochCause::bootstrap));
  }
}

Result<> force_empty_start(GroupState& state) {
  if (should_read_store(state) && (!state.tracker.get_view() || !state.tracker.is_store_reachable(state.now))) {
    return make_error("the view store has not answered");
  }
  if (const auto holder = state.tracker.get_view() ? find_table_holder(state) : std::nullopt) {
    return make_error("relay {} is running and holds the table", to_underlying(holder->relay));
  }
  if (!is_waiting_for_table(state)) {
    return make_error("this relay has listened for its peers for less than bootstrap_delay ({} ms)",
                      to_milliseconds(state.config.timers.bootstrap_delay));
  }
  state.tracker.propose_view(state.make_successor_view(state.config.self, EpochCause::operator_recovery));
  return {};
}

bool is_waiting_for_table(const GroupState& state) {
  return state.tracker.get_view() && state.get_running_time() >= RunningTime(state.config.timers.bootstrap_delay) &&
         // When a partition heals, the store may answer before the peers do.
         state.now >= state.tracker.get_adoption_time() + state.config.timers.store_poll_interval &&
         !find_table_holder(state);
}

}  // namespace pomona::failover
