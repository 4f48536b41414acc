#include "engine/quota_policy.hpp"

#include <algorithm>

namespace pomona::engine {
namespace {

// Hysteresis: a candidate's headroom must be below these fractions of the engine's, or of the retired group's.
constexpr double kJoinHeadroomRatio = 0.8;
constexpr double kRetireHeadroomRatio = 0.5;

double sum_requirements(std::span<const GroupDemand> groups) {
  double sum = 0;
  for (const GroupDemand& group : groups) sum += group.get_own_requirement();
  return sum;
}

}  // namespace

double GroupDemand::get_headroom() const {
  // The lower limit keeps a flood of waiting setups from claiming everything in one step.
  return total_quota > 0 ? std::max(1 - required_quota / total_quota, -1.0) : 0;
}

std::vector<std::uint32_t> divide_capacity(std::uint32_t capacity, std::span<const GroupDemand> groups) {
  const double requirement = sum_requirements(groups);
  const double scale = requirement > capacity ? capacity / requirement : 1;
  const double remainder = std::max(capacity - requirement, 0.0);
  std::vector<std::uint32_t> quotas;
  std::uint32_t unassigned = capacity;
  for (const GroupDemand& group : groups) {
    const auto quota = static_cast<std::uint32_t>(group.get_own_requirement() * scale + remainder / groups.size());
    quotas.push_back(&group == &groups.back() ? unassigned : std::min(quota, unassigned));
    unassigned -= quotas.back();
  }
  return quotas;
}

bool should_serve_group(const GroupDemand& candidate, std::span<const GroupDemand> served, std::uint32_t capacity) {
  const double own_headroom = 1 - sum_requirements(served) / capacity;
  return own_headroom > 0 && candidate.get_headroom() < kJoinHeadroomRatio * own_headroom;
}

std::optional<std::size_t> select_group_to_retire(const GroupDemand& candidate, std::span<const GroupDemand> served) {
  const auto get_remaining_headroom = [](const GroupDemand& group) {
    return GroupDemand{group.required_quota, group.total_quota - group.own_quota}.get_headroom();
  };
  const auto loosest = std::ranges::max_element(served, {}, get_remaining_headroom);
  if (loosest == served.end() ||
      std::max(candidate.get_headroom(), 0.0) >= kRetireHeadroomRatio * get_remaining_headroom(*loosest)) {
    return std::nullopt;
  }
  return loosest - served.begin();
}

}  // namespace pomona::engine
