#pragma once

#include "failover/lease_renewer.hpp"
#include "failover/quorum.hpp"

namespace pomona::failover {

// A relay's Paxos ballot, and the lease that comes with it. The active keeps its ballot for later views, and renews
// the lease by repeating its last accept request.
class Proposer {
 public:
  explicit Proposer(GroupState& state) : state_(state) {}

  // Begins phase 1 in the current set of the known record. The lease of the previous ballot runs on.
  void start_ballot();
  // Also ends the lease.
  void abandon_ballot();
  // Returns the register's value once phase 1 is complete, until a view is proposed.
  std::optional<RegisterValue> get_prepared_value() const;
  // Requires a complete phase 1. The sequences of one ballot's views must increase.
  void propose_view(View view);
  // Handles the newest reply of `link`.
  void handle_reply(VoterLink& link);
  // Abandons a ballot that no majority answers, so that its grants expire. Call it before reading the lease.
  void check_progress();

  bool has_ballot() const { return ballot_.has_value(); }
  // A voter has promised a higher ballot, or the record has a newer set.
  bool is_outdated() const;
  const std::optional<View>& get_proposed_view() const { return view_; }
  bool is_view_chosen() const { return is_view_chosen_; }
  // The view is chosen in the record's current set, a majority of which grants a lease.
  bool leads_current_set() const;
  TimePoint get_lease_deadline() const { return std::min(grant_deadline_, challenge_deadline_); }
  VoteRequest make_request(const VoterLink& link) const;
  std::optional<RenewalOrder> make_renewal_order() const;

 private:
  void update_challenge_deadline();
  // Returns the incarnation that the set names for a rebooted voter, once that voter may cast its vote.
  std::optional<Incarnation> find_inheritable_vote(const VoterLink& link) const;

  GroupState& state_;
  std::optional<Ballot> ballot_;
  std::uint64_t last_round_ = 0;
  // As of the start of the ballot.
  Record record_;
  std::optional<View> view_;
  bool is_view_chosen_ = false;
  // Of the set's voters under this ballot.
  std::map<VoterId, TimePoint> grant_deadlines_;
  // That of a majority.
  TimePoint grant_deadline_ = TimePoint::min();
  // Until then, no challenger can have replaced the ballot's set.
  TimePoint challenge_deadline_ = TimePoint::min();
  // When the ballot began or a majority last renewed its grants.
  RunningTime progress_time_;
  // Of the grant that completed that renewal.
  Duration granted_duration_{};
};

}  // namespace pomona::failover
