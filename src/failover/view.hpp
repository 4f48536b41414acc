// The value of a group's register: its active, its standbys and its voters (docs/failover.md).
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/feature_level.hpp"
#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "failover/voter_sets.hpp"

namespace pomona::failover {

// One process run of one relay.
struct Member {
  RelayId relay{};
  Incarnation incarnation{};

  auto operator<=>(const Member&) const = default;
};

// Why an epoch began. Heartbeats carry these values, so add new ones at the end.
enum class EpochCause : std::uint8_t {
  unknown,               // written by a later release
  bootstrap,             // the group had no view
  recovery,              // the previous view did not list the new active, or was lost
  operator_recovery,     // an operator declared the previous voters ended
  active_silent,         // the previous active's grants expired
  active_without_lease,  // the active stepped down for lack of a lease, and was elected again
  active_unhealthy,      // the active handed over to a healthier standby
  switchover,            // planned
};

std::string_view to_string(EpochCause cause);
// True if the active of an epoch with this `cause` may have a stale or empty table.
bool needs_merge(EpochCause cause);

struct View {
  Epoch epoch{};
  // Increases with every change.
  std::uint64_t sequence = 0;
  EpochCause cause = EpochCause::unknown;
  Member active;
  std::vector<Member> standbys;
  // Every voter has reported at least this level. It never decreases.
  FeatureLevel feature_level{};
  VoterSets voters;

  bool has_standby(Member member) const;
  // The standbys and the active.
  std::vector<Member> get_members() const;
  bool operator==(const View&) const = default;
};

}  // namespace pomona::failover
