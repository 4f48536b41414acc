// UDP on the control ports of the first virtual IP. Unlike the media path, it allocates, within fixed limits.
#pragma once

#include <deque>

#include "common/claim_datagram.hpp"
#include "dataplane/neighbor_table.hpp"
#include "dataplane/reassembler.hpp"

namespace pomona::dataplane {

class ControlSocket {
 public:
  ControlSocket(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
      : context_(context), transmitter_(transmitter), neighbors_(neighbors) {}

  // Takes any datagram for a virtual IP, and drops it unless it is for a control port or from another group.
  void receive_datagram(const packet::UdpDatagram& datagram);
  // Returns nullptr unless a fragment with `header` may be part of a request. No other host can displace those.
  Reassembler* find_reassembler(const packet::Ipv4Header& header);

  void queue_datagram(ControlDatagram datagram);
  // Sends the queued datagrams whose next hop is resolved, if `may_transmit`, and drops what has waited too long.
  // A relay that has a successor forwards their requests to it instead. Executing a request twice changes nothing.
  void send_datagrams(bool may_transmit);

 private:
  struct QueuedDatagram {
    ControlDatagram datagram;
    NeighborIndex next_hop{};
    TimePoint deadline;
  };

  void update_sources();
  bool is_allowed_source(Ipv4Address source);
  void send_ipv4(Fencing fencing, const MacAddress& next_hop, const packet::Ipv4Packet& packet);
  void send_udp(Fencing fencing, const MacAddress& next_hop, Endpoint source, Endpoint destination,
                std::string_view payload);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  Reassembler reassembler_{context_, {kMaxDatagramSize, 64, 500ms}};
  ClaimAuthenticator claim_authenticator_{context_.config.cluster_secret};
  std::vector<Ipv4Prefix> sources_;
  std::uint32_t source_version_ = 0;
  std::vector<NeighborIndex> source_next_hops_;
  std::deque<QueuedDatagram> queued_datagrams_;
  // Kept until this relay is active again: a reply that waits for the drain interval can outlast the next switchover.
  std::optional<MacAddress> successor_;
  std::uint16_t fragment_identification_ = 0;
};

}  // namespace pomona::dataplane
