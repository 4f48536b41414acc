#pragma once

#include <functional>
#include <optional>

#include "packet/udp.hpp"
#include "port/port.hpp"
#include "witness/return_paths.hpp"

namespace pomona::witness {

// Serves ARP and UDP for one endpoint on queue 0 of a port. It sends only to hosts whose requests it has answered, so
// it needs no ARP cache.
class FrameResponder {
 public:
  // Returns the reply, if there is one.
  using DatagramHandler = std::function<std::optional<std::string>(Bytes datagram, Endpoint source)>;

  FrameResponder(port::Port& port, Endpoint local, DatagramHandler handler)
      : port_(port), local_(local), handler_(std::move(handler)) {}

  // Answers one batch of frames, and returns whether there were any.
  bool answer_frames();
  // Queues the frame until Queue::transmit_frames. Drops it if no request has come from the address of `destination`.
  void send_datagram(Endpoint destination, std::string_view payload);

 private:
  void answer_frame(Bytes frame);

  port::Port& port_;
  const Endpoint local_;
  const DatagramHandler handler_;
  ReturnPaths<packet::EthernetHeader> return_paths_;
};

}  // namespace pomona::witness
