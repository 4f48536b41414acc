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
class Membership {
 public:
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

  // Requires has_active_relay().
  void send_offer(std::uint32_t quota, bool is_leaving, Effects& effects);
  // Does nothing unless the session exists.
  void handle_session_result(const SessionResult& result, Effects& effects);

  bool has_active_relay() const { return active_relay_.has_value(); }
  // Returns the most that the group may place on this engine, whichever of the offers its log holds.
  std::uint32_t get_held_quota() const { return std::max({committed_quota_, unconfirmed_quota_, load_}); }
  bool has_sessions() const { return !sessions_.empty(); }
  // Returns the last offer to the present active. Without one, the active is waiting for it.
  const std::optional<proto::QuotaOffer>& get_offer() const { return offer_; }

 private:
  struct Session {
    std::uint64_t call_key = 0;
    std::uint64_t version = 0;
    std::uint32_t cost = 0;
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

  GroupId group_;
  std::function<bool(const proto::Call&)> can_refuse_;
  proto::Register registration_;
  // Those that are dialed, and those of them that have an open link.
  std::vector<Endpoint> relays_;
  std::set<Endpoint> connected_relays_;
  std::optional<Endpoint> active_relay_;
  Epoch epoch_{};
  ClockTracker clock_tracker_;
  // From the latest Keepalive.
  std::uint32_t other_engine_count_ = 0;
  std::string last_rejection_reason_;

  // The sessions, and those of them that the application has not accepted.
  absl::btree_map<PinToken, Session> sessions_;
  std::set<PinToken> pending_sessions_;
  // Of the recorded sessions. They are repeated to each new active, whose log may lack them.
  std::map<PinToken, proto::RecordingReport> recording_reports_;
  std::uint32_t load_ = 0;

  std::optional<proto::QuotaOffer> offer_;
  std::uint64_t last_sequence_number_ = 0;
  // The largest offer since the newest offer was last confirmed.
  std::uint32_t unconfirmed_quota_ = 0;
  std::uint32_t committed_quota_ = 0;
};

}  // namespace pomona::engine
