// The strict reader of scenario files. Errors name the file, line, key and value.
#pragma once

#include <filesystem>

#include "common/result.hpp"
#include "lab/scenario/scenario.hpp"

namespace pomona::lab {

inline constexpr std::uint32_t kMaxGroupCount = 32;

// `source_path` only labels errors.
Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& source_path);

Result<FaultAction> parse_fault_action(std::string_view text);
Result<FaultTarget> parse_fault_target(std::string_view text);
Result<FaultNetwork> parse_fault_network(std::string_view text);

struct FaultError {
  std::string key;
  std::string message;
};

// Returns an error if `fault` names a node that `cluster` lacks, or a target to which its action does not apply.
std::optional<FaultError> find_fault_error(const Fault& fault, const Scenario& scenario);

double get_default_max_recovery_ms(const FaultTarget& target);

}  // namespace pomona::lab
