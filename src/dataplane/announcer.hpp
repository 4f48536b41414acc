// Claims the virtual IPs for the active relay with gratuitous ARP.
#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

class Announcer {
 public:
  Announcer(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors);

  // Sends the first announcement of an epoch, and schedules the others. Each worker calls it before its first media,
  // because a guard drops that media until it has seen an announcement.
  void announce_epoch();
  // Starts a round of announcements with `address`, which another host has claimed.
  void defend_address(Ipv4Address address);
  // Requires the transmit permission.
  void send_due_announcements();

  // Sends `message`, whose sender is a virtual IP, with the epoch in its padding.
  void send_signed_arp(const MacAddress& destination, const packet::ArpMessage& message);
  // Returns the epoch that `packet` names for this group, if it is authentic.
  std::optional<Epoch> verify_epoch(const packet::ArpPacket& packet) const;

 private:
  void send_next_announcement();
  void start_cache_update();
  void update_neighbor_caches();
  void send_burst();
  void announce_to_neighbor(Neighbor& neighbor);
  void announce_in_both_forms(std::uint32_t address_index, const MacAddress& destination);
  void announce_address(std::uint32_t address_index, const MacAddress& destination, packet::ArpOperation form);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  const Authenticator key_{context_.config.cluster_secret, packet::kArpKeyPurpose};
  TimePoint last_announcement_time_;
  Duration interval_{};
  // Where the rotation through the virtual IPs began, and how far it has come.
  std::uint32_t first_address_index_ = 0;
  std::uint32_t announcement_count_ = 0;
  bool was_link_up_ = true;

  MacAddress announced_mac_ = context_.service_mac;

  // The rest is used only when every neighbor's ARP cache must change: in each epoch of a relay that announces its own
  // MAC, and when the virtual one returns.
  TimePoint update_start_time_ = TimePoint::min();
  TimePoint last_burst_time_;
  Duration burst_interval_{};
  std::size_t burst_cursor_ = 0;
  std::size_t neighbor_cursor_ = 0;
};

}  // namespace pomona::dataplane
