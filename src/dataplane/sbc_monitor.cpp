#include "dataplane/sbc_monitor.hpp"

#include "packet/icmp.hpp"

namespace pomona::dataplane {
namespace {

// Three probes fit into kSbcTimeout.
constexpr Duration kProbeInterval = 4s;
constexpr Duration kRoundInterval = 50ms;
constexpr std::size_t kMaxProbesPerRound = 128;

}  // namespace

SbcMonitor::SbcMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors)
    : context_(context),
      transmitter_(transmitter),
      neighbors_(neighbors),
      gateway_(neighbors.acquire_next_hop(context.config.gateway.value_or(Ipv4Address{}))) {}

void SbcMonitor::replace_address(Ipv4Address previous, Ipv4Address address) {
  if (previous == address) return;
  if (previous != Ipv4Address{}) --sbcs_.at(previous).leg_count;
  if (address != Ipv4Address{}) ++sbcs_[address].leg_count;
}

void SbcMonitor::send_due_probes() {
  if (context_.now < next_round_time_) return;
  next_round_time_ = context_.now + kRoundInterval;
  // An entry outlasts its legs, so that the next call finds that its SBC has answered.
  absl::erase_if(sbcs_, [&](const auto& entry) {
    return entry.second.leg_count == 0 && context_.now - kSbcTimeout > entry.second.next_probe_time;
  });
  const Neighbor& gateway = neighbors_.get_neighbor(gateway_);
  if (!gateway.is_resolved) return;
  std::size_t probe_count = 0;
  for (auto& [address, sbc] : sbcs_) {
    if (sbc.leg_count == 0 || context_.now < sbc.next_probe_time || !is_routed(address)) continue;
    if (++probe_count > kMaxProbesPerRound) return;
    sbc.next_probe_time = context_.now + kProbeInterval;
    // The probe shares the queues of the media.
    const packet::Ipv4Header header{.source = context_.config.media_address,
                                    .destination = address,
                                    .protocol = packet::IpProtocol::icmp,
                                    .dscp = packet::kDscpExpeditedForwarding};
    packet::write_echo(transmitter_.allocate_ipv4(Fencing::exempt, gateway.mac, header, packet::kEchoSize),
                       {packet::Echo::Type::request, compute_token(context_.now)});
  }
}

bool SbcMonitor::handle_echo_reply(const packet::Ipv4Packet& packet, TimePoint min_arrival_time) {
  const std::optional<packet::Echo> echo = packet::parse_echo(packet);
  if (!echo || echo->type != packet::Echo::Type::reply || !is_routed(packet.header.source) ||
      packet.header.destination != context_.config.media_address) {
    return false;
  }
  const Duration age = (compute_token(context_.now) - echo->token) * 1ms;
  if (age > kProbeInterval) return false;
  for (WorkerChannel& channel : context_.shared.channels) channel.bindings.push({packet.header.source});
  // The time for which the reply may have waited for this worker is no delay of the path.
  const TimePoint request_time = context_.now - age;
  neighbors_.report_delay(packet.header.source, std::max(min_arrival_time, request_time) - request_time);
  return true;
}

void SbcMonitor::record_reply(Ipv4Address address) {
  const auto entry = sbcs_.find(address);
  if (entry == sbcs_.end()) return;
  Sbc& sbc = entry->second;
  if (sbc.is_unreachable(context_.now)) sbc.outage_end_time = context_.now;
  sbc.reply_time = context_.now;
  // Every worker learns of every reply, so the earliest worker's probe usually serves the others.
  sbc.next_probe_time = context_.now + kProbeInterval + kRoundInterval * static_cast<int>(context_.worker_index);
}

TimePoint SbcMonitor::get_outage_time(Ipv4Address address) const {
  const auto entry = sbcs_.find(address);
  if (entry == sbcs_.end()) return TimePoint::min();
  return entry->second.is_unreachable(context_.now) ? context_.now : entry->second.outage_end_time;
}

bool SbcMonitor::is_routed(Ipv4Address address) const {
  return context_.config.gateway && !context_.config.on_link_prefix.contains(address);
}

std::uint32_t SbcMonitor::compute_token(TimePoint time) const {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms + to_underlying(context_.config.incarnation));
}

}  // namespace pomona::dataplane
