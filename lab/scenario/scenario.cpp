#include "lab/scenario/scenario.hpp"

#include <fmt/format.h>

#include "lab/scenario/names.hpp"

namespace pomona::lab {

std::string to_string(FaultAction action) { return std::string(kActionNames.at(static_cast<std::size_t>(action))); }

std::string to_string(const FaultTarget& target) {
  const std::string_view name = kTargetNames.at(static_cast<std::size_t>(target.type));
  if (!name.ends_with(":N")) return std::string(name);
  return fmt::format("{}{}", name.substr(0, name.size() - 1), target.index);
}

}  // namespace pomona::lab
