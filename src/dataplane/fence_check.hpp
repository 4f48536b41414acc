// Shows that any guard knows this relay's epoch, without an engine: the next hop of an SBC answers an ARP request that
// has that epoch. See journal/direct-calls.md.
#pragma once

#include "dataplane/announcer.hpp"

namespace pomona::dataplane {

class FenceCheck {
 public:
  FenceCheck(WorkerContext& context, NeighborTable& neighbors, Announcer& announcer)
      : context_(context), neighbors_(neighbors), announcer_(announcer) {}

  // Asks one of this worker's next hops, if a request is due.
  void send_due_request();
  // Worker 0 calls it for each ARP reply.
  void handle_reply(const packet::ArpMessage& reply);

 private:
  // Returns the next neighbor that is the gateway or has had legs, or nullptr.
  const Neighbor* select_neighbor();

  WorkerContext& context_;
  NeighborTable& neighbors_;
  Announcer& announcer_;
  TimePoint request_time_ = TimePoint::min();
  std::size_t neighbor_cursor_ = 0;
};

}  // namespace pomona::dataplane
