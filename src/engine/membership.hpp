#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <set>

#include "common/clock_tracker.hpp"
#include "engine/config.hpp"
#include "engine/effects.hpp"

namespace pomona::engine {

// The control protocol with one group: registration, epoch fencing, sessions and the quota ledger.
//
// Each membership registers as a new incarnation. Ending one is therefore always safe: whatever quota the group's log
// still records belongs to an incarnation that never accepts a session again.
//
// The ledger counts work, in the units of Config::capacity. The relays count Call.cost, so the messages are converted
// by the ratio of this group's own sessions.
class Membership {
 public:
  // As QuotaOffer, in units of work.
  struct Offer {
    std::uint32_t quota = 0;
    std::uint32_t max_retained_quota = 0;
    bool is_leaving = false;
    bool awaits_release = false;
  };

  // Dials no relay until set_relays.
  Membership(const Config& config, GroupId group, std::uint64_t run_id, Incarnation incarnation, Effects& effects);

  // Dials the `relays` that are new and stops dialing the others. A removed relay may be the active until the voters
  // have changed, so it keeps an open link, unless all relays are replaced. Call it again to end the closed ones.
  void set_relays(const std::vector<Endpoint>& relays, Effects& effects);
  // Disconnects and stops all sessions. Only the destructor may follow.
  void detach(Effects& effects);

  void handle_connected(Endpoint relay, Effects& effects);
  void handle_disconnected(Endpoint relay);
  void handle_message(Endpoint relay, const proto::RelayMessage& message, TimePoint now, Effects& effects);

  // Sends `offer`, unless the present active has an equivalent one. Requires has_active_relay().
  void update_offer(const Offer& offer, Effects& effects);
  // Sets SessionDescription::group_share of the sessions to come.
  void set_group_share(double share) { group_share_ = share; }
  // Does nothing unless the session exists.
  void handle_session_result(const SessionResult& result, Effects& effects);

  bool has_active_relay() const { return active_relay_.has_value(); }
  // Returns the most that the group may place on this engine, whichever of the offers its log holds.
  std::uint32_t get_held_quota() const { return std::max({committed_quota_, unconfirmed_quota_, load_}); }
  bool has_sessions() const { return !sessions_.empty(); }
  // Returns whether the group has had more calls than quota for as long as a re-pin may take.
  bool lacks_capacity() const { return active_relay_ && lacks_capacity_; }
  std::uint32_t get_work() const { return work_; }

 private:
  struct Session {
    std::uint64_t call_key = 0;
    std::uint64_t version = 0;
    std::uint32_t cost = 0;
    std::uint32_t work = 0;
  };

  proto::EngineMessage& add_message(Endpoint relay, Effects& effects) const;
  void handle_activate(Endpoint relay, Epoch epoch, Effects& effects);
  void send_inventory(Effects& effects) const;
  // Returns for how long `message` has waited for its commit, in the network or in the socket of a paused engine.
  Duration measure_delay(const proto::RelayMessage& message, TimePoint now);
  void handle_sessions(const proto::SessionBatch& batch, Duration delay, TimePoint now, Effects& effects);
  void stop_session(PinToken pin_token, proto::Receipt& receipt, Effects& effects);
  void add_acceptance(PinToken pin_token, Effects& effects) const;
  void handle_commit(const proto::QuotaCommit& commit);
  // Returns the cost that fits into `work_quota`. From a quarter of that on, the present calls are taken as a sample of
  // those to come, so that the relays' reserve holds the calls of an engine like this one.
  std::uint32_t convert_to_cost(std::uint32_t work_quota) const;

  GroupId group_;
  std::function<bool(const proto::Call&)> can_refuse_;
  std::function<std::uint32_t(const proto::Call&)> compute_work_;
  proto::Register registration_;
  // Those that are dialed, and those of them that have an open link.
  std::vector<Endpoint> relays_;
  std::set<Endpoint> connected_relays_;
  std::optional<Endpoint> active_relay_;
  Epoch epoch_{};
  ClockTracker clock_tracker_;
  // From the latest Keepalive.
  std::uint32_t other_engine_count_ = 0;
  TimePoint shortage_start_time_ = TimePoint::max();
  bool lacks_capacity_ = false;
  std::string last_rejection_reason_;

  // The sessions, and those of them that the application has not accepted.
  absl::btree_map<PinToken, Session> sessions_;
  std::set<PinToken> pending_sessions_;
  // Of the recorded sessions. They are repeated to each new active, whose log may lack them.
  std::map<PinToken, proto::RecordingReport> recording_reports_;
  // The sums of the sessions' costs and of their work.
  std::uint32_t load_ = 0;
  std::uint32_t work_ = 0;
  double group_share_ = 1;

  // The last offer to the present active, which waits for one otherwise, and its quota in units of work.
  std::optional<proto::QuotaOffer> offer_;
  std::uint32_t offered_quota_ = 0;
  std::uint64_t last_sequence_number_ = 0;
  // The largest offer since the newest offer was last confirmed.
  std::uint32_t unconfirmed_quota_ = 0;
  std::uint32_t committed_quota_ = 0;
};

}  // namespace pomona::engine
