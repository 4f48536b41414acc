// Checks the media link by round trips, so that it detects a failure in either direction, a blocked transmit queue of
// any worker, and a switch port that refuses a second MAC.
#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

// Relays answer each other's echo requests on this UDP port of their media addresses. It steers to worker 0.
inline constexpr std::uint16_t kEchoPort = kFirstTunnelPort - 2 * kSteeringBucketCount;

class LinkMonitor {
 public:
  // Of the latest echo or ARP reply to each.
  struct ReplyTimes {
    TimePoint own_mac = TimePoint::min();
    TimePoint virtual_mac = TimePoint::min();
  };

  // Keeps the peer relays and the gateway resolved.
  LinkMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors);

  void record_probe();
  void record_probe_reply(NeighborIndex next_hop);
  void record_arp_reply(Ipv4Address sender);
  void record_empty_queue() { empty_queue_time_ = context_.now; }
  // The frames that this worker now handles arrived after this time.
  TimePoint get_empty_queue_time() const { return empty_queue_time_; }
  // Call it for each frame whose destination is WorkerContext::test_mac.
  void record_test_mac_reply();
  // Call it for each ARP reply.
  void record_reply_destination(const MacAddress& destination);
  const ReplyTimes& get_reply_times() const { return reply_times_; }
  // Asks the peers for a reply to `source_mac`, and with `uses_arp` an engine's next hop too.
  void send_mac_test(const MacAddress& source_mac, bool uses_arp);
  void handle_echo(const packet::EthernetHeader& ethernet, const packet::UdpDatagram& datagram);
  // Sends the requests that are due, and publishes the link's state.
  void check_link();
  // Returns whether a silence has just begun, which check_link must then measure every millisecond.
  bool is_measuring_silence() const;

  // Returns zeros unless the peer exists and is resolved.
  MacAddress get_peer_mac(std::size_t index) const { return neighbors_.get_neighbor(peers_[index].next_hop).mac; }
  bool is_peer_mac(const MacAddress& mac) const;

 private:
  struct Peer {
    Ipv4Address address{};
    NeighborIndex next_hop = NeighborIndex::none;
  };

  void record_round_trip();
  void measure_silence();
  void update_peers();
  void check_gateway();
  void publish_gateway_state();
  void check_transmit_queue();
  bool has_blocked_transmit_queue() const;
  void check_second_mac();
  Fencing get_fencing(const MacAddress& source_mac) const;
  void send_arp_probe(const Neighbor& neighbor, const MacAddress& source_mac);
  void send_echo_requests(const MacAddress& source_mac);
  void send_echo(const packet::EthernetHeader& ethernet, Ipv4Address destination, Bytes payload);
  void send_arp_requests(bool includes_all_neighbors);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  std::array<Peer, kMaxPeerCount> peers_{};
  NeighborIndex gateway_;
  // The next hop of the engine that has last answered a probe.
  NeighborIndex last_responder_ = gateway_;
  std::size_t neighbor_cursor_ = 0;
  TimePoint check_time_ = context_.now;
  TimePoint next_request_time_ = TimePoint::min();
  Duration silence_{};
  // A probe or an echo request has been sent since the last round trip.
  bool awaits_reply_ = false;
  ReplyTimes reply_times_;
  TimePoint empty_queue_time_ = TimePoint::min();
  TimePoint gateway_request_time_ = TimePoint::min();
  int gateway_request_count_ = 0;
  // When the gateway last answered after a miss.
  TimePoint gateway_return_time_ = TimePoint::min();

  TimePoint next_echo_time_ = TimePoint::min();
  // SharedState::echo_reply_count at this worker's previous request.
  std::uint32_t echo_reply_count_ = 0;

  TimePoint next_mac_test_time_ = TimePoint::min();
  int mac_test_count_ = 0;
};

}  // namespace pomona::dataplane
