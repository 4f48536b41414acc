// What both ends of an engine's control connection must agree on, besides proto/engine.proto.
#pragma once

#include <cstdint>
#include <optional>

#include "common/time.hpp"

namespace pomona {

inline constexpr std::uint32_t kEngineProtocolVersion = 2;
// The value of net::TransportOptions::purpose.
inline constexpr const char* kEngineTransportPurpose = "engine";
// In bytes. It limits the name of a failure domain too.
inline constexpr std::size_t kMaxEngineNameSize = 128;
// In bytes. A longer list of sessions is split, to stay far below the transport's limit.
inline constexpr std::size_t kEngineMessagePageSize = std::size_t{256} << 10;
// Keeps sums of times far from the limits of the clock's representation.
inline constexpr GroupTime kMaxGroupTime = std::chrono::years(80);

// Returns nothing if `time_us` is 0, which stands for an unknown time, or out of range.
constexpr std::optional<GroupTime> decode_group_time(std::uint64_t time_us) {
  if (time_us == 0 || time_us > static_cast<std::uint64_t>(kMaxGroupTime.count())) return std::nullopt;
  return GroupTime(time_us);
}

}  // namespace pomona
