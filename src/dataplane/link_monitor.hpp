// Judges the media link by round trips, so that it detects a failure in either direction, and by the progress of
// every transmit queue.
#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

class LinkMonitor {
 public:
  // Keeps the peer relays and the gateway resolved.
  LinkMonitor(WorkerContext& context, NeighborTable& neighbors);

  // Call it for each answer to an ARP request or a probe.
  void record_round_trip();
  // Publishes the link's state. While nothing else is answered, sends ARP requests to known neighbors.
  void check_link();

  bool is_peer_mac(const MacAddress& mac) const;

 private:
  struct Peer {
    Ipv4Address address{};
    NeighborIndex next_hop = NeighborIndex::none;
  };

  void update_peers();
  void send_requests(bool includes_all_neighbors);

  WorkerContext& context_;
  NeighborTable& neighbors_;
  std::array<Peer, kMaxPeerCount> peers_{};
  NeighborIndex gateway_;
  std::size_t neighbor_cursor_ = 0;
  TimePoint check_time_ = context_.now;
  TimePoint next_request_time_ = TimePoint::min();
  Duration silence_{};
};

}  // namespace pomona::dataplane
