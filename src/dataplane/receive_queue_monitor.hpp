// Detects a NIC receive queue that has stopped. Peers answer its requests from many source ports, which the NIC's hash
// spreads over all queues. See docs/design/data-plane.md.
#pragma once

#include "dataplane/link_monitor.hpp"

namespace pomona::dataplane {

// It steers to worker 0.
inline constexpr std::uint16_t kQueueTestPort = kEchoPort + 1;
// A reply's source port is this plus the flow index of its request.
inline constexpr std::uint16_t kFirstFlowPort = 49152;

class ReceiveQueueMonitor {
 public:
  ReceiveQueueMonitor(WorkerContext& context, Transmitter& transmitter, const LinkMonitor& link_monitor)
      : context_(context), transmitter_(transmitter), link_monitor_(link_monitor) {}

  void receive_datagram(const packet::UdpDatagram& datagram);
  // Sends the requests that are due, and publishes SharedState::has_blocked_receive_queue.
  void check_queues();

 private:
  // Each round requests a reply on `flow_index`, and on the previous flow as a reference.
  struct PeerState {
    std::uint8_t flow_index = 0;
    bool has_flow_reply = false;
    bool has_reference_reply = false;
    // Successive rounds in which only the reference was answered.
    int missed_round_count = 0;

    void finish_round();
  };

  void send_message(std::size_t peer_index, std::uint16_t source_port, std::uint8_t type, std::uint8_t flow_index);

  WorkerContext& context_;
  Transmitter& transmitter_;
  const LinkMonitor& link_monitor_;
  std::array<PeerState, kMaxPeerCount> peers_{};
  TimePoint next_round_time_ = TimePoint::min();
};

}  // namespace pomona::dataplane
