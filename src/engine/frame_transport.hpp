#pragma once

#include <vector>

#include "engine/transport.hpp"
#include "port/port.hpp"

namespace pomona::engine {

// The tunnel over raw Ethernet frames on one queue of a port. It answers ARP requests for `address`, and needs no ARP
// cache because it only ever answers.
class FrameTransport final : public Transport {
 public:
  // `port` must outlive this object.
  FrameTransport(port::Port& port, std::size_t queue_index, Ipv4Address address);

  std::span<const Datagram> receive_datagrams() override;
  std::uint8_t* allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) override;
  void transmit_datagrams() override;
  int get_descriptor() const override { return queue_.get_descriptor(); }

 private:
  void answer_arp_request(Bytes frame);
  std::uint8_t* allocate_frame(std::size_t size);

  port::Queue& queue_;
  MacAddress mac_address_;
  Ipv4Address address_;
  std::vector<Datagram> received_;
  bool has_pending_frames_ = false;
};

}  // namespace pomona::engine
