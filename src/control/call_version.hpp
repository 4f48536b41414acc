// A rule's version identifies its description to engines and merges, so it increases with a rollback too. For clients a
// refused change never happened. So the low bits count the changes in effect, and the high bits count the rollbacks.
#pragma once

#include <cstdint>

namespace pomona::control {

inline constexpr std::uint32_t kRollbackVersionStep = 1U << 20;

// Returns the version that clients see, and that is the call's ETag.
constexpr std::uint32_t get_client_version(std::uint32_t version) { return version % kRollbackVersionStep; }

}  // namespace pomona::control
