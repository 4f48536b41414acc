// Loss and jitter of the RTP that one SBC endpoint sends, as in RFC 3550 appendices A.1 and A.8.
#pragma once

#include "control/dataplane_messages.hpp"
#include "packet/rtp.hpp"

namespace pomona::dataplane {

class ReceptionStatistics {
 public:
  // `arrival_time` is in the stream's timestamp units. The timestamp of an RFC 4733 event says nothing about jitter.
  void record_packet(const packet::RtpHeader& header, std::size_t size, std::uint32_t arrival_time, bool is_event) {
    const std::uint32_t transit = arrival_time - header.timestamp;
    const auto step = static_cast<std::int16_t>(header.sequence_number - highest_sequence_);
    if (header.ssrc != ssrc_ || packet_count_ == 0 || step >= kMaxDropout || step <= -kMaxMisorder) [[unlikely]] {
      ssrc_ = header.ssrc;
      highest_sequence_ = header.sequence_number;
      transit_ = transit;
    } else if (step > 0) [[likely]] {
      lost_count_ += step - 1;
      highest_sequence_ = header.sequence_number;
    } else if (step < 0 && lost_count_ > 0) {
      --lost_count_;
    }
    ++packet_count_;
    byte_count_ += size;
    if (is_event) return;
    const std::uint32_t difference = std::min({transit - transit_, transit_ - transit, kMaxTransitDifference});
    scaled_jitter_ += difference - (scaled_jitter_ + kJitterScale / 2) / kJitterScale;
    transit_ = transit;
  }

  LegStatistics get_statistics(std::uint32_t clock_rate) const {
    return {.received_packet_count = packet_count_,
            .received_byte_count = byte_count_,
            .lost_packet_count = lost_count_,
            .jitter_ms = 1000.0 * scaled_jitter_ / kJitterScale / clock_rate};
  }

 private:
  static constexpr int kMaxDropout = 3000;
  static constexpr int kMaxMisorder = 100;
  static constexpr std::uint32_t kJitterScale = 16;
  // Keeps scaled_jitter_ from overflowing when the timestamp jumps.
  static constexpr std::uint32_t kMaxTransitDifference = 1 << 20;

  std::uint64_t byte_count_ = 0;
  std::uint32_t packet_count_ = 0;
  std::uint32_t lost_count_ = 0;
  Ssrc ssrc_{};
  std::uint32_t transit_ = 0;
  std::uint32_t scaled_jitter_ = 0;
  std::uint16_t highest_sequence_ = 0;
};

}  // namespace pomona::dataplane
