// What the members of a group may assume about each other during an upgrade (docs/failover.md).
#pragma once

#include <cstdint>

namespace pomona {

enum class FeatureLevel : std::uint32_t {
  // Release 0.2.0. It reports no level, and confirms a log command that it does not know.
  release_0_2 = 0,
  release_0_3 = 1,
  // Release 0.3.1. Every log command, field and message that release 0.3.0 does not know needs this level.
  release_0_3_1 = 2,
};

// The level of this release. A group uses a feature only once its view has that feature's level.
inline constexpr FeatureLevel kFeatureLevel = FeatureLevel::release_0_3_1;

}  // namespace pomona
