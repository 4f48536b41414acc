#include "engine/quota_policy.hpp"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace pomona::engine {
namespace {

// Hysteresis: a candidate's headroom must be below these fractions of the engine's, or of the retired group's.
constexpr double kJoinHeadroomRatio = 0.8;
constexpr double kRetireHeadroomRatio = 0.5;
// Even an idle group gets this many engines, so that its calls find room after any engine's failure or restart, and its
// reserve is a small part of its quota.
constexpr std::uint32_t kMinEngineCount = 20;

double sum_requirements(std::span<const GroupDemand> groups) {
  double sum = 0;
  for (const GroupDemand& group : groups) sum += group.get_own_requirement();
  return sum;
}

// Lower is more urgent.
double rank_candidate(const GroupDemand& candidate, std::span<const GroupDemand> served) {
  const bool has_too_few_engines =
      candidate.engine_count < kMinEngineCount && std::ranges::any_of(served, [&](const GroupDemand& group) {
        return group.engine_count > candidate.engine_count + 1;
      });
  return has_too_few_engines ? 0 : std::max(candidate.get_headroom(), 0.0);
}

// Raises each of `quotas` to its target, rounded up. If `capacity` is too small, each gets the same fraction of its
// increase.
void raise_quotas(std::uint32_t capacity, std::vector<std::uint32_t>& quotas,
                  absl::FunctionRef<double(std::size_t)> get_target) {
  constexpr double kRoundingError = 1e-6;
  std::vector<double> increases(quotas.size());
  for (std::size_t index = 0; index < quotas.size(); ++index) {
    increases[index] = std::max(std::ceil(get_target(index) - kRoundingError) - quotas[index], 0.0);
  }
  double requested = std::reduce(increases.begin(), increases.end());
  double available = capacity - std::reduce(quotas.begin(), quotas.end());
  for (std::size_t index = 0; requested > 0; ++index) {
    const double increase = std::min(increases[index], std::round(increases[index] / requested * available));
    quotas[index] += static_cast<std::uint32_t>(increase);
    available -= increase;
    requested -= increases[index];
  }
}

}  // namespace

double GroupDemand::get_headroom() const {
  // The lower limit keeps a flood of waiting setups from claiming everything in one step.
  return total_quota > 0 ? std::max(1 - required_quota / total_quota, -1.0) : 0;
}

std::vector<std::uint32_t> divide_capacity(std::uint32_t capacity, std::span<const GroupDemand> groups) {
  std::vector<std::uint32_t> quotas(groups.size());
  // A requirement is proportional to the present quota, so a quota of 0 could never grow again.
  raise_quotas(capacity, quotas, [](std::size_t) { return 1.0; });
  raise_quotas(capacity, quotas, [&](std::size_t index) {
    GroupDemand group = groups[index];
    group.required_quota -= group.reserve + group.waiting_load;
    return group.get_own_requirement();
  });
  for (const bool includes_waiting_load : {false, true}) {
    raise_quotas(capacity, quotas, [&](std::size_t index) {
      GroupDemand group = groups[index];
      if (!includes_waiting_load) group.required_quota -= group.waiting_load;
      // Otherwise a group's largest quota would sustain itself, through the reserve that it causes.
      if (group.max_useful_quota > 0) group.own_quota = std::min(group.own_quota, group.max_useful_quota);
      return group.get_own_requirement();
    });
  }
  raise_quotas(capacity, quotas, [&](std::size_t index) { return static_cast<double>(quotas[index]) + capacity; });
  return quotas;
}

bool should_serve_group(const GroupDemand& candidate, std::span<const GroupDemand> served, std::uint32_t capacity) {
  const double own_headroom = 1 - sum_requirements(served) / capacity;
  return rank_candidate(candidate, served) < kJoinHeadroomRatio * own_headroom;
}

std::optional<std::size_t> select_group_to_retire(const GroupDemand& candidate, std::span<const GroupDemand> served) {
  const auto get_remaining_headroom = [&](const GroupDemand& group) {
    if (group.engine_count <= std::min(kMinEngineCount, candidate.engine_count + 1)) return 0.0;
    return GroupDemand{group.required_quota, group.total_quota - group.own_quota}.get_headroom();
  };
  const auto best = std::ranges::max_element(served, {}, get_remaining_headroom);
  if (best == served.end() ||
      rank_candidate(candidate, served) >= kRetireHeadroomRatio * get_remaining_headroom(*best)) {
    return std::nullopt;
  }
  return best - served.begin();
}

bool is_needed_for_failover(const GroupDemand& candidate, std::span<const GroupDemand> served) {
  // A group that reports no engine has not counted this one yet, and so says nothing about the pool's size.
  return candidate.engine_count < kMinEngineCount && std::ranges::all_of(served, [](const GroupDemand& group) {
           return group.engine_count > 0 && group.engine_count <= kMinEngineCount;
         });
}

std::optional<std::size_t> select_surplus_group(std::span<const GroupDemand> served) {
  return select_group_to_retire({.engine_count = kMinEngineCount}, served);
}

}  // namespace pomona::engine
