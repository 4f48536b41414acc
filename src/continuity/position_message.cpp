// A message is its type, the source address, its fields and the tag. The fields of a batch are its epoch and those of
// each LegPosition, or those of each LegTotals or QualityCopy.
#include "continuity/position_message.hpp"

#include "common/virtual_endpoint_space.hpp"
#include "continuity/field_codec.hpp"

namespace pomona::continuity {
namespace {

enum class MessageType : std::uint8_t { request = 1, reply, batch, totals, quality };

auto tie_request(auto& request) {
  return std::tie(request.incarnation, request.time, request.worker_index, request.worker_count);
}

auto tie_reply(auto& reply) {
  return std::tuple_cat(tie_request(reply.request),
                        std::tie(reply.request_arrival_time, reply.epoch, reply.worker_count));
}

// `source_flag` is the byte for has_confirmed_source.
auto tie_position(auto& leg, auto& source_flag) {
  auto& [position, revision, kind, passed_timestamp, sequence_offset, lead] = leg.report;
  return std::tie(leg.slot, position.time, position.sequence, position.timestamp, revision, kind, passed_timestamp,
                  sequence_offset, lead, source_flag);
}

auto tie_totals(auto& totals) {
  return std::tie(totals.slot, totals.ssrc, totals.received_packet_count, totals.lost_packet_count,
                  totals.received_byte_count, totals.sent_packet_count);
}

auto tie_quality(auto& copy) {
  const auto tie_triple = [](auto& triple) {
    auto& [first, second, third] = triple;
    return std::tie(first, second, third);
  };
  auto& quality = copy.quality;
  return std::tuple_cat(std::tie(copy.slot, copy.ssrc, quality.start_time_s, quality.remote_ssrc,
                                 quality.rtcp_packet_count, quality.rtcp_byte_count),
                        tie_triple(quality.jitter_ms), tie_triple(quality.reported_jitter_ms),
                        tie_triple(quality.round_trip_ms), tie_triple(quality.worst_report),
                        tie_triple(quality.best_report), tie_triple(copy.receiver_report));
}

void append_entry(const LegPosition& position, EncodedPositionMessage& encoded) {
  const std::uint8_t source_flag = position.has_confirmed_source ? 1 : 0;
  append_fields(tie_position(position, source_flag), encoded);
}

void append_entry(const LegTotals& totals, EncodedPositionMessage& encoded) {
  append_fields(tie_totals(totals), encoded);
}

void append_entry(const QualityCopy& copy, EncodedPositionMessage& encoded) {
  append_fields(tie_quality(copy), encoded);
}

// Returns whether `input` is a list that fits in `entries`.
template <typename Entries>
bool take_entries(Bytes input, auto tie_entry, Entries& entries) {
  for (typename Entries::value_type entry;
       entries.size() < entries.capacity() && take_fields(tie_entry(entry), input);) {
    entries.push_back(entry);
  }
  return input.empty();
}

template <typename Entries = std::span<const LegTotals>>
EncodedPositionMessage encode_message(MessageType type, Ipv4Address source, const Authenticator& key,
                                      const auto& fields, const Entries& entries = {}) {
  EncodedPositionMessage encoded;
  append_fields(std::tuple_cat(std::tie(type, source), fields), encoded);
  for (const auto& entry : entries) append_entry(entry, encoded);
  const std::uint64_t tag = key.compute_tag({encoded.data(), encoded.size()});
  append_fields(std::tie(tag), encoded);
  return encoded;
}

bool is_worker_count(std::uint8_t count) { return count >= 1 && count <= kSteeringBucketCount; }

}  // namespace

EncodedPositionMessage encode_position_message(const PositionRequest& request, Ipv4Address source,
                                               const Authenticator& key) {
  return encode_message(MessageType::request, source, key, tie_request(request));
}

EncodedPositionMessage encode_position_message(const PositionReply& reply, Ipv4Address source,
                                               const Authenticator& key) {
  return encode_message(MessageType::reply, source, key, tie_reply(reply));
}

EncodedPositionMessage encode_position_message(const PositionBatch& batch, Ipv4Address source,
                                               const Authenticator& key) {
  return encode_message(MessageType::batch, source, key, std::tie(batch.epoch), batch.positions);
}

EncodedPositionMessage encode_position_message(const TotalsBatch& batch, Ipv4Address source, const Authenticator& key) {
  return encode_message(MessageType::totals, source, key, std::tie(), batch.totals);
}

EncodedPositionMessage encode_position_message(const QualityBatch& batch, Ipv4Address source,
                                               const Authenticator& key) {
  return encode_message(MessageType::quality, source, key, std::tie(), batch.copies);
}

std::optional<PositionMessage> decode_position_message(Bytes payload, Ipv4Address source, const Authenticator& key) {
  if (payload.size() < sizeof(std::uint64_t)) return std::nullopt;
  Bytes input = payload.first(payload.size() - sizeof(std::uint64_t));
  MessageType type{};
  Ipv4Address signed_source{};
  if (!key.verify_tag(input, packet::load_big_endian<std::uint64_t>(&payload[input.size()])) ||
      !take_fields(std::tie(type, signed_source), input) || signed_source != source) {
    return std::nullopt;
  }
  if (PositionRequest request; type == MessageType::request) {
    const bool is_valid = take_fields(tie_request(request), input) && input.empty() &&
                          is_worker_count(request.worker_count) && request.worker_index < request.worker_count;
    return is_valid ? std::optional<PositionMessage>(request) : std::nullopt;
  }
  if (PositionReply reply; type == MessageType::reply) {
    const bool is_valid = take_fields(tie_reply(reply), input) && input.empty() && is_worker_count(reply.worker_count);
    return is_valid ? std::optional<PositionMessage>(reply) : std::nullopt;
  }
  if (TotalsBatch batch; type == MessageType::totals) {
    return take_entries(input, tie_totals<LegTotals>, batch.totals) ? std::optional<PositionMessage>(batch)
                                                                    : std::nullopt;
  }
  if (QualityBatch batch; type == MessageType::quality) {
    return take_entries(input, tie_quality<QualityCopy>, batch.copies) ? std::optional<PositionMessage>(batch)
                                                                       : std::nullopt;
  }
  PositionBatch batch;
  if (type != MessageType::batch || !take_fields(std::tie(batch.epoch), input)) return std::nullopt;
  LegPosition position;
  std::uint8_t source_flag = 0;
  while (batch.positions.size() < batch.positions.capacity() &&
         take_fields(tie_position(position, source_flag), input)) {
    if (position.report.kind > ReportKind::final_packet || source_flag > 1) return std::nullopt;
    position.has_confirmed_source = source_flag == 1;
    batch.positions.push_back(position);
  }
  return input.empty() ? std::optional<PositionMessage>(batch) : std::nullopt;
}

}  // namespace pomona::continuity
