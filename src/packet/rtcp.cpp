#include "packet/rtcp.hpp"

namespace pomona::packet {
namespace {

std::size_t get_packet_size(Bytes bytes) { return kRtcpHeaderSize + 4 * load_big_endian<std::uint16_t>(&bytes[2]); }

bool has_padding(Bytes bytes) { return (bytes[0] & 0x20) != 0; }

std::size_t get_minimum_body_size(const RtcpPacket& packet) {
  switch (packet.type) {
    case RtcpType::sender_report:
      return sizeof(Ssrc) + kRtcpSenderInfoSize + packet.count * kRtcpReportBlockSize;
    case RtcpType::receiver_report:
      return sizeof(Ssrc) + packet.count * kRtcpReportBlockSize;
    case RtcpType::goodbye:
      return packet.count * sizeof(Ssrc);
    default:
      return 0;
  }
}

}  // namespace

RtcpPacket RtcpCompound::Iterator::operator*() const {
  const Bytes packet = remaining.first(get_packet_size(remaining));
  const std::size_t padding_size = has_padding(packet) ? packet.back() : 0;
  return {RtcpType{packet[1]}, static_cast<std::uint8_t>(packet[0] & 0x1f),
          packet.subspan(kRtcpHeaderSize, packet.size() - kRtcpHeaderSize - padding_size)};
}

RtcpCompound::Iterator& RtcpCompound::Iterator::operator++() {
  remaining = remaining.subspan(get_packet_size(remaining));
  return *this;
}

Parsed<RtcpCompound> parse_rtcp(Bytes bytes) {
  RtcpCompound::Iterator iterator{bytes};
  do {
    const Bytes remaining = iterator.remaining;
    if (remaining.size() < kRtcpHeaderSize) return tl::unexpected(ParseError::truncated_rtcp);
    if (remaining[0] >> 6 != 2 || !is_rtcp(remaining)) return tl::unexpected(ParseError::invalid_rtcp_header);
    const std::size_t size = get_packet_size(remaining);
    if (size > remaining.size()) return tl::unexpected(ParseError::truncated_rtcp);
    if (has_padding(remaining) && (remaining[size - 1] == 0 || remaining[size - 1] > size - kRtcpHeaderSize)) {
      return tl::unexpected(ParseError::invalid_rtcp_padding);
    }
    const RtcpPacket packet = *iterator;
    if (packet.body.size() < get_minimum_body_size(packet)) return tl::unexpected(ParseError::truncated_rtcp);
  } while (++iterator != std::default_sentinel);
  return RtcpCompound(bytes);
}

}  // namespace pomona::packet
