// The failures of pomona-lab, by exit code.
#pragma once

#include <stdexcept>

#include "common/result.hpp"

namespace pomona::lab {

enum class ExitCode : std::uint8_t {
  success = 0,
  // A violated promise, a node that crashed, or any exception other than LabError.
  failure = 1,
  bad_input = 2,
  insufficient_machine = 3,
  interrupted = 130,
};

struct LabError : std::runtime_error {
  LabError(ExitCode code, const std::string& message) : std::runtime_error(message), exit_code(code) {}

  ExitCode exit_code;
};

template <typename... Arguments>
[[noreturn]] void throw_error(ExitCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw LabError(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns the value of `result`, or throws its error as bad input.
template <typename Value>
Value require_valid(Result<Value> result) {
  if (!result) throw LabError(ExitCode::bad_input, result.error());
  return std::move(*result);
}

}  // namespace pomona::lab
