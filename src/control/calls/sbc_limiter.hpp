#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "control/sbc_limit.hpp"
#include "control/status.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Counts the calls and the setups of each SBC that has an SbcLimit. Every relay counts the calls, so that a takeover
// needs no scan of the table. The setup rate is not replicated, and a new active starts with a full burst.
class SbcLimiter {
 public:
  // Counts the calls of `table` anew. An SBC that keeps its name keeps its setup history.
  void set_limits(const std::vector<SbcLimit>& limits, const rules::RuleTable& table);
  void handle_rule_change(const rules::Rule& rule);
  void handle_rule_erasure(const rules::Rule& rule);
  void clear_calls();

  // Fails, and counts the refusal, if the new call `call` would exceed a limit.
  Result<> check_setup(const rules::CallDescription& call, GroupTime now);
  // Counts an admitted setup toward the rate. check_setup must precede it.
  void record_setup(const rules::CallDescription& call);
  // Returns the rate that record_setup has used for `rule`, which the engines have refused.
  void revert_setup(const rules::Rule& rule);

  std::vector<SbcStatus> get_status() const;

 private:
  struct Sbc {
    SbcLimit limit;
    std::uint64_t call_count = 0;
    std::uint64_t refused_call_count = 0;
    // When the admitted setups would have ended if each took 1 / max_setups_per_s.
    Duration backlog_end_time{};
  };

  Sbc* find_sbc(Endpoint remote);
  // Returns null for an emergency call.
  Sbc* find_limited_sbc(const rules::CallDescription& call);
  void assign_call(LegSlot first_slot, Sbc* sbc);

  std::vector<Sbc> sbcs_;
  absl::flat_hash_map<std::uint64_t, Sbc*> sbcs_by_prefix_;
  absl::btree_set<std::uint8_t, std::greater<>> prefix_lengths_;
  // By first slot. It is empty without limits.
  std::vector<Sbc*> sbcs_by_call_;
};

}  // namespace pomona::control
