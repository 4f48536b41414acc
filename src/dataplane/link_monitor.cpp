#include "dataplane/link_monitor.hpp"

#include "dataplane/dataplane.hpp"

namespace pomona::dataplane {
namespace {

constexpr int kRequestRoundsPerTimeout = 8;
// ARP requests begin only when peers and engines are silent, because switches limit their rate.
constexpr int kFirstRoundWithGateway = 3;
constexpr int kFirstRoundWithAllNeighbors = 5;
// It exceeds the usual number of engines, which may all be down.
constexpr std::size_t kNeighborsPerRound = 64;

// An active sends the peers further echo requests when it has had no round trip for this long. So neither silent
// engines nor a few lost probes make its link look silent.
constexpr Duration kMaxRoundTripAge = 4ms;
// A longer silence is measured only by the regular requests.
constexpr Duration kMaxDenseSilence = 20ms;

// The gateway is asked this often, and after a miss kGatewayRetryCount times within one such interval.
constexpr Duration kGatewayPollInterval = 200ms;
constexpr int kGatewayRetryCount = 4;
// What PathMonitor counts for those retries.
constexpr Duration kGatewayTimeout = 48ms;

constexpr Duration kMacTestInterval = 250ms;
// The second MAC counts as refused after this many unanswered tests on a link that is otherwise up.
constexpr int kMaxMacTestCount = 12;

// An echo is one of these, followed by the index of the requesting worker.
constexpr std::uint8_t kEchoRequest = 1;
constexpr std::uint8_t kEchoReply = 2;
using Echo = std::array<std::uint8_t, 2>;

}  // namespace

LinkMonitor::LinkMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
    : context_(context),
      transmitter_(transmitter),
      neighbors_(neighbors),
      gateway_(neighbors.acquire_next_hop(context.config.gateway.value_or(Ipv4Address{}))) {}

void LinkMonitor::record_probe() {
  awaits_reply_ = true;
  context_.shared.media_paths.engines.record_request(context_.now, empty_queue_time_);
}

void LinkMonitor::record_round_trip() {
  silence_ = {};
  awaits_reply_ = false;
  context_.shared.media_paths.link.record_reply(context_.now);
}

void LinkMonitor::record_probe_reply(NeighborIndex next_hop) {
  last_responder_ = next_hop;
  record_round_trip();
  context_.shared.media_paths.engines.record_reply(context_.now);
}

void LinkMonitor::record_arp_reply(Ipv4Address sender) {
  record_round_trip();
  if (sender != context_.config.gateway) return;
  PathMonitor& gateway = context_.shared.media_paths.gateway;
  if (gateway.get_unanswered_duration() > Duration::zero()) gateway_return_time_ = context_.now;
  gateway.record_reply(context_.now);
  gateway_request_count_ = 0;
}

void LinkMonitor::record_test_mac_reply() { context_.shared.second_mac_state = SecondMacState::accepted; }

void LinkMonitor::record_reply_destination(const MacAddress& destination) {
  if (destination == context_.mac) {
    reply_times_.own_mac = context_.now;
  } else if (destination == context_.service_mac) {
    reply_times_.virtual_mac = context_.now;
  }
}

void LinkMonitor::handle_echo(const packet::EthernetHeader& ethernet, const packet::UdpDatagram& datagram) {
  SharedState& shared = context_.shared;
  const Bytes echo = datagram.payload;
  if (echo.size() != sizeof(Echo)) return context_.count_drop(DropReason::malformed_frame);
  if (!datagram.source.is_specified() || std::ranges::count(peers_, datagram.source.address, &Peer::address) == 0) {
    return context_.count_drop(DropReason::wrong_source);
  }
  if (echo[0] == kEchoRequest) {
    send_echo({ethernet.source, context_.mac, context_.config.vlan_id}, datagram.source.address,
              Echo{kEchoReply, echo[1]});
  } else if (echo[0] == kEchoReply && echo[1] < shared.channels.size()) {
    record_round_trip();
    record_reply_destination(ethernet.destination);
    shared.channels[echo[1]].missed_echo_count = 0;
    ++shared.echo_reply_count;
  }
}

void LinkMonitor::check_link() {
  update_peers();
  check_transmit_queue();
  if (!context_.is_first_worker()) return;
  check_gateway();
  publish_gateway_state();
  measure_silence();
  context_.shared.media_paths.check_time = empty_queue_time_;
  const Duration timeout = context_.config.media_link_timeout;
  const Duration request_interval = timeout / kRequestRoundsPerTimeout;
  const bool is_up = silence_ < timeout;
  if (is_up) check_second_mac();
  context_.shared.is_media_link_up = is_up && !has_blocked_transmit_queue() &&
                                     !context_.shared.has_blocked_receive_queue &&
                                     context_.shared.second_mac_state != SecondMacState::refused;
  // A longer interval means that this worker was stalled.
  silence_ += std::min(context_.now - check_time_, 2 * kMaxWorkerSleep);
  check_time_ = context_.now;
  if (silence_ < kFirstRoundWithGateway * request_interval || context_.now < next_request_time_) return;
  next_request_time_ = context_.now + (is_up ? request_interval : timeout / 2);
  send_arp_requests(silence_ >= kFirstRoundWithAllNeighbors * request_interval);
}

void LinkMonitor::measure_silence() {
  if (!context_.role.is_active) return;
  PathMonitor& link = context_.shared.media_paths.link;
  if (link.get_reply_time() <= context_.now - kMaxRoundTripAge && link.get_unanswered_duration() < kMaxDenseSilence) {
    send_echo_requests(context_.mac);
  }
  if (awaits_reply_) link.record_request(context_.now, empty_queue_time_);
}

bool LinkMonitor::is_measuring_silence() const {
  const Duration silence = context_.shared.media_paths.link.get_unanswered_duration();
  return context_.is_first_worker() && silence > Duration::zero() && silence < kMaxDenseSilence;
}

void LinkMonitor::check_gateway() {
  const Neighbor& gateway = neighbors_.get_neighbor(gateway_);
  const bool is_retry = gateway_request_count_ > 0 && gateway_request_count_ <= kGatewayRetryCount;
  const Duration interval = kGatewayPollInterval / (is_retry ? kGatewayRetryCount : 1);
  if (gateway_ == NeighborIndex::none || context_.now < gateway_request_time_ + interval) return;
  gateway_request_time_ = context_.now;
  // After a miss, the gateway may have another MAC.
  const bool knows_mac = gateway.is_resolved && gateway_request_count_ == 0;
  gateway_request_count_ = std::min(gateway_request_count_, kGatewayRetryCount) + 1;
  neighbors_.send_request(gateway, knows_mac ? gateway.mac : packet::kBroadcastMac);
  context_.shared.media_paths.gateway.record_request(context_.now, empty_queue_time_);
}

void LinkMonitor::publish_gateway_state() {
  if (gateway_ == NeighborIndex::none) return;
  MediaPaths& paths = context_.shared.media_paths;
  paths.is_gateway_silent = paths.gateway.get_unanswered_duration() >= kGatewayTimeout;
  paths.is_gateway_confirmed = paths.gateway.get_reply_time() > context_.now - kGatewayPollInterval - kMaxWorkerSleep &&
                               gateway_return_time_ < context_.now - kConfirmationDelay;
}

bool LinkMonitor::is_peer_mac(const MacAddress& mac) const {
  // GCC inlines this memcmp, but not that of the arrays' operator.
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return std::memcmp(neighbors_.get_neighbor(peer.next_hop).mac.data(), mac.data(), sizeof(mac)) == 0;
  });
}

