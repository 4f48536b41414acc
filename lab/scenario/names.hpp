// The scenario file's spellings, in the order of the enumerators.
#pragma once

#include <array>
#include <string_view>

namespace pomona::lab {

inline constexpr auto kActionNames =
    std::to_array<std::string_view>({"kill", "restart", "pause", "isolate", "cut_link", "drop_announcements",
                                     "stall_media", "impair", "starve", "drain", "switchover"});

inline constexpr auto kTargetNames = std::to_array<std::string_view>(
    {"active", "standby", "spare", "relay:N", "engine:N", "engine:busiest", "engine:random", "segment",
     "border_controller:N", "control_network", "witness:N"});
inline constexpr auto kNetworkNames = std::to_array<std::string_view>({"both", "control", "media"});

}  // namespace pomona::lab
