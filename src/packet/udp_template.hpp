// Reading and writing UDP frames whose constant header fields are known in advance. See journal/worker-cost.md.
#pragma once

#include "packet/udp.hpp"

namespace pomona::packet {

// Recognizes the usual form of a valid frame for two MACs and one VLAN: unfragmented UDP that fills an IPv4 packet
// without options.
class UdpFrameMatcher {
 public:
  UdpFrameMatcher(const MacAddress& destination, const MacAddress& other_destination, std::uint16_t vlan_id);

  // Returns true only if parse_udp_frame() accepts `frame`. False says nothing about its validity.
  [[gnu::always_inline]] bool matches_frame(Bytes frame) const {
    if (frame.size() < ipv4_offset_ + kIpv4HeaderSize + kUdpHeaderSize) return false;
    const std::uint8_t* const ipv4 = frame.data() + ipv4_offset_;
    const std::size_t udp_size = load_udp_size(ipv4);
    if (!(destinations_[0].matches_bytes(frame.data()) || destinations_[1].matches_bytes(frame.data())) ||
        !link_layer_.matches_bytes(ipv4 - kLinkLayerFieldLead) ||
        !protocol_.matches_bytes(ipv4 + kProtocolFieldOffset) || udp_size < kUdpHeaderSize ||
        load_big_endian<std::uint16_t>(ipv4 + 2) != kIpv4HeaderSize + udp_size ||
        ipv4_offset_ + kIpv4HeaderSize + udp_size > frame.size() || !has_valid_checksum(ipv4)) [[unlikely]] {
      return false;
    }
    return load_big_endian<std::uint16_t>(ipv4 + kIpv4HeaderSize + 6) == 0 || has_valid_udp_checksum(ipv4);
  }

  // Requires matches_frame(frame).
  [[gnu::always_inline]] UdpDatagram read_datagram(Bytes frame) const {
    const std::uint8_t* const ipv4 = frame.data() + ipv4_offset_;
    return read_udp_datagram(read_ipv4_header(ipv4), {ipv4 + kIpv4HeaderSize, load_udp_size(ipv4)});
  }

 private:
  // Expected values for some bits of 8 consecutive bytes.
  class MaskedField {
   public:
    // The most significant byte of both is the first in the frame.
    MaskedField(std::uint64_t value, std::uint64_t mask)
        : value_(boost::endian::endian_reverse(value & mask)), mask_(boost::endian::endian_reverse(mask)) {}

    bool matches_bytes(const std::uint8_t* bytes) const {
      return (boost::endian::load_little_u64(bytes) & mask_) == value_;
    }

   private:
    std::uint64_t value_;
    std::uint64_t mask_;
  };

  // link_layer_ ends with the first byte of the IPv4 header.
  static constexpr std::size_t kLinkLayerFieldLead = 7;
  // protocol_ starts with the IPv4 flags.
  static constexpr std::size_t kProtocolFieldOffset = 6;

  static std::size_t load_udp_size(const std::uint8_t* ipv4) {
    return load_big_endian<std::uint16_t>(ipv4 + kIpv4HeaderSize + 4);
  }
  static MaskedField make_mac_field(const MacAddress& address) {
    return {boost::endian::load_big_u48(address.data()) << 16, 0xffff'ffff'ffff'0000};
  }
  static bool has_valid_udp_checksum(const std::uint8_t* ipv4);

  std::size_t ipv4_offset_;
  std::array<MaskedField, 2> destinations_;
  // The VLAN tag, the EtherType, and the IPv4 version and header length.
  MaskedField link_layer_;
  // The fragment fields and the protocol.
  MaskedField protocol_;
};

// Writes the same bytes as write_udp_frame_header(), for headers that differ only in the next hop and the endpoints.
class UdpFrameTemplate {
 public:
  // Ignores the destination MAC and the endpoints of `header`.
  explicit UdpFrameTemplate(UdpFrameHeader header);

  std::size_t get_header_size() const { return header_size_; }

  // Returns the address of the payload.
  [[gnu::always_inline]] std::uint8_t* write_header(std::uint8_t* output, const MacAddress& next_hop, Endpoint source,
                                                    Endpoint destination, std::size_t payload_size) const {
    std::uint8_t* const udp = output + header_size_ - kUdpHeaderSize;
    std::uint8_t* const ipv4 = udp - kIpv4HeaderSize;
    const std::uint16_t checksum =
        ~fold_sum(constant_sum_ + payload_size + to_underlying(source.address) + to_underlying(destination.address));
    std::memcpy(output, bytes_.data(), kCopiedSize);
    store_mac_address(output, next_hop);
    store_big_endian<std::uint16_t>(ipv4 + 2, kIpv4HeaderSize + kUdpHeaderSize + payload_size);
    store_big_endian(ipv4 + 10, checksum);
    store_big_endian(ipv4 + 12,
                     std::uint64_t{to_underlying(source.address)} << 32 | to_underlying(destination.address));
    return write_udp_header(udp, source.port, destination.port, payload_size);
  }

 private:
  // Two vector registers, which cover every constant field.
  static constexpr std::size_t kCopiedSize = 32;

  std::array<std::uint8_t, kEthernetHeaderSize + kVlanTagSize + kIpv4HeaderSize + kUdpHeaderSize> bytes_{};
  std::size_t header_size_;
  // Of the IPv4 header with both addresses 0 and an empty UDP payload.
  std::uint64_t constant_sum_ = 0;
};

}  // namespace pomona::packet
