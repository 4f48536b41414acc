// The rewriting of a steady RTP stream. This header is freestanding, so that it also compiles for BPF.
#pragma once

#include <stdint.h>  // NOLINT(modernize-deprecated-headers): BPF has no C++ library.

namespace pomona::continuity {

// All that a packet of a steady stream reads or changes. Sequence numbers and timestamps are those of the output.
struct SteadyState {
  uint32_t source_ssrc;
  uint32_t timestamp_offset;
  uint32_t clock_rate : 20;
  // A timestamp step of at most this many ticks needs a further check, because the source's clock may be slow.
  uint32_t short_step : 12;
  // The highest timestamp that needs no further check, at group time 0.
  uint32_t timestamp_limit_origin;
  // Extended to 32 bits.
  uint32_t highest_sequence;
  // The latest audio packet's timestamp, and the low 32 bits of its group time in milliseconds.
  uint32_t highest_timestamp;
  uint32_t audio_time;
  uint32_t octet_count;
  uint16_t sequence_offset;
  // The last sequence number that needs no further check. Equal to highest_sequence if every packet needs one.
  uint16_t sequence_limit;
  // Low bits of the epoch under which this state is valid. The caller of translate_steady_packet checks it.
  uint16_t epoch;
  // Of the latest audio packet.
  uint8_t payload_type;
  // 0, unless no packet has been sent since a takeover. It is then the source's packet interval,
  // kUnknownPacketInterval or kFinalPositionMarker, and other members change their meaning:
  // - highest_sequence and highest_timestamp are lower bounds on what the previous active has sent.
  // - audio_time is the highest timestamp whose successor that relay could send, at group time 0.
  uint8_t resume_interval_ms;
};

inline constexpr uint32_t kMaxShortStep = (1 << 12) - 1;
inline constexpr uint8_t kUnknownPacketInterval = 255;
// The previous active has reported its last packet, so a gap after highest_sequence is a packet that may still arrive.
inline constexpr uint8_t kFinalPositionMarker = 254;

struct SteadyPacket {
  uint32_t ssrc;
  uint32_t timestamp;
  uint16_t sequence_number;
  uint16_t payload_size;
  uint8_t payload_type;
};

// The next two return whether the previous active may have sent a later packet than this first one after a takeover.
[[gnu::always_inline]] inline bool may_be_overtaken(const SteadyState& state, uint32_t timestamp,
                                                    uint64_t takeover_ms) {
  return static_cast<int32_t>(timestamp - state.audio_time - takeover_ms * state.clock_rate / 1000) <= 0;
}

// Fewer sequence numbers than intervals can mean silence, but also a step back. Fewer ticks than sequence numbers mean
// a stopped clock.
[[gnu::always_inline]] inline bool may_have_stepped_back(const SteadyState& state, uint16_t sequence_step,
                                                         uint32_t timestamp) {
  const uint32_t timestamp_step = timestamp - state.highest_timestamp;
  return timestamp_step < sequence_step ||
         (state.resume_interval_ms < kFinalPositionMarker &&
          timestamp_step > (sequence_step + 1U) * (state.resume_interval_ms * uint32_t{state.clock_rate} / 1000));
}

// Rewrites the sequence number and timestamp of `packet`, and advances `state`. Returns false, with nothing changed, if
// the packet needs Stream. `now_ms` is the group time, and `takeover_ms` that at which this relay became active.
// With `skips_missing_packets`, the packet does not wait for its predecessors.
[[gnu::always_inline]] inline bool translate_steady_packet(SteadyState& state, SteadyPacket& packet, uint64_t now_ms,
                                                           uint64_t takeover_ms, bool skips_missing_packets = false) {
  const uint16_t sequence_step = packet.sequence_number + state.sequence_offset - state.highest_sequence;
  const uint16_t sequence_window = state.sequence_limit - state.highest_sequence;
  const uint32_t timestamp = packet.timestamp + state.timestamp_offset;
  const uint32_t timestamp_limit = state.timestamp_limit_origin + now_ms * state.clock_rate / 1000;
  // The last comparison is unsigned: it passes timestamps from 250 ms below the limit up to the limit.
  if (packet.ssrc != state.source_ssrc || packet.payload_type != state.payload_type ||
      sequence_step > sequence_window ||
      static_cast<int32_t>(timestamp - state.highest_timestamp) <= static_cast<int32_t>(state.short_step) ||
      timestamp_limit - timestamp > state.clock_rate / 4U) [[unlikely]] {
    return false;
  }
  if (sequence_step != 1) [[unlikely]] {
    const bool is_position_exact = state.resume_interval_ms == 0 || state.resume_interval_ms == kFinalPositionMarker;
    if (sequence_step == 0 || (is_position_exact && !skips_missing_packets)) return false;
  }
  if (state.resume_interval_ms != 0) [[unlikely]] {
    if (may_be_overtaken(state, timestamp, takeover_ms) || may_have_stepped_back(state, sequence_step, timestamp)) {
      return false;
    }
    state.resume_interval_ms = 0;
  }
  state.highest_sequence += sequence_step;
  state.highest_timestamp = timestamp;
  state.audio_time = now_ms;
  state.octet_count += packet.payload_size;
  packet.sequence_number = state.highest_sequence;
  packet.timestamp = timestamp;
  return true;
}

}  // namespace pomona::continuity
