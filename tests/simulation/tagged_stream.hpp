// RTP and RTCP whose last bytes say where they belong.
#pragma once

#include <optional>
#include <vector>

#include "packet/rtp.hpp"
#include "tests/simulation/scheduler.hpp"

namespace pomona::simulation {

inline constexpr Duration kPtime = 20ms;
inline constexpr std::uint32_t kMinClockRate = 8000;
inline constexpr std::uint32_t kMaxClockRate = 48000;
inline constexpr std::uint8_t kEventPayloadType = 101;
// Per ptime: about one RTCP report per second.
inline constexpr double kReportProbability = 0.02;

// A call's identifier is its number in decimal.
using CallNumber = std::uint32_t;
using Packet = std::vector<std::uint8_t>;

struct RtpFormat {
  std::uint32_t payload_type = 0;
  std::uint32_t clock_rate = kMinClockRate;
};

struct SentDigit {
  std::uint32_t number = 0;
  // Of the last audio packet before it.
  std::uint32_t previous_audio_number = 0;
  std::uint32_t is_interleaved = 0;
};

struct Tag {
  CallNumber call = 0;
  std::uint32_t leg = 0;
  // Identifies the sender's session, and counts its RTP packets.
  std::uint32_t sender = 0;
  std::uint32_t packet_number = 0;
  // Counts the leg's digits from 1, over all senders. 0 in audio and RTCP.
  std::uint32_t digit_number = 0;
  std::uint16_t digit_code = 0;
  // Changes whenever the sender restarts its sequence numbers.
  std::uint16_t source_number = 0;
  // Nonzero if the leg's audio continues during the digit.
  std::uint32_t is_interleaved = 0;
  // Counts the sender's audio packets from 1.
  std::uint32_t audio_number = 0;
  RtpFormat format;
  // The latest digit that this sender has sent from its first packet to its last.
  SentDigit completed_digit;
};

// `packet` is RTP or compound RTCP.
std::optional<Tag> read_tag(Bytes packet);

enum class DigitMode : std::uint8_t { replaces_audio, interleaved, second_ssrc };

// The content of one RFC 4733 packet.
struct DigitUpdate {
  std::uint32_t digit_number = 0;
  DigitMode mode{};
  TimePoint start_time;
  // Selects among the leg's event formats.
  std::uint64_t format_index = 0;
  bool is_first = false;
  bool is_last = false;
  // Its duration is at kMinClockRate.
  packet::TelephoneEvent event;
};

class TaggedStream {
 public:
  TaggedStream(CallNumber call, std::uint32_t leg, Scheduler& scheduler);

  // Half of all sources start less than a second before both counters wrap.
  void restart_source(Scheduler& scheduler);
  // Makes the timestamps omit `duration`, as those of a source whose clock stood still.
  void pause_clock(Duration duration) { timestamp_offset_ -= count_ticks(duration); }
  // From `media_time` on, the timestamps advance at `clock_speed` times the clock rate of `format`.
  void set_audio_format(RtpFormat format, double clock_speed, TimePoint media_time);
  void step_sequence_number(int step) {
    sequence_number_ += step;
    ++tag_.source_number;
  }

  Packet create_audio(TimePoint media_time);
  Packet create_event(DigitUpdate update, RtpFormat format);
  // A sender report, a CNAME that differs between sources, a BYE, and an APP packet with the tag.
  Packet create_report(TimePoint media_time) const;

 private:
  std::uint32_t count_ticks(Duration duration) const;
  std::uint32_t get_timestamp(TimePoint time) const { return timestamp_offset_ + count_ticks(time.time_since_epoch()); }
  Packet create_rtp(packet::RtpHeader header, RtpFormat format, const DigitUpdate& update);

  Tag tag_;
  Ssrc ssrc_{};
  RtpFormat audio_format_;
  double ticks_per_second_ = kMinClockRate;
  std::uint16_t sequence_number_ = 0;
  std::uint16_t second_sequence_number_ = 0;
  std::uint32_t timestamp_offset_ = 0;
  // This source's latest digit, whose timestamp pause_clock() must not change.
  std::uint32_t digit_number_ = 0;
  std::uint32_t digit_timestamp_ = 0;
  // The latest digit whose first packet this sender has sent.
  SentDigit started_digit_;
};

}  // namespace pomona::simulation
