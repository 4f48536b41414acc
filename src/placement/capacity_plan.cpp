#include "placement/capacity_plan.hpp"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <string_view>

#include "common/prefetch.hpp"
#include "placement/codec_requirements.hpp"

namespace pomona::placement {
namespace {

std::uint32_t compute_free_cost(const rules::Engine& engine) {
  // The load exceeds the quota for a while after the engine has lowered it.
  return engine.record.quota() - std::min<std::uint64_t>(engine.record.quota(), engine.calls.load);
}

// Returns a bound on the free cost that the re-pin of any one engine leaves unused, because no call fits into it.
// plan_moves takes the most costly calls first, so each cost is considered together with the higher ones.
std::uint64_t compute_fragmentation(std::span<const rules::Engine> engines, std::uint32_t new_call_cost) {
  absl::btree_set<std::uint32_t, std::greater<>> costs;
  if (new_call_cost > 1) costs.insert(new_call_cost);
  for (const rules::Engine& engine : engines) {
    for (const auto& [cost, load] : engine.calls.loads_by_cost) costs.insert(cost);
  }
  if (costs.empty()) return 0;

  std::int64_t fragmentation = 0;
  std::vector<std::int64_t> costly_loads(engines.size());
  // Each engine's free cost changes in multiples of this.
  std::uint32_t step = new_call_cost;
  for (const std::uint32_t cost : costs) {
    step = std::gcd(step, cost);
    const auto get_remainder = [&](const rules::Engine& engine) -> std::int64_t {
      const std::uint32_t free_cost = engine.accepts_calls() ? compute_free_cost(engine) : 0;
      return std::min(free_cost, free_cost % step + cost - step);
    };
    // A call is left over only if its whole cost is missing.
    std::int64_t unusable_cost = -std::int64_t{cost - step};
    for (const rules::Engine& engine : engines) unusable_cost += get_remainder(engine);
    for (std::size_t index = 0; index < engines.size(); ++index) {
      const rules::CallSet& calls = engines[index].calls;
      if (calls.loads_by_cost.contains(cost))
        costly_loads[index] += static_cast<std::int64_t>(calls.loads_by_cost.at(cost));
      if (!engines[index].accepts_calls() || (costly_loads[index] == 0 && new_call_cost < cost)) continue;
      const std::int64_t cheaper_load = static_cast<std::int64_t>(calls.load) - costly_loads[index];
      fragmentation = std::max(fragmentation, unusable_cost - get_remainder(engines[index]) - cheaper_load);
    }
  }
  return fragmentation;
}

}  // namespace

std::uint64_t compute_reserve(std::span<const rules::Engine> engines, ReservePolicy policy,
                              std::uint32_t new_call_cost) {
  absl::flat_hash_map<std::string_view, std::uint64_t> domain_quotas;
  std::uint64_t total_quota = 0;
  std::uint64_t largest_engine = 0;
  std::uint64_t largest_domain = 0;
  // Of the engines that are only finishing their calls.
  std::uint64_t largest_load = 0;
  for (const rules::Engine& engine : engines) {
    if (!engine.accepts_calls()) continue;
    // All calls of an engine need room elsewhere, including those beyond a lowered quota.
    const std::uint64_t quota = engine.record.quota() > 0 ? engine.calls.load + compute_free_cost(engine) : 0;
    total_quota += quota;
    largest_engine = std::max(largest_engine, quota);
    if (quota == 0) largest_load = std::max(largest_load, engine.calls.load);
    if (policy == ReservePolicy::largest_failure_domain && !engine.record.failure_domain().empty()) {
      largest_domain = std::max(largest_domain, domain_quotas[engine.record.failure_domain()] += quota);
    }
  }
  if (largest_engine == total_quota) return total_quota > 0 ? largest_load : 0;
  const std::uint64_t lost_quota =
      largest_domain == total_quota ? largest_engine : std::max(largest_domain, largest_engine);
  return std::max(lost_quota, largest_load) + compute_fragmentation(engines, new_call_cost);
}

std::int64_t compute_spare_cost(std::span<const rules::Engine> engines, ReservePolicy policy,
                                std::uint64_t unpinned_cost, std::uint32_t new_call_cost) {
  std::int64_t spare_cost = -static_cast<std::int64_t>(compute_reserve(engines, policy, new_call_cost) + unpinned_cost);
  for (const rules::Engine& engine : engines)
    spare_cost += engine.accepts_calls() ? compute_free_cost(engine) : -static_cast<std::int64_t>(engine.calls.load);
  return spare_cost;
}

std::vector<std::uint32_t> lower_quotas(std::span<const rules::Engine> engines,
                                        std::span<const std::uint32_t> target_quotas, ReservePolicy policy,
                                        std::uint64_t unpinned_cost) {
  constexpr std::uint64_t kStepCount = 4096;
  std::vector<rules::Engine> lowered_engines(engines.size());
  for (std::size_t index = 0; index < engines.size(); ++index) {
    lowered_engines[index].record = engines[index].record;
    lowered_engines[index].calls.load = engines[index].calls.load;
    lowered_engines[index].calls.loads_by_cost = engines[index].calls.loads_by_cost;
  }
  std::vector<std::uint32_t> quotas(engines.size());
  // Each engine keeps the same fraction of its excess.
  const auto set_step = [&](std::uint64_t step) {
    for (std::size_t index = 0; index < engines.size(); ++index) {
      const std::uint64_t excess = engines[index].record.quota() - target_quotas[index];
      quotas[index] = target_quotas[index] + (excess * step + kStepCount - 1) / kStepCount;
      lowered_engines[index].record.set_quota(quotas[index]);
    }
  };
  std::uint64_t min_step = 0;
  for (std::uint64_t max_step = kStepCount; min_step < max_step;) {
    const std::uint64_t step = (min_step + max_step) / 2;
    set_step(step);
    compute_spare_cost(lowered_engines, policy, unpinned_cost) >= 0 ? max_step = step : min_step = step + 1;
  }
  set_step(min_step);
  return quotas;
}

CapacityPlan::CapacityPlan(std::span<const rules::Engine> engines) {
  if (have_mixed_codecs(engines)) mixed_engines_ = engines;
  for (const rules::Engine& engine : engines) {
    const std::uint32_t quota = engine.record.quota();
    if (!engine.accepts_calls()) {
      displaced_cost_ += engine.calls.load;
    } else if (quota == 0) {
      total_quota_ += engine.calls.load;
    } else {
      const std::uint32_t free_cost = compute_free_cost(engine);
      candidates_.push_back(
          {engine.get_index(), free_cost, engine.record.capacity(), 1.0F / static_cast<float>(quota)});
      total_quota_ += engine.calls.load + free_cost;
      free_cost_ += free_cost;
    }
  }
}

std::optional<Allocation> CapacityPlan::assign_calls(std::uint32_t cost, std::uint64_t max_call_count,
                                                     absl::FunctionRef<bool(EngineIndex)> is_eligible) {
  constexpr std::uint32_t kAllocationsPerCapacity = 128;
  Candidate* best = nullptr;
  float best_free_fraction = -1;
  for (Candidate& candidate : candidates_) {
    const float free_fraction = static_cast<float>(candidate.free_cost) * candidate.inverse_quota;
    if (candidate.free_cost >= cost && free_fraction > best_free_fraction && is_eligible(candidate.engine)) {
      best = &candidate;
      best_free_fraction = free_fraction;
    }
  }
  if (best == nullptr) return std::nullopt;
  const std::uint32_t max_cost = std::min(best->free_cost, best->capacity / kAllocationsPerCapacity);
  const std::uint32_t call_count = std::clamp<std::uint64_t>(max_cost / std::max(cost, 1U), 1, max_call_count);
  best->free_cost -= call_count * cost;
  free_cost_ -= std::uint64_t{call_count} * cost;
  return Allocation{best->engine, call_count};
}

std::optional<Allocation> CapacityPlan::assign_calls(const rules::SerializedCall& call, std::uint32_t cost,
                                                     std::uint64_t max_call_count,
                                                     absl::FunctionRef<bool(EngineIndex)> is_eligible) {
  if (mixed_engines_.empty()) return assign_calls(cost, max_call_count, is_eligible);
  const std::optional<Allocation> allocation = assign_to_capable_engine(call, cost, is_eligible);
  return allocation ? allocation : assign_calls(cost, 1, is_eligible);
}

std::optional<Allocation> CapacityPlan::assign_to_capable_engine(const rules::SerializedCall& call, std::uint32_t cost,
                                                                 absl::FunctionRef<bool(EngineIndex)> is_eligible) {
  if (mixed_engines_.empty()) return std::nullopt;
  proto::Call parsed_call;
  parsed_call.ParseFromArray(call.get_bytes().data(), static_cast<int>(call.get_bytes().size()));
  return assign_calls(cost, 1, [&](EngineIndex index) {
    return is_eligible(index) && has_required_codecs(mixed_engines_[to_underlying(index)].record, parsed_call);
  });
}

std::vector<Move> plan_moves(std::span<const rules::Rule* const> calls, CapacityPlan& plan,
                             absl::FunctionRef<bool(EngineIndex)> is_preferred) {
  std::vector<std::pair<std::uint64_t, const rules::Rule*>> ranked_calls;
  ranked_calls.reserve(calls.size());
  const auto prefetch_cost = [](const rules::Rule* rule) { prefetch_line(&rule->cost); };
  process_with_prefetch(calls, prefetch_cost, [&](const rules::Rule* rule) {
    ranked_calls.emplace_back(static_cast<std::uint64_t>(rule->is_emergency) << 32 | rule->cost, rule);
  });
  const auto get_rank = [](const auto& entry) { return entry.first; };
  if (!std::ranges::is_sorted(ranked_calls, std::greater<>(), get_rank))
    std::ranges::stable_sort(ranked_calls, std::greater<>(), get_rank);

  std::vector<Move> moves;
  moves.reserve(calls.size());
  for (auto call = ranked_calls.begin(); call != ranked_calls.end();) {
    const auto rank_end = std::ranges::upper_bound(call, ranked_calls.end(), call->first, std::greater<>(), get_rank);
    const rules::Rule& rule = *call->second;
    // An engine that can serve the call comes before a preferred one that cannot.
    const auto is_any = [](EngineIndex) { return true; };
    std::optional<Allocation> allocation = plan.assign_to_capable_engine(rule.call, rule.cost, is_preferred);
    if (!allocation) allocation = plan.assign_to_capable_engine(rule.call, rule.cost, is_any);
    if (!allocation) allocation = plan.assign_calls(rule.call, rule.cost, rank_end - call, is_preferred);
    if (!allocation) allocation = plan.assign_calls(rule.call, rule.cost, rank_end - call, is_any);
    for (const auto end = allocation ? call + allocation->call_count : rank_end; call != end; ++call) {
      moves.push_back({call->second, allocation ? std::optional(allocation->engine) : std::nullopt});
    }
  }
  return moves;
}

std::vector<bool> select_repin_targets(std::span<const rules::Engine> engines, std::uint64_t displaced_cost,
                                       absl::FunctionRef<bool(const rules::Engine&)> is_reconciled) {
  // Inventories of this total size take about 3 ms, which is worth spending on more engines that start sessions.
  constexpr std::size_t kNegligibleCallCount = 20'000;
  std::vector<bool> is_target(engines.size());
  std::uint64_t free_cost = 0;
  std::size_t unreconciled_call_count = 0;
  for (const bool takes_reconciled : {true, false}) {
    for (const rules::Engine& engine : engines) {
      if (!engine.accepts_calls() || is_reconciled(engine) != takes_reconciled || compute_free_cost(engine) == 0)
        continue;
      if (!takes_reconciled) unreconciled_call_count += engine.calls.rules.size();
      if (unreconciled_call_count > kNegligibleCallCount && free_cost >= displaced_cost * 3 / 2) return is_target;
      is_target[engine.record.index()] = true;
      free_cost += compute_free_cost(engine);
    }
  }
  return is_target;
}

}  // namespace pomona::placement
