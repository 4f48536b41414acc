#pragma once

#include <ranges>

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

// Worker 0's end of the VoteChannel. It works in any role and without a lease, because it uses no virtual IP.
class VoteSocket {
 public:
  VoteSocket(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
      : context_(context), transmitter_(transmitter), neighbors_(neighbors) {}

  // Admits only sources that this relay has sent to, so that junk cannot occupy the heartbeat thread.
  void receive_datagram(Endpoint source, Bytes payload);
  void send_datagrams();
  auto get_voters() const { return std::views::keys(next_hops_); }

 private:
  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  // Of the configured voters.
  absl::flat_hash_map<Endpoint, NeighborIndex> next_hops_;
};

}  // namespace pomona::dataplane
