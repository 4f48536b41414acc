// The replicated part of a stream's continuity state.
#pragma once

#include <optional>

#include "common/encoded_mapping.hpp"
#include "common/identifiers.hpp"
#include "continuity/checkpoint.hpp"

namespace pomona::continuity {

// Maps one engine source onto the output stream: output = input + offset.
struct Anchor {
  // PinToken::none if no source is mapped.
  PinToken pin_token = PinToken::none;
  StreamTime time{};
  Ssrc source_ssrc{};
  // The source that this one replaced under the same pin; equal to `source_ssrc` if there was none.
  Ssrc previous_ssrc{};
  // Output sequence number of the source's first packet.
  std::uint32_t first_sequence = 0;
  std::uint32_t timestamp_offset = 0;
  // An upper bound: the active that reserved sequence numbers for inserted events uses less until they are spent.
  std::uint16_t sequence_offset = 0;

  bool operator==(const Anchor&) const = default;
};

// Fixes the output timestamp of one RFC 4733 event that the Anchor does not map.
struct DigitAnchor {
  Ssrc source_ssrc{};
  std::uint32_t input_timestamp = 0;
  std::uint32_t output_timestamp = 0;

  bool operator==(const DigitAnchor&) const = default;
};

enum class Band : std::uint8_t {
  full,
  // No timestamp above the checkpoint's is sent. This applies from a start above an inherited band until the first
  // audio packet, so that further takeovers in between do not each add a band to the step that the SBC sees.
  provisional,
};

struct Mapping {
  // The attribute lets the next members use the anchor's padding.
  [[no_unique_address]] Anchor anchor;
  Band band = Band::full;
  // Output sequence number of the stream's first packet.
  std::uint32_t initial_sequence = 0;
  Checkpoint checkpoint;
  std::optional<DigitAnchor> digit;

  bool is_provisional() const { return band == Band::provisional; }
  std::int32_t get_sequence_band() const { return is_provisional() ? kProvisionalSequenceBand : kSequenceBand; }

  bool permits_timestamp(std::uint32_t timestamp, StreamTime now) const {
    return is_provisional() ? subtract_serial(timestamp, checkpoint.timestamp) <= 0
                            : checkpoint.get_timestamp_lead(timestamp, now) < kTimestampBand;
  }

  bool permits_packet(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) const {
    return checkpoint.get_sequence_lead(sequence, now) < get_sequence_band() && permits_timestamp(timestamp, now);
  }

  bool operator==(const Mapping&) const = default;
};

EncodedMapping encode_mapping(const Mapping& mapping);
// Returns nullopt unless `encoded` is a mapping of this version with values in range.
std::optional<Mapping> decode_mapping(const EncodedMapping& encoded);

}  // namespace pomona::continuity
