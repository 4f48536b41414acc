#include "dataplane/receive_queue_monitor.hpp"

namespace pomona::dataplane {
namespace {

constexpr int kRoundsPerTimeout = 8;
// Random loss of any rate causes this many successive misses with a probability below 4^-16.
constexpr int kMaxMissedRoundCount = 16;
// A flow that only one peer cannot deliver may be lost on that peer's side.
constexpr int kMinPeerCount = 2;

// A message is one of these, followed by the flow index.
constexpr std::uint8_t kRequestType = 1;
constexpr std::uint8_t kReplyType = 2;
constexpr std::size_t kMessageSize = 2;

}  // namespace

void ReceiveQueueMonitor::PeerState::finish_round() {
  if (has_reference_reply && !has_flow_reply) {
    *this = {.flow_index = flow_index, .missed_round_count = std::min(missed_round_count + 1, kMaxMissedRoundCount)};
  } else {
    *this = {.flow_index = static_cast<std::uint8_t>(flow_index + 1)};
  }
}

void ReceiveQueueMonitor::receive_datagram(const packet::UdpDatagram& datagram) {
  if (datagram.payload.size() != kMessageSize) return context_.count_drop(DropReason::malformed_frame);
  const auto& addresses = context_.shared.peer_media_addresses;
  const auto is_source = [&](const auto& address) { return address == datagram.source.address; };
  const std::size_t peer_index = std::ranges::find_if(addresses, is_source) - addresses.begin();
  if (!datagram.source.is_specified() || peer_index == kMaxPeerCount)
    return context_.count_drop(DropReason::wrong_source);
  const std::uint8_t flow_index = datagram.payload[1];
  if (datagram.payload[0] == kRequestType) {
    send_message(peer_index, kFirstFlowPort + flow_index, kReplyType, flow_index);
  } else if (datagram.payload[0] == kReplyType) {
    PeerState& peer = peers_[peer_index];
    peer.has_flow_reply |= flow_index == peer.flow_index;
    peer.has_reference_reply |= flow_index == static_cast<std::uint8_t>(peer.flow_index - 1);
  }
}

void ReceiveQueueMonitor::check_queues() {
  if (!context_.is_first_worker() || context_.now < next_round_time_) return;
  next_round_time_ = context_.now + context_.config.media_link_timeout / kRoundsPerTimeout;
  const auto is_configured = [](const auto& address) { return address != Ipv4Address{}; };
  const bool has_peers = std::ranges::count_if(context_.shared.peer_media_addresses, is_configured) >= kMinPeerCount;
  for (std::size_t index = 0; index < kMaxPeerCount; ++index) {
    PeerState& peer = peers_[index];
    peer.finish_round();
    if (!has_peers) continue;
    send_message(index, kQueueTestPort, kRequestType, peer.flow_index);
    send_message(index, kQueueTestPort, kRequestType, peer.flow_index - 1);
  }
  context_.shared.has_blocked_receive_queue =
      std::ranges::count(peers_, kMaxMissedRoundCount, &PeerState::missed_round_count) >= kMinPeerCount;
}

void ReceiveQueueMonitor::send_message(std::size_t peer_index, std::uint16_t source_port, std::uint8_t type,
                                       std::uint8_t flow_index) {
  const MacAddress next_hop = link_monitor_.get_peer_mac(peer_index);
  if (next_hop == MacAddress{}) return;
  transmitter_.send_udp(Fencing::exempt, next_hop, {context_.config.media_address, source_port},
                        {context_.shared.peer_media_addresses[peer_index], kQueueTestPort}, kMessageSize,
                        [&](std::uint8_t* output) {
                          std::ranges::copy(std::array{type, flow_index}, output);
                        });
}

}  // namespace pomona::dataplane
