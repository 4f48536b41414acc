#pragma once

#include <map>
#include <vector>

#include "failover/config.hpp"
#include "failover/peer.hpp"
#include "failover/running_clock.hpp"
#include "failover/silence_history.hpp"
#include "failover/view_tracker.hpp"

namespace pomona::failover {

// What a relay knows about its group in any role. The coordinator writes the inputs here, and the roles decide on them.
struct GroupState {
  GroupState(Config initial_config, TimePoint start_time);

  // Makes `peers` match config.peers.
  void update_peers();
  void advance_time(TimePoint time);
  RunningTime get_running_time() const { return running_clock.get_time(); }
  // Returns whether `timeout` has elapsed since `start`. If not, schedules a poll for when it will have.
  bool check_timeout(RunningTime start, Duration timeout);

  // Requires a known view.
  const View& get_view() const { return *tracker.get_view(); }
  bool is_in_view() const;
  // The network knows a higher epoch than the view.
  bool is_superseded() const { return tracker.get_view() && hinted_epoch > get_view().epoch; }
  // Returns true if a superseded view may continue above the hinted epoch: the hint is unrelated, and the store still
  // shows the view after any live group with that epoch has had time to repair it.
  bool verify_epoch_lost();

  // Returns null unless `member` is the current incarnation of a peer.
  const Peer* find_peer(Member member) const;
  bool is_reachable(Member member) const;
  // Returns a view of the next epoch, with `active` and the other standbys that are reachable.
  View make_successor_view(Member active, EpochCause cause) const;

  template <typename... Arguments>
  void add_notice(Notice::Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    notices.push_back({severity, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  Config config;
  TimePoint now;
  RunningClock running_clock;
  std::map<RelayId, Peer> peers;
  ViewTracker tracker;
  SilenceHistory silence_history;
  Epoch hinted_epoch{};
  TimePoint hinted_at;
  // The hinted epoch is proven not to descend from the view, so the table is current although its epoch is lower.
  bool is_hint_unrelated = false;
  Health health = Health::healthy;
  bool is_leaving = false;
  // Empty until the control thread has handled the newest assignment, so that no decision rests on an older one.
  Progress progress;

  // Collected for the next Effects.
  std::vector<Notice> notices;
  TimePoint next_deadline;
};

}  // namespace pomona::failover
