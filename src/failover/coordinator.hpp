// Decides which relay of a group is active and which are standbys (docs/failover.md). No I/O and no clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.hpp"
#include "common/clock_tracker.hpp"
#include "failover/active_role.hpp"
#include "failover/assignment.hpp"
#include "failover/config.hpp"
#include "failover/follower_role.hpp"
#include "failover/heartbeat_codec.hpp"
#include "failover/status.hpp"
#include "failover/view_store.hpp"

namespace pomona::failover {

struct Datagram {
  RelayId destination{};
  std::string payload;
};

struct Effects {
  // Workers may transmit while now < lease_deadline. It can move backward, and must be published to the workers BEFORE
  // the other effects are carried out. TimePoint::min(): no lease. TimePoint::max(): an active without standbys.
  TimePoint lease_deadline = TimePoint::min();
  // For the control thread; set when it has changed.
  std::optional<Assignment> assignment;
  std::vector<StoreRequest> store_requests;
  std::vector<Datagram> datagrams;
  std::vector<Notice> notices;
  // The latest time for the next call of poll_effects.
  TimePoint next_deadline;
};

// Pass in all inputs that are ready, then call poll_effects. `now` never decreases.
class Coordinator {
 public:
  // `config` must pass validate_config.
  Coordinator(Config config, TimePoint now);
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  // Accepts any bytes from any source, duplicated or reordered. The error says why `datagram` is invalid.
  // A grant counts from `now`, which must therefore be read after the datagram was received.
  Result<> handle_datagram(Bytes datagram, TimePoint now);
  void handle_store_result(const StoreResult& result, TimePoint now);
  void handle_progress(Progress progress);
  // Reports an `epoch` from an authenticated announcement or engine message. Ignored unless it is a higher one.
  void handle_epoch_hint(Epoch epoch, TimePoint now);
  // Initially Health::healthy.
  void set_health(Health health);
  // Replaces Config::peers, unless `peers` is invalid. A removed peer counts as failed.
  Result<> set_peers(std::vector<RelayId> peers);

  // Starts a switchover to `successor`, or to the healthiest standby. Fails unless this relay is active and such a
  // standby is listed. It has ended when Status::is_switchover_in_progress is false; the role then tells the outcome.
  Result<> start_switchover(std::optional<RelayId> successor, TimePoint now);
  // Declares the table lost, and starts empty under a higher epoch. Fails while a member of the view is reachable.
  Result<> recover_group(TimePoint now);
  // For shutdown: an active switches over, and a standby has itself evicted. Keep polling until can_exit, with a
  // timeout.
  void leave_group();
  // True after leave_group once no peer depends on this relay, or no peer can replace it.
  bool can_exit() const;

  Effects poll_effects(TimePoint now);
  Status get_status() const;

 private:
  struct PassOn {
    Member successor;
    MacAddress successor_mac{};
    TimePoint deadline;
  };

  Result<> handle_heartbeat(const proto::Heartbeat& heartbeat);
  // Returns whether `message`, a heartbeat or keepalive, is the newest from `peer`. If so, it ends a silence.
  bool accept_message(Peer& peer, const proto::Heartbeat& message);
  // `heartbeat` is the newest from `peer`, and of the current epoch.
  void dispatch_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat);
  // Brings the role up to date with the tracker's view.
  void apply_view();
  void begin_epoch();
  // For neighbors that miss the announcements: the new active adopts the previous one's MAC, and the previous one,
  // which gets its MAC back as soon as it transmits, passes their frames on.
  void redirect_stale_neighbors();
  void end_active_role();
  void consider_epoch_repair();
  void make_decisions();
  Assignment make_assignment() const;
  // Returns the assignment if it has changed.
  std::optional<Assignment> update_assignment();
  proto::Heartbeat make_heartbeat(Peer& peer) const;
  ViewConfidence get_view_confidence() const;
  TimePoint get_lease_deadline() const;

  GroupState state_;
  HeartbeatCodec codec_;
  ClockTracker clock_tracker_;
  std::optional<View> applied_view_;
  // At most one is set. Neither is without a view, or on the view's active after it has seen a higher epoch.
  std::optional<ActiveRole> active_role_;
  std::optional<FollowerRole> follower_role_;
  std::optional<PassOn> pass_on_;
  // The previous epoch's active, until it is heard again.
  std::optional<Member> replaced_active_;
  std::optional<MacAddress> previous_active_mac_;
  // The last one passed to the control thread.
  Assignment assignment_;
  Epoch last_active_epoch_{};
  bool is_waiting_for_table_ = false;
  Counters counters_;
};

}  // namespace pomona::failover
