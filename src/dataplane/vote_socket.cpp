#include "dataplane/vote_socket.hpp"

namespace pomona::dataplane {

void VoteSocket::receive_datagram(Endpoint source, Bytes payload) {
  VoteChannel& channel = context_.shared.votes;
  if (!next_hops_.contains(source)) return context_.count_drop(DropReason::control_source_denied);
  if (!channel.incoming_.push({source, std::string(to_string_view(payload))})) {
    return context_.count_drop(DropReason::control_overflow);
  }
  if (!channel.is_wake_pending_.exchange(true)) channel.wake_heartbeat_thread_();
}

void VoteSocket::send_datagrams() {
  if (!context_.is_first_worker()) return;
  context_.shared.votes.outgoing_.consume_all([&](const VoteChannel::Datagram& datagram) {
    const auto [entry, is_new] = next_hops_.try_emplace(datagram.remote);
    if (is_new) entry->second = neighbors_.acquire_next_hop(datagram.remote.address);
    const Neighbor& next_hop = neighbors_.get_neighbor(entry->second);
    if (!next_hop.is_resolved || datagram.payload.size() > kMaxUdpPayloadSize) return;
    transmitter_.send_udp(Fencing::exempt, next_hop.mac, {context_.config.media_address, kVotePort}, datagram.remote,
                          datagram.payload.size(),
                          [&](std::uint8_t* buffer) { std::ranges::copy(datagram.payload, buffer); });
  });
}

}  // namespace pomona::dataplane
