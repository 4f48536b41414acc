// The group's virtual endpoints, and the rule that assigns each UDP port to one receive queue.
#pragma once

#include <optional>

#include "common/address.hpp"

namespace pomona {

// An RTP port and its RTCP port share a steering bucket. A bucket belongs to queue `bucket % queue_count`.
inline constexpr std::uint32_t kSteeringBucketCount = 64;

constexpr std::uint32_t get_steering_bucket(std::uint16_t destination_port) {
  return destination_port / 2U % kSteeringBucketCount;
}

constexpr std::uint32_t get_steering_bucket(LegSlot slot) { return to_underlying(slot) % kSteeringBucketCount; }

// Tunnel packets use one UDP port per steering bucket, so that both directions of a leg reach the same worker.
inline constexpr std::uint16_t kFirstTunnelPort = 4096;
inline constexpr std::uint16_t kTunnelPortEnd = kFirstTunnelPort + 2 * kSteeringBucketCount;

constexpr bool is_tunnel_port(std::uint16_t port) { return port >= kFirstTunnelPort && port < kTunnelPortEnd; }

constexpr std::uint16_t get_tunnel_port(LegSlot slot) { return kFirstTunnelPort + 2 * get_steering_bucket(slot); }

// Consecutive virtual IPs, each with the same range of RTP/RTCP port pairs. `first_port` and `port_count` are
// multiples of 2 * kSteeringBucketCount, so a slot and its ports have the same steering bucket.
struct VirtualEndpointSpace {
  Ipv4Address first_address{};
  std::uint32_t address_count = 16;
  std::uint16_t first_port = 16384;
  std::uint32_t port_count = 49152;

  std::uint32_t get_slot_count() const { return address_count * (port_count / 2); }

  AddressRange get_addresses() const { return {first_address, address_count}; }
  bool contains(Ipv4Address address) const { return get_addresses().contains(address); }

  // Returns the RTP endpoint of `slot`. The RTCP port is the next one.
  Endpoint get_endpoint(LegSlot slot) const {
    const std::uint32_t port_index = 2 * to_underlying(slot);
    return {first_address + port_index / port_count, static_cast<std::uint16_t>(first_port + port_index % port_count)};
  }

  // Returns the slot that has `endpoint` as its RTP or RTCP endpoint.
  std::optional<LegSlot> find_slot(Endpoint endpoint) const {
    const std::uint32_t port_index = std::uint32_t{endpoint.port} - first_port;
    if (!contains(endpoint.address) || port_index >= port_count) return std::nullopt;
    return LegSlot{(get_address_index(endpoint.address) * port_count + port_index) / 2};
  }

  std::uint32_t get_address_index(Ipv4Address address) const {
    return to_underlying(address) - to_underlying(first_address);
  }

  bool operator==(const VirtualEndpointSpace&) const = default;
};

}  // namespace pomona
