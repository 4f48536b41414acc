// UDP (RFC 768), and whole Ethernet + IPv4 + UDP frames.
#pragma once

#include <vector>

#include "packet/ethernet.hpp"
#include "packet/ipv4.hpp"

namespace pomona::packet {

inline constexpr std::size_t kUdpHeaderSize = 8;

struct UdpDatagram {
  Endpoint source;
  Endpoint destination;
  Bytes payload;
};

inline std::uint64_t sum_pseudo_header(Ipv4Address source, Ipv4Address destination, std::size_t datagram_size) {
  return std::uint64_t{to_underlying(source)} + to_underlying(destination) + to_underlying(IpProtocol::udp) +
         datagram_size;
}

// Returns the one's complement sum of `datagram` (UDP header and payload) and its pseudo-header.
inline std::uint16_t sum_udp_words(Ipv4Address source, Ipv4Address destination, Bytes datagram) {
  return fold_sum(sum_pseudo_header(source, destination, datagram.size()) + sum_words(datagram));
}

// Decodes `datagram`, a UDP header and its payload, without validating it.
[[gnu::always_inline]] inline UdpDatagram read_udp_datagram(const Ipv4Header& header, Bytes datagram) {
  return {{header.source, load_big_endian<std::uint16_t>(&datagram[0])},
          {header.destination, load_big_endian<std::uint16_t>(&datagram[2])},
          datagram.subspan(kUdpHeaderSize)};
}

// Verifies the length and, unless it is 0 or unfinished, the checksum. Rejects fragments; reassemble them first.
[[gnu::always_inline]] inline Parsed<UdpDatagram> parse_udp(const Ipv4Packet& packet) {
  const auto& [header, bytes] = packet;
  if (header.protocol != IpProtocol::udp) return tl::unexpected(ParseError::unsupported_ip_protocol);
  if (header.is_fragment()) return tl::unexpected(ParseError::ipv4_fragment);
  if (bytes.size() < kUdpHeaderSize) return tl::unexpected(ParseError::truncated_udp);
  const std::size_t size = load_big_endian<std::uint16_t>(&bytes[4]);
  if (size < kUdpHeaderSize || size > bytes.size()) return tl::unexpected(ParseError::truncated_udp);
  const auto checksum = load_big_endian<std::uint16_t>(&bytes[6]);
  // A sender on the same hypervisor leaves the pseudo-header's sum there, for a NIC that the frame never passes.
  if (checksum != 0 && sum_udp_words(header.source, header.destination, bytes.first(size)) != 0xffff &&
      checksum != fold_sum(sum_pseudo_header(header.source, header.destination, size))) {
    return tl::unexpected(ParseError::invalid_udp_checksum);
  }
  return read_udp_datagram(header, bytes.first(size));
}

// Writes kUdpHeaderSize bytes with checksum 0 (none) and returns the address of the payload.
inline std::uint8_t* write_udp_header(std::uint8_t* output, std::uint16_t source_port, std::uint16_t destination_port,
                                      std::size_t payload_size) {
  store_big_endian<std::uint64_t>(output, std::uint64_t{source_port} << 48 | std::uint64_t{destination_port} << 32 |
                                              (kUdpHeaderSize + payload_size) << 16);
  return output + kUdpHeaderSize;
}

// Sets the checksum of `datagram`, which is a UDP header and its final payload.
inline void set_udp_checksum(MutableBytes datagram, Ipv4Address source, Ipv4Address destination) {
  store_big_endian<std::uint16_t>(&datagram[6], 0);
  const std::uint16_t checksum = ~sum_udp_words(source, destination, datagram);
  store_big_endian<std::uint16_t>(&datagram[6], checksum == 0 ? 0xffff : checksum);
}

// The Ethernet, IPv4 and UDP headers of an unfragmented frame.
struct UdpFrameHeader {
  EthernetHeader ethernet;
  Endpoint source;
  Endpoint destination;
  std::uint16_t identification = 0;
  std::uint8_t dscp = 0;

  std::size_t get_size() const { return ethernet.get_size() + kIpv4HeaderSize + kUdpHeaderSize; }
  bool operator==(const UdpFrameHeader&) const = default;
};

struct UdpFrame {
  UdpFrameHeader header;
  Bytes payload;
};

// Parses all three layers. ARP yields unsupported_ether_type, and a fragment ipv4_fragment.
[[gnu::always_inline]] inline Parsed<UdpFrame> parse_udp_frame(Bytes frame) {
  const auto ethernet = parse_ethernet(frame);
  if (!ethernet) return tl::unexpected(ethernet.error());
  if (ethernet->ether_type != EtherType::ipv4) return tl::unexpected(ParseError::unsupported_ether_type);
  const auto ipv4 = parse_ipv4(ethernet->payload);
  if (!ipv4) return tl::unexpected(ipv4.error());
  const auto udp = parse_udp(*ipv4);
  if (!udp) return tl::unexpected(udp.error());
  return UdpFrame{{ethernet->header, udp->source, udp->destination, ipv4->header.identification, ipv4->header.dscp},
                  udp->payload};
}

// Writes header.get_size() bytes, without a UDP checksum, and returns the address of the payload.
[[gnu::always_inline]] inline std::uint8_t* write_udp_frame_header(std::uint8_t* output, const UdpFrameHeader& header,
                                                                   std::size_t payload_size) {
  output = write_ethernet_header(output, header.ethernet, EtherType::ipv4);
  output = write_ipv4_header(output,
                             {.source = header.source.address,
                              .destination = header.destination.address,
                              .dscp = header.dscp,
                              .identification = header.identification},
                             kUdpHeaderSize + payload_size);
  return write_udp_header(output, header.source.port, header.destination.port, payload_size);
}

// Returns a whole frame with a UDP checksum. It allocates, so it is not for the packet path.
std::vector<std::uint8_t> build_udp_frame(const UdpFrameHeader& header, Bytes payload);

}  // namespace pomona::packet
