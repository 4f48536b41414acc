// A narrow, short-lived bound on what a stream sends, which the active reports to the standbys without a commit. A lost
// report is harmless, because the checkpoint's window is a bound by itself. See journal/stream-positions.md.
#pragma once

#include <array>
#include <optional>

#include "continuity/checkpoint.hpp"

namespace pomona::continuity {

inline constexpr StreamTime kPositionInterval = 100ms;
inline constexpr StreamTime kPositionLifetime = 250ms;
// A packet may be this much earlier than a Position predicts.
inline constexpr StreamTime kPositionTimestampWindow = 10ms;

// An output sequence number, extended to 32 bits, and an output timestamp.
struct RtpCounters {
  std::uint32_t sequence = 0;
  std::uint32_t timestamp = 0;

  bool is_within(RtpCounters limits) const {
    return subtract_serial(sequence, limits.sequence) <= 0 && subtract_serial(timestamp, limits.timestamp) <= 0;
  }

  bool operator==(const RtpCounters&) const = default;

  void lower_to(RtpCounters limits) {
    if (subtract_serial(sequence, limits.sequence) > 0) sequence = limits.sequence;
    if (subtract_serial(timestamp, limits.timestamp) > 0) timestamp = limits.timestamp;
  }
};

constexpr RtpCounters get_later_counters(RtpCounters left, RtpCounters right) {
  return {get_later_serial(left.sequence, right.sequence), get_later_serial(left.timestamp, right.timestamp)};
}

struct Position {
  ShortTime time;
  std::uint32_t sequence = 0;
  std::uint32_t timestamp = 0;

  // Returns the highest values that the reporting active sends up to `now`, unless it has committed another mapping.
  // Returns nullopt if the position has expired.
  std::optional<RtpCounters> find_limits(std::uint32_t packets_per_second, std::uint32_t clock_rate,
                                         StreamTime now) const {
    // The limit is kMaxSequenceLead above a position whose age is kPositionInterval and an ordinary takeover.
    constexpr std::int64_t kMaxSequenceLead = 24;
    constexpr StreamTime kAgeAtTakeover = kPositionInterval + 60ms;
    constexpr std::int64_t kMinSequenceWindow = 8;

    const StreamTime age = std::max(now - time, 0ms);
    if (age > kPositionLifetime) return std::nullopt;
    const std::int64_t window =
        std::max(kMaxSequenceLead - kAgeAtTakeover * packets_per_second / 1s, kMinSequenceWindow);
    return RtpCounters{static_cast<std::uint32_t>(sequence + window + age * packets_per_second / 1s),
                       timestamp + to_ticks(age + kPositionTimestampWindow, clock_rate)};
  }

  bool operator==(const Position&) const = default;
};

// The positions of one stream that may not have expired yet.
class PositionList {
 public:
  // Returns false if the list is full.
  bool add_position(const Position& position) {
    const auto has_expired = [&](const Position& other) { return position.time - other.time > kPositionLifetime; };
    const std::size_t index = std::find_if(begin(), end(), has_expired) - begin();
    if (index == positions_.size()) return false;
    positions_[index] = position;
    if (index == count_) ++count_;
    return true;
  }

  const Position* begin() const { return positions_.data(); }
  const Position* end() const { return positions_.data() + count_; }

 private:
  std::uint8_t count_ = 0;
  // One more than the periodic reports need, for the position of a mapping.
  std::array<Position, kPositionLifetime / kPositionInterval + 2> positions_;
};

enum class ReportKind : std::uint8_t {
  // The active has sent no packet of the stream.
  upper_bound,
  // position.sequence is that of its latest packet.
  latest_packet,
  // The same, and it has stopped forwarding for a switchover. That can be canceled, so the position sets no limits.
  final_packet,
};

// How far a timestamp is ahead of the checkpoint's prediction.
using ShortLead = std::chrono::duration<std::int16_t, std::milli>;

struct PositionReport {
  Position position;
  // Of the mapping that the active has installed.
  std::uint16_t revision = 0;
  ReportKind kind = ReportKind::upper_bound;
  // Unless `kind` is upper_bound, later audio must have a higher timestamp than this.
  std::uint32_t passed_timestamp = 0;
  // The offset in use, which can differ from the anchor's.
  std::uint16_t sequence_offset = 0;
  // Of the latest audio packet, at its arrival.
  ShortLead lead{};

  bool operator==(const PositionReport&) const = default;
};

}  // namespace pomona::continuity
