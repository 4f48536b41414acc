#pragma once

#include <atomic>

#include "common/atomic_maximum.hpp"
#include "port/epoch_deadline.hpp"

namespace pomona::dataplane {

using port::EpochDeadline;

// Decides whether an active relay may transmit from the virtual IPs. All workers share it.
struct TransmitPermission {
  EpochDeadline lease;
  // Highest epoch of any authenticated announcement or probe reply.
  std::atomic<Epoch> highest_seen_epoch{};

  void record_epoch(Epoch epoch) { store_maximum(highest_seen_epoch, epoch); }

  bool is_superseded(Epoch epoch) const { return highest_seen_epoch > epoch; }

  bool is_granted(Epoch epoch, TimePoint now) const { return !is_superseded(epoch) && lease.is_valid(epoch, now); }
};

}  // namespace pomona::dataplane
