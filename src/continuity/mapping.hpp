// The replicated part of a stream's continuity state.
#pragma once

#include <optional>

#include "common/encoded_mapping.hpp"
#include "common/identifiers.hpp"
#include "continuity/position.hpp"

namespace pomona::continuity {

// Maps one engine source onto the output stream: output = input + offset.
struct Anchor {
  // PinToken::none if no source is mapped.
  PinToken pin_token = PinToken::none;
  ShortTime time;
  Ssrc source_ssrc{};
  // The source that this one replaced under the same pin; equal to `source_ssrc` if there was none.
  Ssrc previous_ssrc{};
  // Output values of the source's first packet.
  std::uint32_t first_sequence = 0;
  std::uint32_t first_timestamp = 0;
  std::uint32_t timestamp_offset = 0;
  // An upper bound: the active that reserved sequence numbers for inserted events uses less until they are spent.
  // It applies to extended sequence numbers. Those of the input count cycles for as long as its SSRC stays the same.
  std::uint32_t sequence_offset = 0;
  // Of the first packet.
  std::uint8_t payload_type = 0;

  // After hours, first_timestamp is too far behind to compare.
  bool starts_after(std::uint32_t timestamp, StreamTime now) const {
    return abs(now - time) < 1h && subtract_serial(timestamp, first_timestamp) < 0;
  }

  bool operator==(const Anchor&) const = default;
};

// What the packets of one RFC 4733 event from one source have in common.
struct DigitKey {
  Ssrc source_ssrc{};
  std::uint32_t input_timestamp = 0;
  std::uint8_t code = 0;

  // Differs for keys that differ in only the SSRC or only the timestamp. It omits the code.
  std::uint32_t compute_hash() const { return to_underlying(source_ssrc) * 0x9e37'79b1U + input_timestamp; }

  bool operator==(const DigitKey&) const = default;
};

// Fixes the output timestamp of one event that the Anchor does not map.
struct DigitAnchor {
  DigitKey key;
  std::uint32_t output_timestamp = 0;

  bool operator==(const DigitAnchor&) const = default;
};

enum class Window : std::uint8_t {
  full,
  // No timestamp above the checkpoint's is sent. This applies from a start above an inherited window until the first
  // audio packet, so that further takeovers in between do not each add a window to the step that the SBC sees.
  // It also applies from a change of the clock rate.
  provisional,
  // As wide as a full one. It is committed with the leg's rule, before any packet, and has no anchor.
  initial,
};

// Whose clock the output timestamps follow.
enum class Timing : std::uint8_t {
  source,
  // The source's clock does not follow real time. The active changes the offsets without a commit, so its
  // successor starts above the inherited position.
  relay,
};

// Bytes per unit of Mapping::payload_size_units.
inline constexpr std::uint32_t kPayloadSizeUnit = 10;

constexpr std::uint8_t to_payload_size_units(std::size_t payload_size) {
  return std::min<std::size_t>((payload_size + kPayloadSizeUnit - 1) / kPayloadSizeUnit, UINT8_MAX);
}

struct Mapping {
  // The attribute lets the next members use the anchor's padding.
  [[no_unique_address]] Anchor anchor;
  Window window = Window::full;
  Timing timing = Timing::source;
  // See get_max_octet_count().
  std::uint8_t payload_size_units = 0;
  // Differs between successive mappings of a slot.
  std::uint16_t revision = 0;
  // The rate at which the sequence limit of a Position grows.
  std::uint16_t max_packets_per_second = 0;
  std::uint32_t octet_count_origin = 0;
  // Output sequence number of the stream's first packet.
  std::uint32_t initial_sequence = 0;
  // Later packets must have higher values, apart from the timestamps of events.
  RtpCounters passed;
  // The epoch whose active reported `position` along with this mapping; 0 if it reported none.
  Epoch position_epoch{};
  Position position;
  std::optional<DigitAnchor> digit;
  Checkpoint checkpoint;

  bool is_provisional() const { return window == Window::provisional; }
  std::int32_t get_sequence_window() const { return is_provisional() ? kProvisionalSequenceWindow : kSequenceWindow; }

  bool permits_timestamp(std::uint32_t timestamp, StreamTime now) const {
    return is_provisional() ? subtract_serial(timestamp, checkpoint.timestamp) <= 0
                            : checkpoint.get_timestamp_lead(timestamp, now) < kTimestampWindow;
  }

  bool permits_packet(RtpCounters counters, StreamTime now) const {
    return checkpoint.get_sequence_lead(counters.sequence, now) < get_sequence_window() &&
           permits_timestamp(counters.timestamp, now);
  }

  // No sender report up to the packet with `sequence` has a higher octet count, so a new active starts from this one.
  std::uint32_t get_max_octet_count(std::uint32_t sequence) const {
    return octet_count_origin + sequence * payload_size_units * kPayloadSizeUnit;
  }

  // For a position that was reported under this mapping.
  std::optional<RtpCounters> find_limits(const Position& reported, StreamTime now) const {
    return reported.find_limits(max_packets_per_second, checkpoint.clock_rate, now);
  }

  bool operator==(const Mapping&) const = default;
};

// Returns the first mapping of a leg that the active of `epoch` creates at `now`. The output's first counters are
// derived from `ssrc`.
Mapping make_initial_mapping(Ssrc ssrc, std::uint32_t clock_rate, std::uint16_t ptime_ms, Epoch epoch, StreamTime now);

EncodedMapping encode_mapping(const Mapping& mapping);
// Returns nullopt unless `encoded` is a mapping of this version with values in range.
std::optional<Mapping> decode_mapping(const EncodedMapping& encoded);

}  // namespace pomona::continuity
