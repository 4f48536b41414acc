// The part of Stream that describes its source to RtcpTranslator, with totals that no takeover lowers.
#include "continuity/stream.hpp"

namespace pomona::continuity {

std::optional<SourceView> Stream::find_source(const Context& context) {
  enter_epoch(context);
  if (!is_anchored()) return std::nullopt;
  SourceView source{.ssrc = mapping_->anchor.source_ssrc,
                    .sequence_offset = get_sequence_offset(),
                    .timestamp_offset = hot_.timestamp_offset,
                    .first_sequence = mapping_->anchor.first_sequence,
                    .highest_sequence = hot_.highest_sequence,
                    .is_first_source = !local_.has_replaced_source};
  if (local_.lacks_octet_count) return source;
  source.packet_count = hot_.highest_sequence + 1 - mapping_->initial_sequence;
  // A standby may already hold the pending mapping, so both limits apply.
  const std::int32_t pending_surplus = local_.proposal ? get_octet_surplus(*local_.proposal) : 0;
  source.octet_count = hot_.octet_count - std::max(get_octet_surplus(*mapping_), pending_surplus);
  return source;
}

std::optional<OutputView> Stream::find_output(const Context& context) {
  enter_epoch(context);
  if (!has_mapping()) return std::nullopt;
  return OutputView{mapping_->initial_sequence, hot_.highest_sequence, get_clock_rate(),
                    local_.has_sent_packet ? mapping_->max_packets_per_second : 0U};
}

// Starts counting after the packet with `sequence`, unless this relay already counts.
void Stream::inherit_octet_count(std::uint32_t sequence) {
  if (local_.lacks_octet_count) hot_.octet_count = mapping_->get_max_octet_count(sequence);
  local_.lacks_octet_count = false;
}

// Returns by how much the octet count exceeds the limit of `mapping`, or 0.
std::int32_t Stream::get_octet_surplus(const Mapping& mapping) const {
  if (local_.lacks_octet_count) return 0;
  return std::max(subtract_serial(hot_.octet_count, mapping.get_max_octet_count(hot_.highest_sequence)), 0);
}

// Makes the limit of `mapping` start at the current count, and grow at least as fast as that has since the last commit.
void Stream::update_octet_limit(Mapping& mapping, bool is_new_anchor) const {
  const std::uint32_t sequence = hot_.highest_sequence;
  // The stream can still resume below an inherited position, where the limit must not change.
  if (local_.is_position_inherited) return;
  const std::uint32_t octet_count = local_.lacks_octet_count ? mapping.get_max_octet_count(sequence) : hot_.octet_count;
  if (is_new_anchor) {
    mapping.payload_size_units = local_.payload_size_units;
  } else if (const std::int32_t surplus = get_octet_surplus(mapping); surplus > 0) {
    const std::uint32_t packet_count = std::max(sequence - mapping_->passed.sequence, 1U);
    const std::size_t mean_size = mapping.payload_size_units * kPayloadSizeUnit + (surplus - 1) / packet_count + 1;
    mapping.payload_size_units = std::max(to_payload_size_units(mean_size), local_.payload_size_units);
  }
  mapping.octet_count_origin += octet_count - mapping.get_max_octet_count(sequence);
}

}  // namespace pomona::continuity
