#include "packet/rtcp.hpp"

namespace pomona::packet {
namespace {

std::size_t get_packet_size(Bytes bytes) { return kRtcpHeaderSize + 4 * load_big_endian<std::uint16_t>(&bytes[2]); }

std::size_t get_minimum_body_size(const RtcpPacket& packet) {
  if (packet.is_report()) return get_report_prefix_size(packet.type) + packet.count * kRtcpReportBlockSize;
  return packet.type == RtcpType::goodbye ? packet.count * sizeof(Ssrc) : 0;
}

// Returns the size of the first packet of `bytes`.
Parsed<std::size_t> validate_packet(Bytes bytes) {
  if (bytes.size() < kRtcpHeaderSize) return tl::unexpected(ParseError::truncated_rtcp);
  if (bytes[0] >> 6 != 2 || !is_rtcp(bytes)) return tl::unexpected(ParseError::invalid_rtcp_header);
  if (get_packet_size(bytes) > bytes.size()) return tl::unexpected(ParseError::truncated_rtcp);
  const RtcpPacket packet = *RtcpCompound::Iterator{bytes};
  if (packet.body.size() < get_minimum_body_size(packet)) return tl::unexpected(ParseError::truncated_rtcp);
  return get_packet_size(bytes);
}

}  // namespace

RtcpPacket RtcpCompound::Iterator::operator*() const {
  const Bytes bytes = remaining.first(get_packet_size(remaining));
  RtcpPacket packet{RtcpType{bytes[1]}, static_cast<std::uint8_t>(bytes[0] & 0x1f), bytes.subspan(kRtcpHeaderSize)};
  const std::size_t padding_size = (bytes[0] & 0x20) != 0 ? bytes.back() : 0;
  if (padding_size + get_minimum_body_size(packet) <= packet.body.size()) {
    packet.body = packet.body.first(packet.body.size() - padding_size);
  }
  return packet;
}

RtcpCompound::Iterator& RtcpCompound::Iterator::operator++() {
  remaining = remaining.subspan(get_packet_size(remaining));
  return *this;
}

Parsed<RtcpCompound> parse_rtcp(Bytes bytes) {
  std::size_t valid_size = 0;
  Parsed<std::size_t> packet_size = validate_packet(bytes);
  if (!packet_size) return tl::unexpected(packet_size.error());
  for (; packet_size; packet_size = validate_packet(bytes.subspan(valid_size))) valid_size += *packet_size;
  return RtcpCompound(bytes.first(valid_size));
}

}  // namespace pomona::packet
