// Decides, from arrival times, how long a packet waits for others: for a predecessor that may have been reordered, or
// for successors that show what it is. See journal/irregular-streams.md.
#pragma once

#include <optional>

#include "continuity/checkpoint.hpp"
#include "packet/rtp.hpp"

namespace pomona::continuity {

// The usual time for which a packet waits.
inline constexpr StreamTime kWaitTimeout = 10ms;
// A packet is taken for a reordered or duplicated one only if it is at most this late.
inline constexpr StreamTime kMaxReorderDelay = 500ms;
// MAX_MISORDER of RFC 3550.
inline constexpr std::int32_t kMaxMisorder = 100;
// Packets whose sequence numbers differ by at most this much count as neighbors.
inline constexpr std::int32_t kMaxNeighborDistance = 16;

// The order in which waiting packets must be offered again. Packets that it does not relate keep their arrival order.
constexpr bool precedes_packet(const packet::RtpHeader& left, const packet::RtpHeader& right) {
  return left.ssrc == right.ssrc &&
         static_cast<std::uint16_t>(right.sequence_number - left.sequence_number - 1) < kMaxNeighborDistance;
}

struct Arrival {
  packet::RtpHeader header;
  ShortTime time;
};

class PacketSequencer {
 public:
  // Forgets all but how long to wait for a missing packet.
  void end_source();
  // Makes all packets wait until `end_time`, except `header` and its predecessors.
  void start_wait(const packet::RtpHeader& header, StreamTime end_time) { wait_ = Arrival{header, end_time}; }
  // Call it when `header` is sent.
  void finish_wait(const packet::RtpHeader& header);
  bool has_waiting_packet(StreamTime now) const { return wait_ && wait_->time - now > 0ms; }
  // Returns the time until which a packet waits for earlier ones. `missing_count` of its predecessors have not
  // arrived. Waiting until `due_time` costs nothing, because the packet is early.
  StreamTime get_release_time(const Arrival& arrival, std::int32_t missing_count, ShortTime due_time, StreamTime now);
  // If this packet was missing, extends the wait for later ones to its delay and a margin.
  void record_late_packet(const Arrival& arrival);

  // A backlog is a burst that starts with lagging audio. Returns whether this audio packet is part of one.
  bool detect_backlog(const Arrival& arrival, bool is_lagging, std::uint32_t clock_rate);
  // Returns the time until which later packets can show that a lagging packet is part of a backlog.
  StreamTime get_backlog_decision_time(const Arrival& arrival, StreamTime now) const;
  bool has_recent_backlog(StreamTime now) const;

  // The anchored source, the highest output sequence number, and the arrival of the latest audio sent.
  struct SentState {
    Ssrc ssrc{};
    std::uint16_t sequence_number = 0;
    ShortTime audio_time;
  };
  struct Restart {
    // The packet with which the source restarts, once that is confirmed.
    std::optional<Arrival> first_packet;
    // Otherwise the time until which the packet waits for that.
    StreamTime end_time{};
  };
  bool is_restart_candidate(const Arrival& arrival) const;
  bool follows_restart_candidate(const Arrival& arrival, std::uint16_t output_sequence) const;
  // For a packet that does not fit the stream.
  Restart confirm_restart(const Arrival& arrival, const SentState& sent, StreamTime ptime, StreamTime now);

 private:
  struct Gap {
    // Of the packet after the gap.
    ShortTime arrival_time;
    std::uint16_t sequence_number = 0;
    std::uint8_t missing_count = 0;
  };

  struct Burst {
    // Of its latest packet.
    ShortTime arrival_time;
    std::uint32_t timestamp = 0;
    std::uint16_t sequence_number = 0;
    std::uint8_t packet_count = 0;
  };

  // The first waiting packet, with the end of its wait.
  std::optional<Arrival> wait_;
  // The latest packet that did not fit, and the output position when it arrived.
  std::optional<Arrival> candidate_;
  std::uint16_t candidate_output_sequence_ = 0;
  std::chrono::duration<std::uint8_t, std::milli> reorder_timeout_ = kWaitTimeout;
  Gap gap_;
  Burst burst_;
};

}  // namespace pomona::continuity
