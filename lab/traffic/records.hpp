// The evidence that the verdict reads, besides LegRecord (leg_table.hpp). All times are lab times.
#pragma once

#include <boost/describe/enum.hpp>

#include "common/address.hpp"
#include "lab/traffic/call_profile.hpp"
#include "lab/traffic/impairment_log.hpp"
#include "lab/traffic/latency_histogram.hpp"
#include "lab/traffic/record_store.hpp"

namespace pomona::lab {

inline constexpr TimePoint kNever = TimePoint::max();
// The longest gap that is allowed on a stream that no fault affects, and so also the longest time in flight.
inline constexpr Duration kMaxUnaffectedGap = 100ms;

// The arrival of one audio packet.
struct Reception {
  TimePoint arrival_time = kNever;
  TimePoint send_time;
  std::uint16_t packet_index = 0;
  std::uint16_t sender = 0;
  // The low 16 bits of the forwarding relay's epoch.
  std::uint16_t epoch = 0;

  bool has_arrived() const { return arrival_time != kNever; }
  // Returns whether the same sender sent this packet before `other`, or is `other` again.
  bool precedes(const Reception& other) const {
    return sender == other.sender && static_cast<std::int16_t>(packet_index - other.packet_index) <= 0 &&
           send_time <= other.send_time;
  }
};

// Two successively received audio packets with a loss, a delay or a change of sender or epoch between them.
struct GapRecord {
  static constexpr RecordType kType = RecordType::gap;
  // A shorter delay by itself is not recorded.
  static constexpr Duration kMinDelay = 20ms;

  StreamId stream{};
  Reception previous;
  Reception next;
  // At a border, on a full-rate stream: by how much the timestamp step exceeds the time between the packets' sending.
  std::chrono::duration<std::int32_t, std::micro> timestamp_excess{};
  // At a border: the largest step since `previous`, to `next` or to a telephone event.
  std::uint16_t sequence_step = 0;
};

// A digit that was sent completely, or that was received with its full duration and its end.
struct DigitRecord {
  static constexpr RecordType kType = RecordType::digit;

  StreamId stream{};
  // PayloadTag::sender, of a sent digit.
  std::uint16_t sender = 0;
  bool is_sent = false;
  // Digit::start_time, which identifies it.
  TimePoint start_time;
  TimePoint end_time;
};

// `late_packet` and `unmatched_packet` are not violations by themselves.
BOOST_DEFINE_FIXED_ENUM_CLASS(Anomaly, std::uint8_t, wrong_stream, wrong_source, unused_endpoint, unsent_digit,
                              repeated_digit, changed_digit, corrupted_packet, stale_epoch, ssrc_change, sequence_step,
                              timestamp_step, signaling_message, late_packet, unmatched_packet)

inline constexpr std::size_t kAnomalyCount = to_underlying(Anomaly::unmatched_packet) + 1;

struct AnomalyRecord {
  static constexpr RecordType kType = RecordType::anomaly;

  Anomaly anomaly{};
  StreamId stream{};
  TimePoint time;
  std::int64_t expected = 0;
  std::int64_t actual = 0;
  // For sequence_step, timestamp_step and stale_epoch: the packet's RTP header.
  Ssrc ssrc{};
  std::uint16_t sequence_number = 0;
  // Above 1 if later anomalies of this type were only counted.
  std::uint64_t count = 1;
};

// For wrong_source and unused_endpoint, `expected` and `actual` hold source endpoints.
constexpr std::int64_t encode_endpoint(Endpoint endpoint) {
  return std::int64_t{to_underlying(endpoint.address)} << 16 | endpoint.port;
}
constexpr Endpoint decode_endpoint(std::int64_t value) {
  return {static_cast<Ipv4Address>(value >> 16), static_cast<std::uint16_t>(value)};
}

// A period during which a thread was behind its sending schedule.
struct StallRecord {
  static constexpr RecordType kType = RecordType::stall;
  static constexpr Duration kMinDuration = 10ms;

  TimePoint start_time;
  TimePoint end_time;
};

struct ImpairmentRecord {
  static constexpr RecordType kType = RecordType::impairment;

  TimePoint time;
  PayloadTag tag;
  Ssrc ssrc{};
  std::uint16_t sequence_number = 0;
  ImpairmentEffect effect{};
  // False for a telephone event, which has no tag.
  bool is_audio = false;
  bool is_tunneled = false;
};

// One thread's totals over kInterval.
struct SampleRecord {
  static constexpr RecordType kType = RecordType::sample;
  static constexpr Duration kInterval = 100ms;

  // A multiple of kInterval.
  TimePoint start_time;
  std::uint32_t sent_packet_count = 0;
  // Audio packets that were not sent because the sender was late.
  std::uint32_t skipped_packet_count = 0;
  std::uint32_t received_packet_count = 0;
  // Totals of the gaps that exceeded the thread's limit on GapRecords.
  std::uint32_t unrecorded_gap_count = 0;
  std::uint64_t unrecorded_loss_count = 0;
  Duration worst_unrecorded_gap{};
  std::array<std::uint32_t, kLatencyBucketCount> latency_counts{};
};

enum class SetupOutcome : std::uint8_t { pending, acknowledged, refused, failed, not_sent };

// What the call API did wrong.
BOOST_DEFINE_FIXED_ENUM_CLASS(CallDefect, std::uint8_t, none, unanswered_request, unexpected_response, call_not_found,
                              endpoints_changed, call_revived)

// The signaling of one call, as its border saw it.
struct CallRecord {
  static constexpr RecordType kType = RecordType::call;
  static constexpr std::uint16_t kNoEngine = 0xffff;

  CallProfile profile;
  TimePoint scheduled_time;
  TimePoint request_time;
  TimePoint response_time = kNever;
  // When the teardown was sent or lost.
  TimePoint end_time = kNever;
  TimePoint teardown_response_time = kNever;
  TimePoint defect_time;
  // The engine that the acknowledgment named.
  std::uint16_t engine_index = kNoEngine;
  std::uint16_t defect_http_status = 0;
  SetupOutcome outcome = SetupOutcome::pending;
  CallDefect defect = CallDefect::none;
  // The group that got the call.
  std::uint8_t group_index = 0;
  // Its legs' SBCs have different home groups.
  bool spans_home_groups = false;
};

}  // namespace pomona::lab
