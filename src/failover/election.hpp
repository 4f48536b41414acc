#pragma once

#include <utility>

#include "failover/proposer.hpp"

namespace pomona::failover {

// Decides when this relay asks the voters for the active role, or for the ballot that lets it keep the role, and which
// view it proposes. Safety does not depend on its timing, only on the voters' grants.
class Election {
 public:
  Election(GroupState& state, Proposer& proposer) : state_(state), proposer_(proposer) {}

  // Call it when this relay's voter has granted a lease at another relay's request.
  void handle_grant();
  // Call it for each message from the process `sender`.
  void handle_message(Incarnation sender);
  // Keeps a ballot, and submits GroupState::proposal. Returns false if the register has moved on without this relay.
  [[nodiscard]] bool poll_as_active();
  void poll_as_candidate();
  // Starts no ballot until the other relays have had their turn.
  void abstain() { abstention_deadline_ = state_.now + kGroupFaultDelay; }
  // On an operator's word that the silent voters have ended. Fails unless the group `is_waiting` for them.
  Result<> start_recovery(bool is_waiting);
  // Returns the outcome of start_recovery, once.
  std::optional<Result<>> take_recovery_result() { return std::exchange(recovery_result_, std::nullopt); }

  // The voters' states must be fresh.
  bool is_urgent() const;
  bool is_waiting_for_voters() const { return is_waiting_for_voters_; }
  // When the previous active last renewed its lease here.
  std::optional<TimePoint> get_last_heartbeat_time() const { return last_heartbeat_time_; }

 private:
  // Starts a ballot once it could have succeeded for `delay`.
  void seek_ballot(Duration delay);
  // Gives another relay's new ballot time for its phase 2, or the two could outbid each other forever.
  void yield_to_rival();
  bool would_promise(const VoterLink& link);
  bool has_no_other_grant(const VoterLink& link);
  bool detect_active_failure();
  bool has_stable_connectivity();
  // Lets a better candidate go first.
  Duration get_candidate_delay() const;
  View make_takeover_view(const RegisterValue& value) const;
  void update_waiting_state();
  void poll_recovery(bool is_active);
  // Returns whether the latest view names this relay neither as a voter nor as a member.
  bool is_removed_from_group() const;

  GroupState& state_;
  Proposer& proposer_;
  // Of the last grant to another relay.
  std::optional<Member> grant_holder_;
  RunningTime grant_time_;
  RunningTime grant_expiry_;
  std::optional<TimePoint> last_heartbeat_time_;
  // An active that fell silent, and the time of its last grant, until its next message shows that it had only stalled.
  std::optional<std::pair<Incarnation, RunningTime>> suspected_active_;
  std::optional<RunningTime> eligibility_time_;
  // The last one seen at each voter.
  std::map<VoterId, Ballot> promises_;
  TimePoint next_ballot_time_ = TimePoint::min();
  TimePoint abstention_deadline_ = TimePoint::min();
  RunningTime last_quorum_time_;
  bool is_waiting_for_voters_ = false;
  // Set while a recovery that an operator has asked for is in progress.
  std::optional<TimePoint> recovery_deadline_;
  std::optional<Result<>> recovery_result_;
};

}  // namespace pomona::failover
