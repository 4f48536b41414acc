#include "placement/capacity_plan.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>

namespace pomona::placement {

std::uint64_t compute_reserve(std::span<const rules::Engine> engines, ReservePolicy policy) {
  absl::flat_hash_map<std::string_view, std::uint64_t> domain_quotas;
  std::uint64_t total_quota = 0;
  std::uint64_t largest_engine = 0;
  std::uint64_t largest_domain = 0;
  for (const rules::Engine& engine : engines) {
    if (!engine.accepts_calls()) continue;
    const std::uint64_t quota = engine.record.quota();
    total_quota += quota;
    largest_engine = std::max(largest_engine, quota);
    if (policy == ReservePolicy::largest_failure_domain && !engine.record.failure_domain().empty()) {
      largest_domain = std::max(largest_domain, domain_quotas[engine.record.failure_domain()] += quota);
    }
  }
  if (largest_engine == total_quota) return 0;
  return largest_domain == total_quota ? largest_engine : std::max(largest_domain, largest_engine);
}

CapacityPlan::CapacityPlan(std::span<const rules::Engine> engines) {
  for (const rules::Engine& engine : engines) {
    const std::uint32_t quota = engine.record.quota();
    if (!engine.accepts_calls()) {
      displaced_cost_ += engine.calls.load;
    } else if (quota == 0) {
      total_quota_ += engine.calls.load;
    } else {
      // The load exceeds the quota for a while after the engine has lowered it.
      const std::uint32_t free_cost = quota - std::min<std::uint64_t>(quota, engine.calls.load);
      candidates_.push_back({engine.get_index(), free_cost, 1.0F / static_cast<float>(quota)});
      total_quota_ += engine.calls.load + free_cost;
      free_cost_ += free_cost;
    }
  }
}

std::optional<EngineIndex> CapacityPlan::assign_cost(std::uint32_t cost) {
  Candidate* best = nullptr;
  float best_free_fraction = -1;
  for (Candidate& candidate : candidates_) {
    const float free_fraction = static_cast<float>(candidate.free_cost) * candidate.inverse_quota;
    if (candidate.free_cost >= cost && free_fraction > best_free_fraction) {
      best = &candidate;
      best_free_fraction = free_fraction;
    }
  }
  if (best == nullptr) return std::nullopt;
  best->free_cost -= cost;
  free_cost_ -= cost;
  return best->engine;
}

std::vector<Move> plan_moves(std::span<const rules::Rule* const> calls, CapacityPlan& plan) {
  std::vector<std::pair<std::uint64_t, const rules::Rule*>> ranked_calls;
  ranked_calls.reserve(calls.size());
  for (const rules::Rule* rule : calls) {
    ranked_calls.emplace_back(static_cast<std::uint64_t>(rule->is_emergency) << 32 | rule->cost, rule);
  }
  std::ranges::stable_sort(ranked_calls, std::greater<>(), [](const auto& entry) { return entry.first; });

  std::vector<Move> moves;
  moves.reserve(calls.size());
  for (const auto& [rank, rule] : ranked_calls) moves.push_back({rule, plan.assign_cost(rule->cost)});
  return moves;
}

}  // namespace pomona::placement
