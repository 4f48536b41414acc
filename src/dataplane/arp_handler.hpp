// Handles received ARP: learns neighbors, answers requests and detects conflicts over the virtual IPs.
#pragma once

#include "dataplane/fence_check.hpp"
#include "dataplane/link_monitor.hpp"
#include "dataplane/path_checker.hpp"

namespace pomona::dataplane {

class ArpHandler {
 public:
  ArpHandler(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors, Announcer& announcer,
             LinkMonitor& link_monitor, PathChecker& path_checker)
      : context_(context),
        transmitter_(transmitter),
        neighbors_(neighbors),
        announcer_(announcer),
        link_monitor_(link_monitor),
        path_checker_(path_checker) {}

  // Worker 0 only. What it learns goes to WorkerChannel::bindings of every worker.
  void handle_frame(const packet::EthernetFrame& frame);
  // Wakes the workers that have new bindings, and reports a higher epoch.
  void publish_results();
  // For any worker.
  void check_fence() { fence_check_.send_due_request(); }

 private:
  void handle_address_conflict(const packet::ArpPacket& packet);
  void answer_request(const packet::ArpMessage& request, const MacAddress& source);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  Announcer& announcer_;
  LinkMonitor& link_monitor_;
  PathChecker& path_checker_;
  FenceCheck fence_check_{context_, neighbors_, announcer_};
  bool has_new_bindings_ = false;
  Epoch conflicting_epoch_{};
  Epoch reported_epoch_{};
};

}  // namespace pomona::dataplane
