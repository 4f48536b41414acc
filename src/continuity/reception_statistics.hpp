// Loss and jitter of the RTP that one SBC endpoint sends, as in RFC 3550 appendices A.1 and A.8. This header is
// freestanding, so that it also compiles for BPF.
#pragma once

#include "continuity/steady_state.hpp"

namespace pomona::continuity {

inline constexpr uint32_t kJitterScale = 16;

struct ReceptionStatistics {
  uint64_t byte_count;
  uint32_t packet_count;
  uint32_t lost_count;
  uint32_t ssrc;
  uint32_t transit;
  // In timestamp units, times kJitterScale.
  uint32_t scaled_jitter;
  uint16_t highest_sequence;
  // Clear while only the counts are valid.
  bool has_source;
};

[[gnu::always_inline]] inline uint32_t to_arrival_ticks(uint64_t time_us, uint32_t clock_rate) {
  return time_us * clock_rate / 1'000'000;
}

// `size` includes the RTP header. The timestamp of an RFC 4733 event says nothing about jitter.
[[gnu::always_inline]] inline void record_reception(ReceptionStatistics& statistics, const SteadyPacket& packet,
                                                    uint32_t size, uint64_t arrival_time_us, uint32_t clock_rate,
                                                    bool is_event) {
  constexpr int kMaxDropout = 3000;
  constexpr int kMaxMisorder = 100;

  const uint32_t transit = to_arrival_ticks(arrival_time_us, clock_rate) - packet.timestamp;
  const auto step = static_cast<int16_t>(packet.sequence_number - statistics.highest_sequence);
  if (packet.ssrc != statistics.ssrc || !statistics.has_source || step >= kMaxDropout || step <= -kMaxMisorder)
      [[unlikely]] {
    statistics.has_source = true;
    statistics.ssrc = packet.ssrc;
    statistics.highest_sequence = packet.sequence_number;
    statistics.transit = transit;
  } else if (step > 0) [[likely]] {
    statistics.lost_count += step - 1;
    statistics.highest_sequence = packet.sequence_number;
  } else if (step < 0 && statistics.lost_count > 0) {
    --statistics.lost_count;
  }
  ++statistics.packet_count;
  statistics.byte_count += size;
  if (is_event) return;
  uint32_t difference = transit - statistics.transit;
  if (static_cast<int32_t>(difference) < 0) difference = -difference;
  statistics.transit = transit;
  // Over 500 ms are a jump of the timestamps, another clock rate, or another origin of `arrival_time_us`.
  if (difference > clock_rate / 2) [[unlikely]]
    return;
  statistics.scaled_jitter += difference - (statistics.scaled_jitter + kJitterScale / 2) / kJitterScale;
}

}  // namespace pomona::continuity
