#include "dataplane/announcer.hpp"

namespace pomona::dataplane {
namespace {

// The interval doubles from the first value to the last, which also keeps this relay's MAC in the switches' tables.
constexpr Duration kFirstBroadcastInterval = 4ms;
constexpr Duration kLastBroadcastInterval = 1s;
// Limits the broadcasts that conflicting ARP frames can cause.
constexpr Duration kDefenseInterval = 20ms;
// Covers three broadcasts. More would make the MAC flap between two ports if its owner is running.
constexpr Duration kMacClaimDuration = 25ms;

// The interval of unicast announcements grows with the age of the epoch.
constexpr Duration kMinUnicastInterval = 10ms;
constexpr Duration kMaxUnicastInterval = 5s;
constexpr int kEpochAgePerUnicastInterval = 100;
constexpr std::size_t kMaxUnicastNeighborCount = 256;

}  // namespace

void Announcer::announce_epoch() {
  epoch_start_time_ = context_.now;
  broadcast_interval_ = kFirstBroadcastInterval;
  broadcast_addresses();
}

void Announcer::defend_addresses() { broadcast_interval_ = std::min(broadcast_interval_, kDefenseInterval); }

void Announcer::send_due_announcements() {
  if (context_.is_first_worker() && context_.now >= last_broadcast_time_ + broadcast_interval_) {
    broadcast_interval_ = std::min(2 * broadcast_interval_, kLastBroadcastInterval);
    broadcast_addresses();
  }
  if (context_.now < epoch_start_time_ + kMinUnicastInterval) return;
  const Duration interval = std::clamp((context_.now - epoch_start_time_) / kEpochAgePerUnicastInterval,
                                       kMinUnicastInterval, kMaxUnicastInterval);
  neighbors_.visit_neighbors(neighbor_cursor_, kMaxUnicastNeighborCount, [&](Neighbor& neighbor) {
    if (neighbor.is_resolved && context_.now >= neighbor.last_announcement_time + interval)
      announce_to_neighbor(neighbor);
  });
}

void Announcer::send_signed_arp(const MacAddress& destination, const packet::ArpMessage& message,
                                std::optional<MacAddress> source) {
  transmitter_.send_arp(Fencing::required, destination,
                        packet::sign_arp(message, context_.config.group, context_.role.epoch, key_), source);
}

std::optional<Epoch> Announcer::verify_epoch(const packet::ArpPacket& packet) const {
  if (!packet.epoch || packet.epoch->group != context_.config.group || !packet::has_authentic_epoch(packet, key_)) {
    return std::nullopt;
  }
  return packet.epoch->epoch;
}

void Announcer::broadcast_addresses() {
  last_broadcast_time_ = context_.now;
  for (std::uint32_t index = 0; index < context_.config.endpoint_space.address_count; ++index) {
    announce_address(index, packet::kBroadcastMac);
  }
  claim_adopted_mac();
}

// Switches learn the MAC's new port from the source of this announcement, which the lease and the guard fence.
void Announcer::claim_adopted_mac() {
  const std::optional<MacAddress> adopted_mac = context_.get_adopted_mac();
  if (!adopted_mac || context_.now >= epoch_start_time_ + kMacClaimDuration) return;
  const Ipv4Address address = context_.config.endpoint_space.first_address;
  send_signed_arp(packet::kBroadcastMac, {packet::ArpOperation::request, context_.mac, address, {}, address},
                  adopted_mac);
}

// Announces each virtual IP on which `neighbor` has legs but has not yet sent to this relay.
void Announcer::announce_to_neighbor(Neighbor& neighbor) {
  neighbor.last_announcement_time = context_.now;
  for (std::uint32_t index = 0; index < neighbor.address_uses.size(); ++index) {
    const Neighbor::AddressUse& use = neighbor.address_uses[index];
    if (use.leg_count > 0 && use.confirmed_epoch != context_.role.epoch) announce_address(index, neighbor.mac);
  }
}

// Some hosts accept only the request form (RFC 5227 section 2.3), others only the reply form (RFC 5944 section 4.6).
void Announcer::announce_address(std::uint32_t address_index, const MacAddress& destination) {
  const Ipv4Address address = context_.config.endpoint_space.first_address + address_index;
  send_signed_arp(destination, {packet::ArpOperation::request, context_.mac, address, {}, address});
  send_signed_arp(destination, {packet::ArpOperation::reply, context_.mac, address, context_.mac, address});
}

}  // namespace pomona::dataplane
