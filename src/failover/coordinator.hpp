// Decides which relay of a group is active and which are standbys (docs/design/elections.md). No I/O and no clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "failover/active_role.hpp"
#include "failover/election.hpp"

namespace pomona::failover {

// To be carried out in the order of the fields.
struct Effects {
  // To be written and synced on another thread, and then confirmed with Coordinator::handle_write_result. The next
  // process of this relay needs it as Config::stored_vote.
  std::optional<Vote> vote;
  // Workers may transmit while now < lease_deadline. It can move backward. TimePoint::min(): no lease.
  TimePoint lease_deadline = TimePoint::min();
  // Replaces the previous one. A deadline that a LeaseRenewer has obtained holds only while the ballot stays the same.
  std::optional<RenewalOrder> renewal_order;
  std::vector<Datagram> datagrams;
  // For the control thread; set when it has changed.
  std::optional<Assignment> assignment;
  std::vector<Notice> notices;
  // The outcome of Coordinator::recover_group.
  std::optional<Result<>> recovery_result;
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
  Result<> handle_datagram(Bytes datagram, Route source, TimePoint now);
  // Reports whether the last Effects::vote is synced.
  void handle_write_result(Result<> result, TimePoint now);
  void handle_progress(Progress progress);
  // Reports an `epoch` from an authenticated announcement or engine message. Ignored unless it is a higher one.
  void handle_epoch_hint(Epoch epoch, TimePoint now);
  // That of the relay's threads and media link; initially Health::healthy.
  void set_health(Health health) { state_.health = health; }
  void set_carrier(bool has_carrier) { state_.has_carrier = has_carrier; }
  void set_media_measurement(const MediaMeasurement& media) { state_.media = media; }
  // Replaces Config::voters, unless `voters` is invalid. A removed voter is still asked while a view names it.
  Result<> set_voters(std::vector<VoterAddress> voters);

  // Starts a switchover to `successor`, or to the healthiest standby. Fails unless this relay is active and such a
  // standby is listed. It has ended when Status::is_switchover_in_progress is false; the role then tells the outcome.
  Result<> start_switchover(std::optional<RelayId> successor, TimePoint now);
  // Declares that the silent voters have ended, and continues without their votes or journals. Needs
  // Status::is_waiting_for_voters, and a second without a refused heartbeat. Unless it fails at once,
  // Effects::recovery_result follows within 3 s.
  Result<> recover_group(TimePoint now);
  // For shutdown: an active switches over, and a standby has itself evicted. Keep polling until can_exit, with a
  // timeout.
  void leave_group(ExitCondition condition = ExitCondition::no_dependent_peer);
  // True once the condition of the last leave_group holds.
  bool can_exit() const;

  Effects poll_effects(TimePoint now);
  Status get_status() const;
  // Returns Assignment::voters.
  std::vector<VoterAddress> list_voters() const {
    return state_.list_addresses([](VoterId) { return true; });
  }
  // The newest that is known to have been chosen.
  const std::optional<View>& get_view() const { return state_.view; }

 private:
  // A previous active forwards the frames that still reach it to its successor.
  struct Forwarding {
    Member successor;
    MacAddress successor_mac{};
    // Applies only to a relay that is leaving. Any other forwards for the whole next epoch.
    TimePoint deadline;
  };

  // Fails unless the sender is a voter of this group with the same configuration.
  Result<> check_sender(const Heartbeat& heartbeat) const;
  // Shows the vote to a relay of this group that is not among its voters.
  void refuse_request(const Heartbeat& request, Route source);
  void handle_refusal(const Heartbeat& reply);
  // Adopts a `reply` whose view omits this relay, so that the removal outlasts a restart.
  void learn_removal(const Heartbeat& reply);
  // For an `epoch` from any source.
  void raise_hinted_epoch(Epoch epoch);
  void handle_reply(VoterLink& link, const Heartbeat& reply, Network network);
  void handle_relay_state(VoterLink& link, const Heartbeat& heartbeat);
  Heartbeat answer_request(const VoterLink& link, const Heartbeat& request);
  Heartbeat make_request(const VoterLink& link) const;
  RelayState make_relay_state(const VoterLink& destination) const;
  // Returns whether it made the request to this relay's own voter, which is answered at once.
  bool poll_own_voter();
  void send_requests();

  // Adopts `view`, which has been chosen, if it is newer than the known one.
  void learn_view(const View& view);
  void begin_epoch(const std::optional<View>& previous_view);
  // A replaced active forwards the frames of neighbors that have missed its successor's announcements.
  void redirect_stale_neighbors(Member previous_active);
  void end_active_role();
  void step_down(std::string_view reason);
  void update_measurements();
  void make_decisions();
  // Returns the identifier of the switchover whose successor this relay is, or 0.
  std::uint64_t get_offered_switchover_id() const;
  Assignment make_assignment() const;
  // Returns the assignment if it has changed.
  std::optional<Assignment> update_assignment();
  bool is_waiting_for_journals() const { return active_role_ && active_role_->is_waiting_for_journals(); }
  bool may_hold_lease() const;
  TimePoint get_lease_deadline() const;

  GroupState state_;
  HeartbeatCodec codec_;
  Proposer proposer_{state_};
  Election election_{state_, proposer_};
  std::optional<ActiveRole> active_role_;
  // When the active role began or last had a lease.
  RunningTime last_lease_time_;
  std::optional<Forwarding> forwarding_;
  // The last one passed to the control thread.
  Assignment assignment_;
  std::vector<Datagram> datagrams_;
  // Of the last datagram from a running relay that refuses this one, or that this one has refused.
  TimePoint refusal_time_ = TimePoint::min();
  std::string refusal_reason_;
};

}  // namespace pomona::failover
