// Carries the frames of one queue between the segment and a VethFeeder, in both directions.
#pragma once

#include <cstring>
#include <functional>

#include "lab/segment/fair_mutex.hpp"
#include "port/port.hpp"

namespace pomona::lab {

// A NIC transmits without a CPU, so a thread that has waited for one must not deliver a frame after its call's
// teardown. With the segment's kMaxTransitDelay, this is below the relay's drain interval.
inline constexpr Duration kMaxTransmitDelay = 35ms;

// Thread-safe.
class QueueLink {
 public:
  QueueLink(port::Queue& segment, port::Queue& veth, std::function<TimePoint()> read_clock = Clock::now)
      : segment_(segment), veth_(veth), read_clock_(std::move(read_clock)) {}

  // Returns the number of frames that it took from the segment. The last of them wait for flush_frames().
  std::size_t feed_frames() {
    const std::scoped_lock lock(mutex_);
    const auto frames = segment_.receive_frames();
    for (const Bytes frame : frames) {
      std::uint8_t* buffer = veth_.allocate_frame(frame.size());
      if (buffer == nullptr) {
        exchange_batch();
        buffer = veth_.allocate_frame(frame.size());
      }
      std::memcpy(buffer, frame.data(), frame.size());
    }
    return frames.size();
  }

  // Passes on all frames that the relay has transmitted.
  void flush_frames() {
    const std::scoped_lock lock(mutex_);
    exchange_batch();
  }

 private:
  void exchange_batch() {
    const TimePoint start_time = read_clock_();
    veth_.transmit_frames();
    for (auto frames = veth_.receive_frames(); !frames.empty(); frames = veth_.receive_frames()) {
      for (const Bytes frame : frames) {
        std::uint8_t* buffer = segment_.allocate_frame(frame.size());
        if (buffer == nullptr) {
          transmit_unless_late();
          buffer = segment_.allocate_frame(frame.size());
        }
        std::memcpy(buffer, frame.data(), frame.size());
      }
    }
    transmit_unless_late();
    empty_time_ = start_time;
  }

  void transmit_unless_late() {
    if (read_clock_() - empty_time_ > kMaxTransmitDelay) return segment_.discard_frames();
    segment_.transmit_frames();
  }

  port::Queue& segment_;
  port::Queue& veth_;
  std::function<TimePoint()> read_clock_;
  FairMutex mutex_;
  // The relay has transmitted all frames that are still here after this time.
  TimePoint empty_time_ = read_clock_();
};

}  // namespace pomona::lab
