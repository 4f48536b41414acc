#include "packet/udp_template.hpp"

namespace pomona::packet {

UdpFrameMatcher::UdpFrameMatcher(const MacAddress& destination, const MacAddress& other_destination,
                                 std::uint16_t vlan_id)
    : ipv4_offset_(EthernetHeader{.vlan_id = vlan_id}.get_size()),
      destinations_{make_mac_field(destination), make_mac_field(other_destination)},
      link_layer_(0x8100'0000'0800'45 | std::uint64_t{vlan_id} << 24, vlan_id != 0 ? 0xffff'0fff'ffff'ff : 0xffff'ff),
      protocol_(std::uint64_t{to_underlying(IpProtocol::udp)} << 32, 0x3fff'00'ff'0000'0000) {}

bool UdpFrameMatcher::has_valid_udp_checksum(const std::uint8_t* ipv4) {
  const Ipv4Header header = read_ipv4_header(ipv4);
  return sum_udp_words(header.source, header.destination, {ipv4 + kIpv4HeaderSize, load_udp_size(ipv4)}) == 0xffff;
}

UdpFrameTemplate::UdpFrameTemplate(UdpFrameHeader header) : header_size_(header.get_size()) {
  header.source = header.destination = {};
  const std::uint8_t* const ipv4 = write_udp_frame_header(bytes_.data(), header, 0) - kUdpHeaderSize - kIpv4HeaderSize;
  constant_sum_ = 0xffff - load_big_endian<std::uint16_t>(ipv4 + 10);
}

}  // namespace pomona::packet
