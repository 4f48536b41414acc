#include "dataplane/link_socket.hpp"

namespace pomona::dataplane {
namespace {

// Only the control thread can authenticate a datagram. These bound the part of its time, and of the event queue, that
// junk can take.
constexpr Duration kMinMeanInterval = 10us;
constexpr int kMaxBurstSize = 2048;

}  // namespace

void LinkSocket::receive_datagram(const packet::UdpDatagram& datagram) {
  if (budget_time_ > context_.now || !context_.has_bulk_event_space()) {
    return context_.count_drop(DropReason::control_overflow);
  }
  budget_time_ = std::max(budget_time_, context_.now - kMaxBurstSize * kMinMeanInterval) + kMinMeanInterval;
  context_.shared.queued_datagram_size += datagram.payload.size();
  context_.emit_event(
      ControlDatagram{datagram.destination, datagram.source, std::string(to_string_view(datagram.payload))});
}

void LinkSocket::send_datagram(const ControlDatagram& datagram) {
  const NeighborIndex index = neighbors_.acquire_next_hop(datagram.remote.address);
  if (const Neighbor& next_hop = neighbors_.get_neighbor(index); next_hop.is_resolved) {
    transmitter_.send_udp(Fencing::exempt, next_hop.mac, datagram.local, datagram.remote, datagram.payload.size(),
                          [&](std::uint8_t* buffer) { std::ranges::copy(datagram.payload, buffer); });
  }
  neighbors_.release_neighbor(index);
}

}  // namespace pomona::dataplane
