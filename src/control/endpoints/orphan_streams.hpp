#pragma once

#include <vector>

#include "control/table/replicated_table.hpp"

namespace pomona::control {

// On the active: the free slots to which an SBC still sends, although its call has ended or was reaped.
class OrphanStreams {
 public:
  explicit OrphanStreams(ReplicatedTable& state) : state_(state) {}

  void record_packet(const dataplane::OrphanPacket& report);
  // Moves the next free slots to the end of the allocation order, until `call` can have the next `count`. It cannot if
  // it would accept their stream as its own. Returns false if no slots are left.
  bool skip_used_slots(const rules::CallDescription& call, std::size_t count);
  // Returns whether `call` would accept, as its own, a stream that still arrives at the free `slot`.
  bool would_accept_stream(const rules::CallDescription& call, LegSlot slot) const;

 private:
  struct Stream {
    Ipv4Address source{};
    rules::QueueDeadline expiry_time{};
  };

  // `slot` may have any value.
  std::optional<Ipv4Address> find_source(std::size_t slot) const;

  ReplicatedTable& state_;
  // By slot, up to the highest one that was reported.
  std::vector<Stream> streams_;
};

}  // namespace pomona::control
