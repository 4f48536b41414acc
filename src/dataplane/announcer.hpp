// Claims the virtual IPs for the active relay with gratuitous ARP.
#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

class Announcer {
 public:
  Announcer(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
      : context_(context), transmitter_(transmitter), neighbors_(neighbors) {}

  // Broadcasts every virtual IP, and starts the burst and the unicast announcements. Each worker calls it before its
  // first media of an epoch, because the guard drops that media until it has seen an announcement.
  void announce_epoch();
  // Restarts the burst after another host has claimed a virtual IP.
  void defend_addresses();
  // Requires the transmit permission.
  void send_due_announcements();

  // Sends `message`, whose sender is a virtual IP, with the epoch in its padding.
  void send_signed_arp(const MacAddress& destination, const packet::ArpMessage& message,
                       std::optional<MacAddress> source = {});
  // Returns the epoch that `packet` names for this group, if it is authentic.
  std::optional<Epoch> verify_epoch(const packet::ArpPacket& packet) const;

 private:
  void broadcast_addresses();
  void claim_adopted_mac();
  void announce_to_neighbor(Neighbor& neighbor);
  void announce_address(std::uint32_t address_index, const MacAddress& destination);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  const KeyedHash key_{context_.config.cluster_secret, packet::kArpKeyPurpose};
  TimePoint epoch_start_time_;
  TimePoint last_broadcast_time_;
  Duration broadcast_interval_{};
  std::size_t neighbor_cursor_ = 0;
};

}  // namespace pomona::dataplane
