#pragma once

#include <vector>

#include "control/replicated_table.hpp"

namespace pomona::control {

// On the active: the free slots to which an SBC still sends, because its call is missing from the table.
class OrphanStreams {
 public:
  // A new active has received a packet of each stream after this long. It exceeds the longest ptime.
  static constexpr Duration kDetectionTime = 130ms;

  explicit OrphanStreams(ReplicatedTable& state) : state_(state) {}

  void record_packet(const dataplane::OrphanPacket& report);
  // Moves the next free slots to the end of the allocation order, until `call` can have those that follow. It cannot if
  // it would accept their stream as its own, or if a late copy may restore their call. Returns false if no slots are
  // left.
  bool skip_used_slots(const rules::CallDescription& call);

 private:
  struct Stream {
    Ipv4Address source{};
    rules::QueueDeadline expiry_time{};
  };

  // Returns the position in the allocation order of the first `count` consecutive slots that do not satisfy
  // `is_conflict`.
  std::optional<std::uint32_t> find_usable_slots(std::size_t count, std::uint32_t max_position,
                                                 absl::FunctionRef<bool(std::size_t slot)> is_conflict) const;
  // `slot` may have any value.
  std::optional<Ipv4Address> find_source(std::size_t slot) const;

  ReplicatedTable& state_;
  // By slot, up to the highest one that was reported.
  std::vector<Stream> streams_;
};

}  // namespace pomona::control
