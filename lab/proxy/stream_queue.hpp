#pragma once

#include <deque>

#include "lab/proxy/link_model.hpp"

namespace pomona::lab {

// The bytes in transit in one direction of a TCP connection. TCP turns loss and reordering into head-of-line delay: a
// missing segment is retransmitted one round trip after a later segment arrives, or else after the timeout.
class StreamQueue {
 public:
  // Linux's TCP_RTO_MIN.
  static constexpr Duration kRetransmissionTimeout = 200ms;

  // Empty `data` is the end of the stream.
  void push_segment(std::string data, const PacketOutcome& outcome, TimePoint now) {
    TimePoint arrival_time = now + outcome.delay;
    // The caller withholds delivery for as long as a link is cut.
    if (outcome.copy_count == 0 && !outcome.is_cut) {
      arrival_time += kRetransmissionTimeout;
    } else {
      arrival_time += outcome.reorder_delay;
      for (Segment& earlier : segments_)
        earlier.arrival_time = std::min(earlier.arrival_time, arrival_time + 2 * outcome.delay);
    }
    byte_count_ += data.size();
    segments_.push_back({std::move(data), arrival_time});
  }

  // Returns when the first segment arrives, or TimePoint::max() if there is none.
  TimePoint get_next_arrival_time() const {
    return segments_.empty() ? TimePoint::max() : segments_.front().arrival_time;
  }

  std::string pop_segment() {
    std::string data = std::move(segments_.front().data);
    segments_.pop_front();
    byte_count_ -= data.size();
    return data;
  }

  bool is_full() const { return byte_count_ >= kMaxByteCount || segments_.size() >= kMaxSegmentCount; }

 private:
  static constexpr std::size_t kMaxByteCount = 4 << 20;
  static constexpr std::size_t kMaxSegmentCount = 2048;

  struct Segment {
    std::string data;
    TimePoint arrival_time;
  };

  std::deque<Segment> segments_;
  std::size_t byte_count_ = 0;
};

}  // namespace pomona::lab
