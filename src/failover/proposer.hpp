#pragma once

#include "failover/lease_renewer.hpp"
#include "failover/quorum.hpp"

namespace pomona::failover {

// A relay's Paxos ballot, and the lease that comes with it. The active keeps its ballot for later views, and renews
// the lease by repeating its last accept request.
class Proposer {
 public:
  // What a ballot may do without a quorum of the latest view; see read_register.
  enum class Founding : std::uint8_t { none, unanimous, forced };

  explicit Proposer(GroupState& state) : state_(state) {}

  // Begins phase 1. The lease of the previous ballot runs on.
  void start_ballot(Founding founding);
  // Continues the ballot under which the previous active has proposed this relay as its successor, if this relay's
  // voter has accepted that view. The previous active proposes nothing after it, and the successor saves two syncs.
  void inherit_ballot(bool is_active);
  // Also ends the lease.
  void abandon_ballot();
  // Returns the register's value once phase 1 is complete, until a view is proposed.
  std::optional<RegisterValue> get_prepared_value() const;
  // Requires a complete phase 1, and then that the previous view is chosen.
  void propose_view(View view);
  // Handles the newest reply of `link`.
  void handle_reply(VoterLink& link);
  // Abandons a ballot that no quorum answers, so that its grants expire. Call it before reading the lease.
  void check_progress();

  bool has_ballot() const { return ballot_.has_value(); }
  // A voter has promised a higher ballot.
  bool is_outdated() const;
  const std::optional<View>& get_proposed_view() const { return view_; }
  bool is_view_chosen() const { return is_view_chosen_; }
  TimePoint get_lease_deadline() const { return grant_deadline_; }
  VoteRequest make_request(const VoterLink& link) const;
  std::optional<RenewalOrder> make_renewal_order() const;

 private:
  void set_ballot(Ballot ballot, Founding founding);
  void start_phase();
  void set_required_voters(const VoterSets& voters);
  void record_grant(const VoterLink& link);

  GroupState& state_;
  std::optional<Ballot> ballot_;
  Founding founding_ = Founding::none;
  // The highest that this relay has used or seen.
  Ballot highest_ballot_;
  // The ballot and the sequence of the last view that this relay has proposed.
  std::pair<Ballot, std::uint64_t> last_proposal_;
  std::optional<View> view_;
  bool is_view_chosen_ = false;
  // When phase 1 began, or the view was proposed.
  TimePoint phase_start_time_;
  // Whose quorum chooses the view and grants the lease: those of the view, or of the joint view that it is to end.
  VoterSets required_voters_;
  // Under this ballot, also of the voters that the view does not name yet.
  GrantDeadlines grant_deadlines_;
  // That of a quorum.
  TimePoint grant_deadline_ = TimePoint::min();
  // When the ballot began, last waited for a disk, or a quorum last renewed its grants.
  RunningTime progress_time_;
  // Of the grant that completed that renewal.
  Duration granted_duration_{};
};

}  // namespace pomona::failover
