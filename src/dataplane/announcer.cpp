#include "dataplane/announcer.hpp"

namespace pomona::dataplane {
namespace {

using packet::ArpOperation;

// Single announcements follow each other at an interval that quadruples from the first value. It stays at the second
// until every virtual IP has had both forms. Dynamic ARP Inspection allows 15 frames per second by default.
constexpr Duration kFirstInterval = kVirtualMacClaimDelay;
constexpr Duration kFirstRoundInterval = 250ms;
constexpr Duration kSteadyInterval = 1s;
// Limits the announcements that conflicting ARP frames can cause.
constexpr Duration kDefenseInterval = 125ms;

// The rest applies only when the announced MAC changes. The interval between bursts doubles, and they end at this
// value.
constexpr Duration kMaxBurstInterval = 1s;
// The interval of unicast announcements grows with the age of the epoch.
constexpr Duration kMinUnicastInterval = 10ms;
constexpr Duration kMaxUnicastInterval = 5s;
constexpr int kEpochAgePerUnicastInterval = 100;
constexpr std::size_t kMaxUnicastNeighborCount = 256;

}  // namespace

Announcer::Announcer(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
    : context_(context), transmitter_(transmitter), neighbors_(neighbors) {}

void Announcer::announce_epoch() {
  interval_ = kFirstInterval;
  first_address_index_ = announcement_count_ = 0;
  last_announcement_time_ = context_.now;
  announced_mac_ = context_.get_announced_mac();
  announced_mac_ == context_.mac ? start_cache_update() : send_next_announcement();
}

void Announcer::start_cache_update() {
  update_start_time_ = context_.now;
  burst_interval_ = kFirstInterval;
  send_burst();
}

void Announcer::defend_address(Ipv4Address address) {
  first_address_index_ = context_.config.endpoint_space.get_address_index(address);
  announcement_count_ = 0;
  interval_ = std::min(interval_, kDefenseInterval);
}

void Announcer::send_due_announcements() {
  // A guard that has missed the announcements of this epoch drops all its packets.
  if (const bool is_up = context_.shared.is_media_link_up; std::exchange(was_link_up_, is_up) != is_up && is_up) {
    defend_address(context_.config.endpoint_space.first_address);
  }
  if (const MacAddress mac = context_.get_announced_mac(); std::exchange(announced_mac_, mac) != mac)
    start_cache_update();
  if (context_.is_first_worker() && context_.now >= last_announcement_time_ + interval_) {
    const bool is_first_round = announcement_count_ < 2 * context_.config.endpoint_space.address_count;
    interval_ = std::min(4 * interval_, is_first_round ? kFirstRoundInterval : kSteadyInterval);
    send_next_announcement();
  }
  // With a virtual MAC, workers do not track which neighbors have followed.
  if (!context_.config.uses_virtual_mac || context_.now < update_start_time_ + kMaxBurstInterval)
    update_neighbor_caches();
}

void Announcer::send_signed_arp(const MacAddress& destination, const packet::ArpMessage& message) {
  transmitter_.send_arp(Fencing::required, destination,
                        packet::sign_arp(message, context_.config.group, context_.role.epoch, key_));
}

std::optional<Epoch> Announcer::verify_epoch(const packet::ArpPacket& packet) const {
  if (!packet.epoch || packet.epoch->group != context_.config.group || !packet::has_authentic_epoch(packet, key_)) {
    return std::nullopt;
  }
  return packet.epoch->epoch;
}

// Some hosts accept only the request form (RFC 5227 section 2.3), others only the reply form (RFC 5944 section 4.6).
void Announcer::send_next_announcement() {
  const std::uint32_t address_count = context_.config.endpoint_space.address_count;
  const bool is_request = announcement_count_ / address_count % 2 == 0;
  announce_address((first_address_index_ + announcement_count_) % address_count, packet::kBroadcastMac,
                   is_request ? ArpOperation::request : ArpOperation::reply);
  ++announcement_count_;
  last_announcement_time_ = context_.now;
}

void Announcer::update_neighbor_caches() {
  if (context_.is_first_worker() && burst_interval_ < kMaxBurstInterval &&
      context_.now >= last_burst_time_ + burst_interval_) {
    burst_interval_ *= 2;
    send_burst();
  }
  if (context_.now < update_start_time_ + kMinUnicastInterval) return;
  const Duration interval = std::clamp((context_.now - update_start_time_) / kEpochAgePerUnicastInterval,
                                       kMinUnicastInterval, kMaxUnicastInterval);
  neighbors_.visit_neighbors(neighbor_cursor_, kMaxUnicastNeighborCount, [&](Neighbor& neighbor) {
    if (neighbor.is_resolved && context_.now >= neighbor.last_announcement_time + interval)
      announce_to_neighbor(neighbor);
  });
}

// A switch with ARP suppression does not flood the broadcasts. So engines and proxies, which use the first virtual IP
// and have no legs, get that one by unicast too.
void Announcer::send_burst() {
  last_burst_time_ = context_.now;
  for (std::uint32_t index = 0; index < context_.config.endpoint_space.address_count; ++index) {
    announce_in_both_forms(index, packet::kBroadcastMac);
  }
  if (!context_.is_first_worker()) return;
  neighbors_.visit_neighbors(burst_cursor_, kMaxUnicastNeighborCount, [&](const Neighbor& neighbor) {
    if (neighbor.is_resolved) announce_in_both_forms(0, neighbor.mac);
  });
}

// Announces each virtual IP on which `neighbor` has legs but has not yet sent to this relay.
void Announcer::announce_to_neighbor(Neighbor& neighbor) {
  neighbor.last_announcement_time = context_.now;
  for (std::uint32_t index = 0; index < neighbor.address_uses.size(); ++index) {
    const Neighbor::AddressUse& use = neighbor.address_uses[index];
    if (use.leg_count > 0 && use.confirmed_epoch != context_.role.epoch) announce_in_both_forms(index, neighbor.mac);
  }
}

void Announcer::announce_in_both_forms(std::uint32_t address_index, const MacAddress& destination) {
  announce_address(address_index, destination, ArpOperation::request);
  announce_address(address_index, destination, ArpOperation::reply);
}

void Announcer::announce_address(std::uint32_t address_index, const MacAddress& destination, ArpOperation form) {
  const Ipv4Address address = context_.config.endpoint_space.first_address + address_index;
  const MacAddress& mac = announced_mac_;
  send_signed_arp(destination, {form, mac, address, form == ArpOperation::reply ? mac : MacAddress{}, address});
}

}  // namespace pomona::dataplane
