// ARP for IPv4 over Ethernet (RFC 826), with a group's epoch in the frame's padding.
#pragma once

#include <optional>

#include "common/cluster_secret.hpp"
#include "packet/ethernet.hpp"

namespace pomona::packet {

enum class ArpOperation : std::uint16_t { request = 1, reply = 2 };

// The `purpose` of the Authenticator that authenticates ARP epochs.
inline constexpr std::string_view kArpKeyPurpose = "arp";
inline constexpr std::size_t kArpMessageSize = 28;
// Extends an untagged frame to Ethernet's minimum of 60 bytes.
inline constexpr std::size_t kArpPaddingSize = 18;

struct ArpMessage {
  ArpOperation operation = ArpOperation::request;
  MacAddress sender_mac{};
  Ipv4Address sender_address{};
  MacAddress target_mac{};
  Ipv4Address target_address{};

  bool operator==(const ArpMessage&) const = default;
};

// Returns the answer to `request` of the host that has its target address and `mac_address`.
constexpr ArpMessage make_arp_reply(const ArpMessage& request, const MacAddress& mac_address) {
  return {ArpOperation::reply, mac_address, request.target_address, request.sender_mac, request.sender_address};
}

struct ArpEpoch {
  GroupId group{};
  Epoch epoch{};
  // Covers `group`, `epoch` and the message's sender MAC and address.
  std::uint64_t tag = 0;

  bool operator==(const ArpEpoch&) const = default;
};

struct ArpPacket {
  ArpMessage message;
  // Present if the padding holds an epoch. parse_arp does not verify it; see has_authentic_epoch.
  std::optional<ArpEpoch> epoch;

  bool operator==(const ArpPacket&) const = default;
};

// `bytes` is the Ethernet payload.
Parsed<ArpPacket> parse_arp(Bytes bytes);

ArpPacket sign_arp(const ArpMessage& message, GroupId group, Epoch epoch, const Authenticator& key);
bool has_authentic_epoch(const ArpPacket& packet, const Authenticator& key);

inline std::size_t get_arp_frame_size(const EthernetHeader& ethernet) {
  return ethernet.get_size() + kArpMessageSize + kArpPaddingSize;
}

// Writes get_arp_frame_size(ethernet) bytes.
void write_arp_frame(std::uint8_t* output, const EthernetHeader& ethernet, const ArpPacket& packet);

}  // namespace pomona::packet
