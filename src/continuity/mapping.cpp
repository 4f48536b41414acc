#include "continuity/mapping.hpp"

#include "continuity/field_codec.hpp"

namespace pomona::continuity {
namespace {

// The encoding is the version byte, the fields of tie_mapping(), and then those of the digit.
constexpr std::uint8_t kVersion = 2;

// These limits keep the products in Checkpoint within 64 bits.
constexpr StreamTime kMaxTime = std::chrono::years{100};
constexpr std::uint32_t kMaxRate = 1'000'000;

auto tie_mapping(auto& mapping) {
  auto& [anchor, window, timing, payload_size_units, revision, max_packets_per_second, octet_count_origin,
         initial_sequence, passed, position_epoch, position, digit, checkpoint] = mapping;
  return std::tie(anchor.pin_token, anchor.time, anchor.source_ssrc, anchor.previous_ssrc, anchor.first_sequence,
                  anchor.first_timestamp, anchor.timestamp_offset, anchor.sequence_offset, anchor.payload_type,
                  checkpoint.time, checkpoint.sequence, checkpoint.timestamp, checkpoint.packets_per_kilosecond,
                  checkpoint.clock_rate, initial_sequence, passed.sequence, passed.timestamp, window, timing, revision,
                  max_packets_per_second, position_epoch, position.time, position.sequence, position.timestamp,
                  payload_size_units, octet_count_origin);
}

auto tie_digit(auto& digit) {
  return std::tie(digit.key.source_ssrc, digit.key.input_timestamp, digit.key.code, digit.output_timestamp);
}

bool is_in_range(const Mapping& mapping) {
  const Checkpoint& checkpoint = mapping.checkpoint;
  return checkpoint.time > -kMaxTime && checkpoint.time < kMaxTime && checkpoint.clock_rate != 0 &&
         checkpoint.clock_rate <= kMaxRate && checkpoint.packets_per_kilosecond <= kMaxRate &&
         mapping.window <= Window::initial && mapping.timing <= Timing::relay;
}

}  // namespace

Mapping make_initial_mapping(Ssrc ssrc, std::uint32_t clock_rate, std::uint16_t ptime_ms, Epoch epoch, StreamTime now) {
  // Both are in the lower half of their range, because some receivers mistake a wrap among the first packets.
  const std::uint32_t sequence = to_underlying(ssrc) >> 17;
  const std::uint32_t timestamp = to_underlying(ssrc) * 0x9e37'79b1U >> 1;
  return {.anchor = {.time = now, .first_sequence = sequence + 1, .first_timestamp = timestamp},
          .window = Window::initial,
          .revision = static_cast<std::uint16_t>(now.count()),
          .max_packets_per_second = static_cast<std::uint16_t>(1000 / std::max<int>(ptime_ms, 1)),
          .initial_sequence = sequence + 1,
          .passed = {sequence, timestamp},
          .position_epoch = epoch,
          .position = {now, sequence, timestamp},
          .checkpoint = {now, sequence, timestamp, 0, clock_rate}};
}

EncodedMapping encode_mapping(const Mapping& mapping) {
  EncodedMapping encoded{kVersion};
  append_fields(tie_mapping(mapping), encoded);
  if (mapping.digit) append_fields(tie_digit(*mapping.digit), encoded);
  return encoded;
}

std::optional<Mapping> decode_mapping(const EncodedMapping& encoded) {
  if (encoded.empty() || encoded[0] != kVersion) return std::nullopt;
  Bytes input{encoded.data() + 1, encoded.size() - 1};
  Mapping mapping;
  if (!take_fields(tie_mapping(mapping), input)) return std::nullopt;
  if (DigitAnchor digit; take_fields(tie_digit(digit), input)) mapping.digit = digit;
  if (!input.empty() || !is_in_range(mapping)) return std::nullopt;
  return mapping;
}

}  // namespace pomona::continuity
