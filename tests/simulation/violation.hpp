#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "common/result.hpp"

namespace pomona::simulation {

// A broken promise. The text starts with its name.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void check_promise(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline void check_accepted(const Result<>& result) {
  if (!result) throw Violation("protocol: a node's message was rejected: " + result.error());
}

}  // namespace pomona::simulation
