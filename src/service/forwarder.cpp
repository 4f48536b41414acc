#include "service/forwarder.hpp"

#include "packet/redundancy.hpp"
#include "packet/rtcp.hpp"

namespace pomona::service {
namespace {

// A failure re-pins the call, so stray packets of another codec must not cause one.
constexpr Duration kFailureTimeout = 1s;
// In the body of a report, which starts with its sender's SSRC.
constexpr std::size_t kReportTimestampOffset = 12;
constexpr std::size_t kBlockJitterOffset = 12;

}  // namespace

void Forwarder::set_legs(const codec::CodecTable& codecs, const proto::Leg& source, const proto::Leg& destination) {
  if (const std::size_t hash = hash_formats(source, destination); std::exchange(format_hash_, hash) == hash) return;
  routes_ = RouteTable(codecs, source, destination);
  failed_payload_type_.reset();
  const Route* const voice = routes_.find_first_voice_route();
  jitter_scale_ = voice != nullptr ? static_cast<double>(voice->output->clock_rate) / voice->input_clock_rate : 1;
  if (converter_) {
    converter_->reset_routes();
  } else if (routes_.needs_tones() || (voice != nullptr && !voice->is_stateless)) {
    converter_ = std::make_unique<Converter>(routes_, start_time_);
  }
}

void Forwarder::handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, const LegOutput& output) {
  if (tunnel.header.type == packet::TunnelType::rtcp) return forward_rtcp(tunnel.payload, output);
  const auto rtp = packet::parse_rtp(tunnel.payload);
  if (!rtp) return;
  packet::RtpHeader header = rtp->header;
  const Route* const route = routes_.find_route(header.payload_type);
  if (route != nullptr && route->type == Route::Type::voice) {
    if (route->output) {
      voice_time_ = now;
      failed_payload_type_.reset();
    } else if (now >= voice_time_ + kFailureTimeout) {
      failed_payload_type_ = header.payload_type;
    }
  }
  if (!converter_ && route != nullptr && (!route->is_stateless || rtp->payload.size() > route->max_payload_size)) {
    if (!route->output && route->type != Route::Type::redundancy) return;
    converter_ = std::make_unique<Converter>(routes_, start_time_);
  }
  if (converter_) return converter_->handle_packet(*rtp, tunnel.payload, tunnel.header.epoch, now, output);
  if (route != nullptr) header.payload_type = route->output->payload_type;
  send_rewritten_packet(*rtp, tunnel.payload, header, route != nullptr ? route->sample_map : nullptr, output);
}

std::optional<InputEvent> Forwarder::find_event(const packet::RtpPacket& rtp) const {
  const Route* route = routes_.find_route(rtp.header.payload_type);
  const std::optional<packet::RtpPacket> primary =
      route != nullptr && route->type == Route::Type::redundancy ? packet::find_primary_block(rtp) : rtp;
  route = primary ? routes_.find_route(primary->header.payload_type) : nullptr;
  if (route == nullptr || route->type != Route::Type::event) return std::nullopt;
  const auto event = packet::parse_telephone_event(primary->payload);
  return event ? std::optional(InputEvent{*event, !route->output}) : std::nullopt;
}

void Forwarder::forward_rtcp(Bytes bytes, const LegOutput& output) const {
  const auto compound = packet::parse_rtcp(bytes);
  std::uint8_t* const copy = compound ? output.send_copy(packet::TunnelType::rtcp, bytes) : nullptr;
  if (copy == nullptr || !converter_) return;
  for (const packet::RtcpPacket& report : *compound) {
    std::uint8_t* const body = copy + (report.body.data() - bytes.data());
    std::uint8_t* block = body + sizeof(Ssrc);
    if (report.type == packet::RtcpType::sender_report) {
      std::uint8_t* const timestamp = body + kReportTimestampOffset;
      packet::store_big_endian(timestamp,
                               converter_->scale_timestamp(packet::load_big_endian<Ssrc>(body),
                                                           packet::load_big_endian<std::uint32_t>(timestamp)));
      block += packet::kRtcpSenderInfoSize;
    } else if (report.type != packet::RtcpType::receiver_report) {
      continue;
    }
    for (int index = 0; index < report.count; ++index, block += packet::kRtcpReportBlockSize) {
      const double jitter = jitter_scale_ * packet::load_big_endian<std::uint32_t>(block + kBlockJitterOffset);
      packet::store_big_endian(block + kBlockJitterOffset,
                               static_cast<std::uint32_t>(std::min<double>(jitter, UINT32_MAX)));
    }
  }
}

}  // namespace pomona::service
