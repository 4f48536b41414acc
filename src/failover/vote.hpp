// What a voter keeps on its disk.
#pragma once

#include <optional>

#include "common/virtual_endpoint_space.hpp"
#include "failover/view.hpp"

namespace pomona::failover {

struct Ballot {
  // Increases when a relay founds the voters anew, so that the new history outranks ballots which it has not seen.
  std::uint64_t generation = 0;
  std::uint64_t round = 0;
  Incarnation proposer{};

  auto operator<=>(const Ballot&) const = default;
};

struct Vote {
  // 0 if the voter has no vote, or has lost it.
  Incarnation incarnation{};
  Ballot promised;
  Ballot accepted;
  // Accepted under `accepted`. Its active holds the grant.
  std::optional<View> view;
  // Bounds what is left of the grant. It is stored instead of the expiry, which changes with every renewal.
  Duration max_grant_duration{};
  // Those of the group, from the first promise on.
  std::optional<VirtualEndpointSpace> virtual_endpoints;
  // The group is known to have reached this epoch, from an import or from a vote that was discarded.
  Epoch min_epoch{};
  // Only of a relay: the other voters of `view`, so that it still reaches them after a restart with a file that omits
  // them.
  std::vector<VoterAddress> addresses;

  bool operator==(const Vote&) const = default;
};

// Returns what remains of `vote` once it cannot be trusted: only its epoch.
Vote discard_vote(const Vote& vote);
std::string encode_vote(const Vote& vote);
// Also reads the state that release 0.2.0 keeps in its runtime directory.
Result<Vote> decode_vote(std::string_view bytes);

// Returns the keys of [virtual_endpoints] with the values of `space`.
std::string format_endpoint_space(const VirtualEndpointSpace& space);

}  // namespace pomona::failover
