#include "dataplane/link_monitor.hpp"

#include "dataplane/dataplane.hpp"

namespace pomona::dataplane {
namespace {

constexpr int kRequestRoundsPerTimeout = 8;
// The first rounds go only to the peers and the gateway.
constexpr int kFirstRoundWithAllNeighbors = 3;
// It exceeds the usual number of engines, which may all be down.
constexpr std::size_t kNeighborsPerRound = 64;

}  // namespace

LinkMonitor::LinkMonitor(WorkerContext& context, NeighborTable& neighbors)
    : context_(context),
      neighbors_(neighbors),
      gateway_(neighbors.acquire_next_hop(context.config.gateway.value_or(Ipv4Address{}))) {}

void LinkMonitor::record_round_trip() { silence_ = {}; }

void LinkMonitor::check_link() {
  update_peers();
  if (!context_.is_first_worker()) return;
  const Duration timeout = context_.config.media_link_timeout;
  const Duration request_interval = timeout / kRequestRoundsPerTimeout;
  const bool is_up = silence_ < timeout;
  // Round trips test only this worker's transmit queue.
  context_.shared.is_media_link_up = is_up && context_.shared.port.get_transmit_stall_duration() < timeout;
  // A longer interval means that this worker was stalled.
  silence_ += std::min(context_.now - check_time_, 2 * kMaxWorkerSleep);
  check_time_ = context_.now;
  if (silence_ < request_interval || context_.now < next_request_time_) return;
  next_request_time_ = context_.now + (is_up ? request_interval : timeout / 2);
  send_requests(silence_ >= kFirstRoundWithAllNeighbors * request_interval);
}

bool LinkMonitor::is_peer_mac(const MacAddress& mac) const {
  return std::ranges::any_of(peers_,
                             [&](const Peer& peer) { return neighbors_.get_neighbor(peer.next_hop).mac == mac; });
}

void LinkMonitor::update_peers() {
  for (std::size_t index = 0; index < kMaxPeerCount; ++index) {
    const Ipv4Address address = context_.shared.peer_media_addresses[index];
    if (address == peers_[index].address) continue;
    neighbors_.release_neighbor(peers_[index].next_hop);
    peers_[index] = {address, neighbors_.acquire_next_hop(address)};
  }
}

void LinkMonitor::send_requests(bool includes_all_neighbors) {
  bool has_target = false;
  const auto send_request = [&](const Neighbor& neighbor) {
    if (neighbor.address == Ipv4Address{}) return;
    neighbors_.send_request(neighbor, neighbor.is_resolved ? neighbor.mac : packet::kBroadcastMac);
    has_target = true;
  };
  for (const Peer& peer : peers_) send_request(neighbors_.get_neighbor(peer.next_hop));
  send_request(neighbors_.get_neighbor(gateway_));
  if (includes_all_neighbors || !has_target) {
    neighbors_.visit_neighbors(neighbor_cursor_, kNeighborsPerRound, send_request);
  }
  // With no host to ask, there is no evidence of a failure.
  if (!has_target) record_round_trip();
}

}  // namespace pomona::dataplane
