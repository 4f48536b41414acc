// Handles received ARP: learns neighbors, answers requests and detects conflicts over the virtual IPs.
#pragma once

#include "dataplane/announcer.hpp"
#include "dataplane/link_monitor.hpp"

namespace pomona::dataplane {

class ArpHandler {
 public:
  ArpHandler(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors, Announcer& announcer,
             LinkMonitor& link_monitor)
      : context_(context),
        transmitter_(transmitter),
        neighbors_(neighbors),
        announcer_(announcer),
        link_monitor_(link_monitor) {}

  // Worker 0 only. What it learns goes to WorkerChannel::bindings of every worker.
  void handle_frame(const packet::EthernetFrame& frame);
  // Wakes the workers that have new bindings, and reports a higher epoch.
  void publish_results();

 private:
  void handle_address_conflict(const packet::ArpPacket& packet);
  void answer_request(const packet::ArpMessage& request, const MacAddress& source);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  Announcer& announcer_;
  LinkMonitor& link_monitor_;
  bool has_new_bindings_ = false;
  Epoch conflicting_epoch_{};
  Epoch reported_epoch_{};
};

}  // namespace pomona::dataplane