void LinkMonitor::update_peers() {
  for (std::size_t index = 0; index < kMaxPeerCount; ++index) {
    const Ipv4Address address = context_.shared.peer_media_addresses[index];
    if (address == peers_[index].address) continue;
    neighbors_.release_neighbor(peers_[index].next_hop);
    peers_[index] = {address, neighbors_.acquire_next_hop(address)};
  }
}

// Rounds are counted instead of time, so that a stall of this worker adds nothing. A round counts only if a peer has
// answered some worker, so that dead peers add nothing either.
void LinkMonitor::check_transmit_queue() {
  if (context_.now < next_echo_time_) return;
  next_echo_time_ = context_.now + context_.config.media_link_timeout / kRequestRoundsPerTimeout;
  const std::uint32_t reply_count = context_.shared.echo_reply_count;
  if (std::exchange(echo_reply_count_, reply_count) != reply_count) ++context_.channel.missed_echo_count;
  send_echo_requests(context_.mac);
}

bool LinkMonitor::has_blocked_transmit_queue() const {
  return std::ranges::any_of(context_.shared.channels, [](const WorkerChannel& channel) {
    return channel.missed_echo_count > kRequestRoundsPerTimeout;
  });
}

// A standby must not send from the virtual MAC, so it tests its switch port with another address.
void LinkMonitor::check_second_mac() {
  std::atomic<SecondMacState>& state = context_.shared.second_mac_state;
  if (!context_.config.uses_virtual_mac || state == SecondMacState::accepted || context_.now < next_mac_test_time_) {
    return;
  }
  neighbors_.visit_neighbors(neighbor_cursor_, 1, [&](const Neighbor& neighbor) {
    if (!neighbor.is_resolved) return;
    next_mac_test_time_ = context_.now + kMacTestInterval;
    if (mac_test_count_ == kMaxMacTestCount) state = SecondMacState::refused;
    mac_test_count_ = std::min(mac_test_count_ + 1, kMaxMacTestCount);
    send_arp_probe(neighbor, context_.test_mac);
    send_echo_requests(context_.test_mac);
  });
}

