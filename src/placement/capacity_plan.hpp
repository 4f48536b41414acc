// Admission and re-pin planning against the engines' quotas.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "rules/rule.hpp"

namespace pomona::placement {

// The failure that admission keeps free capacity for.
enum class ReservePolicy : std::uint8_t {
  largest_engine,
  // Keeps every call pinned through the loss of a rack. It is not the default because it refuses calls while that much
  // capacity is free; choose it for a pool that is sized with a spare domain (journal/engine-health.md). An engine that
  // names no domain is a domain of its own.
  largest_failure_domain,
};

// Returns the cost units to keep free. A failure that would leave no engine cannot be absorbed, so nothing is reserved
// for it: a single domain is treated as its engines, and a single engine has no reserve. The result also holds after
// the admission of calls of `new_call_cost`.
std::uint64_t compute_reserve(std::span<const rules::Engine> engines, ReservePolicy policy,
                              std::uint32_t new_call_cost = 0);

// Returns the free cost that remains beside the reserve and the calls that need an engine, which include those of
// `unpinned_cost`. It is negative if the reserve is short.
std::int64_t compute_spare_cost(std::span<const rules::Engine> engines, ReservePolicy policy,
                                std::uint64_t unpinned_cost, std::uint32_t new_call_cost = 0);

// Returns, by engine index, the quotas that are nearest to `target_quotas` and keep the reserve. None exceeds the
// engine's present quota, and nor may its target.
std::vector<std::uint32_t> lower_quotas(std::span<const rules::Engine> engines,
                                        std::span<const std::uint32_t> target_quotas, ReservePolicy policy,
                                        std::uint64_t unpinned_cost);

struct Allocation {
  EngineIndex engine{};
  std::uint32_t call_count = 0;
};

// The free capacity of the engines that accept calls, from which one or many calls are assigned.
class CapacityPlan {
 public:
  // `engines` must outlive a plan that is given a SerializedCall.
  explicit CapacityPlan(std::span<const rules::Engine> engines);

  // Assigns 1 to `max_call_count` calls of `cost` to the least utilized engine that has room for one. Several calls get
  // at most 1/128 of its capacity: enough to share the search and one message, too little to unbalance the engine.
  std::optional<Allocation> assign_calls(std::uint32_t cost, std::uint64_t max_call_count) {
    return assign_calls(cost, max_call_count, [](EngineIndex) { return true; });
  }
  // Chooses only among the engines for which `is_eligible` returns true.
  std::optional<Allocation> assign_calls(std::uint32_t cost, std::uint64_t max_call_count,
                                         absl::FunctionRef<bool(EngineIndex)> is_eligible);
  // Chooses only among the eligible engines that have registered what `call` needs, and only if the engines differ.
  std::optional<Allocation> assign_to_capable_engine(const rules::SerializedCall& call, std::uint32_t cost,
                                                     absl::FunctionRef<bool(EngineIndex)> is_eligible);
  // Assigns `call` and others of its cost. If the engines differ in their codecs, it assigns only `call`, and
  // prefers the engines that have its codecs. Any other would refuse it, and so give its client the reason.
  std::optional<Allocation> assign_calls(const rules::SerializedCall& call, std::uint32_t cost,
                                         std::uint64_t max_call_count,
                                         absl::FunctionRef<bool(EngineIndex)> is_eligible);

  // Includes load above a lowered quota, which the engine still carries.
  std::uint64_t get_total_quota() const { return total_quota_; }
  std::uint64_t get_free_cost() const { return free_cost_; }
  // Cost of calls that are pinned to engines that do not accept calls, and so need room elsewhere.
  std::uint64_t get_displaced_cost() const { return displaced_cost_; }
  std::size_t get_engine_count() const { return candidates_.size(); }

 private:
  struct Candidate {
    EngineIndex engine;
    std::uint32_t free_cost;
    std::uint32_t capacity;
    float inverse_quota;
  };

  absl::InlinedVector<Candidate, 64> candidates_;
  // Empty unless they differ in their codecs.
  std::span<const rules::Engine> mixed_engines_;
  std::uint64_t total_quota_ = 0;
  std::uint64_t free_cost_ = 0;
  std::uint64_t displaced_cost_ = 0;
};

struct Move {
  const rules::Rule* rule = nullptr;
  // Unset if the call fits nowhere.
  std::optional<EngineIndex> engine;
};

// Assigns all `calls` at once: emergency calls first, then the most costly, which are the hardest to fit. Engines for
// which `is_preferred` returns false get only the calls that fit on no other.
std::vector<Move> plan_moves(
    std::span<const rules::Rule* const> calls, CapacityPlan& plan,
    absl::FunctionRef<bool(EngineIndex)> is_preferred = [](EngineIndex) { return true; });

// After a takeover, an engine gets no session before its inventory is reconciled, which takes time for each of its
// calls. Returns, by engine index, the reconciled engines and as few others as give the displaced calls ample room.
std::vector<bool> select_repin_targets(std::span<const rules::Engine> engines, std::uint64_t displaced_cost,
                                       absl::FunctionRef<bool(const rules::Engine&)> is_reconciled);

}  // namespace pomona::placement
