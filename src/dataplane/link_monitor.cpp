#include "dataplane/link_monitor.hpp"

#include "dataplane/dataplane.hpp"

namespace pomona::dataplane {
namespace {

constexpr int kRequestRoundsPerTimeout = 8;
// Besides the peers and the gateway. It exceeds the usual number of engines, which may all be down.
constexpr std::size_t kNeighborsPerRound = 32;

}  // namespace

LinkMonitor::LinkMonitor(WorkerContext& context, NeighborTable& neighbors)
    : context_(context),
      neighbors_(neighbors),
      gateway_(neighbors.acquire_next_hop(context.config.gateway.value_or(Ipv4Address{}))) {
  for (const Ipv4Address address : context.config.peer_media_addresses) {
    peers_.push_back(neighbors.acquire_next_hop(address));
  }
}

void LinkMonitor::record_round_trip() { silence_ = {}; }

void LinkMonitor::check_link() {
  const Duration timeout = context_.config.media_link_timeout;
  const Duration request_interval = timeout / kRequestRoundsPerTimeout;
  context_.shared.is_media_link_up = silence_ < timeout;
  // A longer interval means that this worker was stalled.
  silence_ += std::min(context_.now - check_time_, 2 * kMaxWorkerSleep);
  check_time_ = context_.now;
  if (silence_ < request_interval || context_.now < next_request_time_) return;
  next_request_time_ = context_.now + request_interval;

  bool has_target = false;
  const auto send_request = [&](const Neighbor& neighbor) {
    neighbors_.send_request(neighbor, neighbor.is_resolved ? neighbor.mac : packet::kBroadcastMac);
    has_target = true;
  };
  for (const NeighborIndex peer : peers_) send_request(neighbors_.get_neighbor(peer));
  if (gateway_ != NeighborIndex::none) send_request(neighbors_.get_neighbor(gateway_));
  // Other hosts are asked only once those have failed to answer.
  if (!has_target || silence_ >= 3 * request_interval) {
    neighbors_.visit_neighbors(neighbor_cursor_, kNeighborsPerRound, send_request);
  }
  if (!has_target) record_round_trip();
}

bool LinkMonitor::is_peer_mac(const MacAddress& mac) const {
  return std::ranges::any_of(peers_, [&](NeighborIndex peer) { return neighbors_.get_neighbor(peer).mac == mac; });
}

}  // namespace pomona::dataplane
