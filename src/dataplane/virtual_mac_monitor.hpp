// Checks that the network has followed the virtual MAC to a new active. A fabric freezes a MAC that moves too often,
// and the virtual IPs must then resolve to this relay's own. See journal/drivers-and-fabrics.md.
#pragma once

#include "dataplane/link_monitor.hpp"

namespace pomona::dataplane {

// Worker 0 only. It writes SharedState::announces_own_mac.
class VirtualMacMonitor {
 public:
  VirtualMacMonitor(WorkerContext& context, LinkMonitor& link_monitor)
      : context_(context), link_monitor_(link_monitor) {}

  // Requires the transmit permission. Sends a pair of requests, one from each MAC, until the epoch's first reply to the
  // virtual one.
  void check_virtual_mac();

 private:
  WorkerContext& context_;
  LinkMonitor& link_monitor_;
  Epoch epoch_{};
  int round_count_ = 0;
  // The rounds of this epoch in which only the own MAC got a reply.
  int miss_count_ = 0;
  bool has_moved_ = false;
  TimePoint round_time_;
};

}  // namespace pomona::dataplane
