// RTP and RTCP whose last bytes say where they belong.
#pragma once

#include <optional>
#include <vector>

#include "packet/rtp.hpp"
#include "tests/simulation/scheduler.hpp"

namespace pomona::simulation {

inline constexpr Duration kPtime = 20ms;
inline constexpr Duration kTimestampUnit = 125us;
inline constexpr std::uint8_t kEventPayloadType = 101;
// Per ptime: about one RTCP report per second.
inline constexpr double kReportProbability = 0.02;

// A call's identifier is its number in decimal.
using CallNumber = std::uint32_t;
using Packet = std::vector<std::uint8_t>;

struct Tag {
  CallNumber call = 0;
  std::uint32_t leg = 0;
  // Identifies the sender's session, and counts its RTP packets.
  std::uint32_t sender = 0;
  std::uint32_t packet_number = 0;
  // Counts the leg's digits from 1, over all senders. 0 in audio and RTCP.
  std::uint32_t digit_number = 0;
  // Nonzero if the leg's audio continues during the digit.
  std::uint32_t is_interleaved = 0;
};

// `packet` is RTP or compound RTCP.
std::optional<Tag> read_tag(Bytes packet);

enum class DigitMode : std::uint8_t { replaces_audio, interleaved, second_ssrc };

// The content of one RFC 4733 packet.
struct DigitUpdate {
  std::uint32_t digit_number = 0;
  DigitMode mode{};
  TimePoint start_time;
  bool is_first = false;
  packet::TelephoneEvent event;
};

class TaggedStream {
 public:
  TaggedStream(CallNumber call, std::uint32_t leg, Scheduler& scheduler);

  // Half of all sources start less than a second before both counters wrap.
  void restart_source(Scheduler& scheduler);
  // Makes the timestamps omit `duration`, as those of a source whose clock stood still.
  void pause_clock(Duration duration) { timestamp_offset_ -= duration / kTimestampUnit; }

  Packet create_audio(TimePoint media_time);
  Packet create_event(const DigitUpdate& update);
  // A sender report, a CNAME that differs between sources, a BYE, and an APP packet with the tag.
  Packet create_report(TimePoint media_time) const;

 private:
  std::uint32_t get_timestamp(TimePoint time) const;
  Packet create_rtp(packet::RtpHeader header, const DigitUpdate& update);

  Tag tag_;
  Ssrc ssrc_{};
  std::uint16_t sequence_number_ = 0;
  std::uint16_t second_sequence_number_ = 0;
  std::uint32_t timestamp_offset_ = 0;
  // This source's latest digit, whose timestamp pause_clock() must not change.
  std::uint32_t digit_number_ = 0;
  std::uint32_t digit_timestamp_ = 0;
};

}  // namespace pomona::simulation
