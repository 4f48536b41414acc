// How an engine divides its capacity among groups, and which groups it serves, from what their Demand messages say.
// journal/quotas.md has the reasoning and the alternatives.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace pomona::engine {

// A group's totals over all its engines, in cost units, with this engine's part at the same instant.
struct GroupDemand {
  // Load plus reserve.
  double required_quota = 0;
  double total_quota = 0;
  double own_quota = 0;
  std::uint32_t engine_count = 0;
  // The parts of `required_quota` that no admitted call uses.
  double reserve = 0;
  double waiting_load = 0;
  // Quota above this only adds to the reserve. 0 if there is no such limit.
  double max_useful_quota = 0;

  // Returns the fraction of the group's quota that it does not require. It is negative if the group is short.
  double get_headroom() const;
  // Returns this engine's proportional part of `required_quota`.
  double get_own_requirement() const { return own_quota * (1 - get_headroom()); }
};

// Returns a quota for each of `groups`; their sum is at most `capacity`. Each group gets its own requirement and an
// equal part of the remainder. If `capacity` is too small, each gets one unit; then come all admitted calls, then all
// reserves, and then waiting setups.
std::vector<std::uint32_t> divide_capacity(std::uint32_t capacity, std::span<const GroupDemand> groups);

// Returns whether `candidate` has so much less headroom, or so many fewer engines, than the `served` groups that the
// engine should serve it too.
bool should_serve_group(const GroupDemand& candidate, std::span<const GroupDemand> served, std::uint32_t capacity);

// Returns the index in `served` of the group to give up in favor of `candidate`, if one can spare this engine.
std::optional<std::size_t> select_group_to_retire(const GroupDemand& candidate, std::span<const GroupDemand> served);

// Returns whether `candidate` has too few engines to fail over to, in a pool so small that no `served` group can spare
// one.
bool is_needed_for_failover(const GroupDemand& candidate, std::span<const GroupDemand> served);

// For an engine above its limit of groups: returns the index in `served` of one that has engines to spare.
std::optional<std::size_t> select_surplus_group(std::span<const GroupDemand> served);

}  // namespace pomona::engine
