// Error policy: bad input yields a Result (or an exception during start-up); a violated invariant aborts.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <tl/expected.hpp>

namespace pomona {

// A value, or a message that names the field and value at fault.
template <typename Value = void>
using Result = tl::expected<Value, std::string>;

template <typename... Arguments>
tl::unexpected<std::string> make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::make_unexpected(fmt::format(format, std::forward<Arguments>(arguments)...));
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