// Only the lease holder may attract the virtual MAC's traffic.
Fencing LinkMonitor::get_fencing(const MacAddress& source_mac) const {
  return source_mac == context_.config.get_virtual_mac() ? Fencing::required : Fencing::exempt;
}

void LinkMonitor::send_mac_test(const MacAddress& source_mac, bool uses_arp) {
  send_echo_requests(source_mac);
  const Neighbor& neighbor = neighbors_.get_neighbor(last_responder_);
  if (uses_arp && neighbor.is_resolved) send_arp_probe(neighbor, source_mac);
}

// An ARP probe (RFC 5227 section 2.1.1) has sender address 0, so it changes no cache.
void LinkMonitor::send_arp_probe(const Neighbor& neighbor, const MacAddress& source_mac) {
  transmitter_.send_arp(get_fencing(source_mac), neighbor.mac,
                        {{.sender_mac = source_mac, .target_address = neighbor.address}}, source_mac);
}

void LinkMonitor::send_echo_requests(const MacAddress& source_mac) {
  for (const Peer& peer : peers_) {
    const Neighbor& next_hop = neighbors_.get_neighbor(peer.next_hop);
    if (!next_hop.is_resolved) continue;
    awaits_reply_ = true;
    send_echo({next_hop.mac, source_mac, context_.config.vlan_id}, peer.address,
              Echo{kEchoRequest, static_cast<std::uint8_t>(context_.worker_index)});
  }
}

void LinkMonitor::send_echo(const packet::EthernetHeader& ethernet, Ipv4Address destination, Bytes payload) {
  const packet::UdpFrameHeader header{.ethernet = ethernet,
                                      .source = {context_.config.media_address, kEchoPort},
                                      .destination = {destination, kEchoPort},
                                      .dscp = packet::kDscpExpeditedForwarding};
  std::uint8_t* const frame =
      transmitter_.allocate_frame(header.get_size() + payload.size(), get_fencing(ethernet.source));
  std::ranges::copy(payload, packet::write_udp_frame_header(frame, header, payload.size()));
}

void LinkMonitor::send_arp_requests(bool includes_all_neighbors) {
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
  if (!has_target) silence_ = {};
}

}  // namespace pomona::dataplane
