#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

// UDP on kLinkPort of the relay's own media address. It uses no virtual IP, so it works in any role and without a
// lease.
class LinkSocket {
 public:
  LinkSocket(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
      : context_(context), transmitter_(transmitter), neighbors_(neighbors) {}

  void receive_datagram(const packet::UdpDatagram& datagram);
  // Drops the datagram if its next hop is unresolved. The link repeats it.
  void send_datagram(const ControlDatagram& datagram);

 private:
  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  // A token bucket: each datagram moves this time forward, and it may not pass the present.
  TimePoint budget_time_ = TimePoint::min();
};

}  // namespace pomona::dataplane
