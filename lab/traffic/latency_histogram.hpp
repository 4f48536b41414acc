#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "lab/traffic/payload_tag.hpp"

namespace pomona::lab {

// Latencies fall into 8 buckets per power of two, from the resolution of a payload tag up to a minute.
inline constexpr std::size_t kLatencyBucketCount = 160;

constexpr std::size_t get_latency_bucket(Duration latency) {
  const auto units = static_cast<std::uint64_t>(std::max(latency, Duration{}).count() >> kSendTimeShift);
  const std::size_t shift = std::bit_width(units | 8) - 4;
  return std::min(8 * shift + (units >> shift), kLatencyBucketCount - 1);
}

constexpr Duration get_latency_upper_bound(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / 8, 1) - 1;
  return Duration{(bucket - 8 * shift + 1) << shift << kSendTimeShift};
}

}  // namespace pomona::lab
