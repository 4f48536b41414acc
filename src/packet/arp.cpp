#include "packet/arp.hpp"

namespace pomona::packet {
namespace {

// Hardware type Ethernet, protocol type IPv4, and the sizes of their addresses.
constexpr std::array<std::uint8_t, 6> kAddressFormat = {0, 1, 8, 0, 6, 4};
// The padding is this magic number ("POM1"), the group (2 bytes), the epoch (4) and the tag (8).
constexpr std::uint32_t kEpochMagic = 0x504f4d31;

auto make_tag_input(const ArpMessage& message, GroupId group, Epoch epoch) {
  std::array<std::uint8_t, 16> input{};
  store_mac_address(&input[0], message.sender_mac);
  store_big_endian(&input[6], message.sender_address);
  store_big_endian(&input[10], group);
  store_big_endian(&input[12], epoch);
  return input;
}

std::optional<ArpEpoch> parse_padding(Bytes padding) {
  if (padding.size() < kArpPaddingSize || load_big_endian<std::uint32_t>(&padding[0]) != kEpochMagic) {
    return std::nullopt;
  }
  return ArpEpoch{load_big_endian<GroupId>(&padding[4]), load_big_endian<Epoch>(&padding[6]),
                  load_big_endian<std::uint64_t>(&padding[10])};
}

}  // namespace

Parsed<ArpPacket> parse_arp(Bytes bytes) {
  if (bytes.size() < kArpMessageSize) return tl::unexpected(ParseError::truncated_arp);
  const auto operation = load_big_endian<ArpOperation>(&bytes[6]);
  if (std::memcmp(bytes.data(), kAddressFormat.data(), kAddressFormat.size()) != 0 ||
      (operation != ArpOperation::request && operation != ArpOperation::reply)) {
    return tl::unexpected(ParseError::unsupported_arp);
  }
  return ArpPacket{{operation, load_mac_address(&bytes[8]), load_big_endian<Ipv4Address>(&bytes[14]),
                    load_mac_address(&bytes[18]), load_big_endian<Ipv4Address>(&bytes[24])},
                   parse_padding(bytes.subspan(kArpMessageSize))};
}

ArpPacket sign_arp(const ArpMessage& message, GroupId group, Epoch epoch, const Authenticator& key) {
  return {message, ArpEpoch{group, epoch, key.compute_tag(make_tag_input(message, group, epoch))}};
}

bool has_authentic_epoch(const ArpPacket& packet, const Authenticator& key) {
  return packet.epoch &&
         key.verify_tag(make_tag_input(packet.message, packet.epoch->group, packet.epoch->epoch), packet.epoch->tag);
}

void write_arp_frame(std::uint8_t* output, const EthernetHeader& ethernet, const ArpPacket& packet) {
  output = write_ethernet_header(output, ethernet, EtherType::arp);
  std::memcpy(output, kAddressFormat.data(), kAddressFormat.size());
  store_big_endian(output + 6, packet.message.operation);
  store_mac_address(output + 8, packet.message.sender_mac);
  store_big_endian(output + 14, packet.message.sender_address);
  store_mac_address(output + 18, packet.message.target_mac);
  store_big_endian(output + 24, packet.message.target_address);

  std::uint8_t* padding = output + kArpMessageSize;
  std::memset(padding, 0, kArpPaddingSize);
  if (!packet.epoch) return;
  store_big_endian(padding, kEpochMagic);
  store_big_endian(padding + 4, packet.epoch->group);
  store_big_endian(padding + 6, packet.epoch->epoch);
  store_big_endian(padding + 10, packet.epoch->tag);
}

}  // namespace pomona::packet
