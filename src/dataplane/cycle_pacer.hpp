// Decides whether a worker that has emptied its queue lets frames accumulate or wakes for the next one.
#pragma once

#include <optional>
#include <utility>

#include "common/time.hpp"
#include "dataplane/counters.hpp"

namespace pomona::dataplane {

class CyclePacer {
 public:
  explicit CyclePacer(Duration batch_interval) : batch_interval_(batch_interval) {}

  // Returns the start time of the next cycle, or nullopt if the next frame or command should start it. A sleep saves
  // wake-ups only while cycles follow each other closely, and a few ng requests or probe replies do not justify it.
  std::optional<TimePoint> finish_cycle(TimePoint start_time, const Counters& counters) {
    const std::uint64_t media_count = counters.to_engine_packet_count + counters.to_remote_packet_count;
    const bool has_media = std::exchange(media_count_, media_count) != media_count;
    const std::uint64_t frame_count =
        counters.received_frame_count - std::exchange(frame_count_, counters.received_frame_count);
    if (!has_media && frame_count < kMinFrameCountWithoutMedia) return std::nullopt;
    if (std::exchange(previous_start_time_, start_time) <= start_time - 2 * batch_interval_) return std::nullopt;
    return start_time + batch_interval_;
  }

 private:
  static constexpr std::uint64_t kMinFrameCountWithoutMedia = 64;

  Duration batch_interval_;
  std::uint64_t media_count_ = 0;
  std::uint64_t frame_count_ = 0;
  // Of the latest cycle with media or kMinFrameCountWithoutMedia frames.
  TimePoint previous_start_time_ = TimePoint::min();
};

}  // namespace pomona::dataplane
