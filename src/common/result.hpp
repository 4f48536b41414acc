// Error policy: bad input yields a Result (or an exception during start-up); a violated invariant aborts.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <tl/expected.hpp>

#include <stdexcept>

namespace pomona {

// A value, or a message that names the field and value at fault.
template <typename Value = void>
using Result = tl::expected<Value, std::string>;

template <typename... Arguments>
tl::unexpected<std::string> make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::make_unexpected(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Throws the error of `result` as a std::runtime_error, after "CONTEXT: " unless `context` is empty.
template <typename Value>
Value get_value_or_throw(Result<Value> result, std::string_view context = {}) {
  if (!result) throw std::runtime_error(fmt::format("{}{}{}", context, context.empty() ? "" : ": ", result.error()));
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// Aborts, in release builds too, unless `condition` holds.
inline void check_invariant(bool condition, const char* description) {
  if (condition) [[likely]] {
    return;
  }
  std::fprintf(stderr, "invariant violated: %s\n", description);
  std::abort();
}

}  // namespace pomona
