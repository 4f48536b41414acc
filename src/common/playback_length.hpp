#pragma once

#include "common/media_controls.hpp"
#include "common/time.hpp"

namespace pomona {

// Returns the number of samples in all repetitions of `playback`, which has a start time. An unlimited one has 10
// years.
inline std::int64_t count_playback_samples(const proto::Playback& playback) {
  constexpr std::int64_t kMaxSampleCount = std::chrono::years(10) / 1ms * kPlaybackSamplesPerMs;
  const std::int64_t length = std::max(playback.sample_count(), 1U);
  const std::int64_t start = playback.start_sample();
  std::int64_t repeat_count = playback.repeat_count() != 0 ? playback.repeat_count() : UINT32_MAX;
  if (playback.repeat_duration_ms() != 0) {
    const std::int64_t min_end = start + std::int64_t{playback.repeat_duration_ms()} * kPlaybackSamplesPerMs;
    repeat_count = std::min(repeat_count, (min_end + length - 1) / length);
  }
  repeat_count = std::min(repeat_count, kMaxSampleCount / length);
  return std::max<std::int64_t>(repeat_count * length - start, 0);
}

}  // namespace pomona
