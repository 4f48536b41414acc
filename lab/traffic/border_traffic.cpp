#include "lab/traffic/border_traffic.hpp"

#include "packet/icmp.hpp"
namespace pomona::lab {
namespace {

// Sets the leg's remote endpoint, or checks it against that of earlier packets.
bool check_source(LegRecord& leg, Endpoint source, TimePoint now, EvidenceRecorder& recorder) {
  if (leg.route.endpoints.remote == source) [[likely]] {
    return true;
  }
  if (leg.route.endpoints.remote.is_specified()) {
    recorder.record_anomaly({Anomaly::wrong_source, leg.checker.get_stream(), now,
                             encode_endpoint(leg.route.endpoints.remote), encode_endpoint(source)});
    return false;
  }
  leg.route.endpoints.remote = source;
  return true;
}

// Any other datagram is still noticed by its first fragment.
bool is_ng_reply(const packet::Ipv4Packet& ipv4) {
  if (ipv4.header.protocol != packet::IpProtocol::udp) return false;
  return ipv4.header.fragment_offset > 0 ||
         (ipv4.payload.size() >= packet::kUdpHeaderSize &&
          packet::read_udp_datagram(ipv4.header, ipv4.payload).destination.port == kNgClientPort);
}

}  // namespace

BorderTraffic::BorderTraffic(const VirtualEndpointSpace& local_endpoints, std::uint64_t seed, RecordStore& store,
                             LegTable::PacketAllocator allocate_packet)
    : local_endpoints_(local_endpoints),
      legs_(0, seed, store, std::move(allocate_packet)),
      endpoints_(local_endpoints.get_slot_count()),
      prepared_legs_(endpoints_.size()) {}

void BorderTraffic::prepare_leg(LegSlot slot, const CallProfile& profile, std::uint32_t leg_index) {
  prepared_legs_[to_underlying(slot)] = &legs_.create_leg(
      get_leg_profile(profile, leg_index), make_stream_id(profile.call, leg_index, Direction::to_engine),
      {.endpoints = {.local = local_endpoints_.get_endpoint(slot)}});
}

void BorderTraffic::cancel_leg(LegSlot slot) {
  EndpointState& endpoint = endpoints_[to_underlying(slot)];
  replaced_legs_.emplace_back(&endpoint, std::exchange(prepared_legs_[to_underlying(slot)], nullptr));
}

void BorderTraffic::mark_queue_empty() {
  for (const auto& [endpoint, leg] : replaced_legs_) legs_.release_leg(*leg);
  replaced_legs_.clear();
}

void BorderTraffic::start_leg(LegSlot slot, Endpoint virtual_endpoint, std::optional<Ssrc> ssrc, TimePoint now) {
  EndpointState& endpoint = endpoints_[to_underlying(slot)];
  if (endpoint.owner != nullptr) replaced_legs_.emplace_back(&endpoint, endpoint.owner);
  endpoint.owner = std::exchange(prepared_legs_[to_underlying(slot)], nullptr);
  LegRecord& leg = *endpoint.owner;
  check_source(leg, virtual_endpoint, now, legs_.get_recorder());
  endpoint.remote = leg.route.endpoints.remote = virtual_endpoint;
  if (ssrc) check_ssrc(slot, *ssrc, now);
  legs_.start_leg(leg, now);
}

void BorderTraffic::check_ssrc(LegSlot slot, Ssrc ssrc, TimePoint now) {
  endpoints_[to_underlying(slot)].owner->checker.check_ssrc(ssrc, now, legs_.get_recorder());
}

void BorderTraffic::end_leg(LegSlot slot, TimePoint now) {
  LegTable::end_leg(*endpoints_[to_underlying(slot)].owner, now);
}

inline void BorderTraffic::parse_frame(Bytes frame, TimePoint now, const std::function<void(Bytes)>& handle_request) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet) return;
  if (ethernet->ether_type == packet::EtherType::arp) return handle_request(frame);
  if (ethernet->ether_type != packet::EtherType::ipv4) return;
  const auto ipv4 = packet::parse_ipv4(ethernet->payload);
  if (!ipv4) return legs_.get_recorder().record_anomaly({Anomaly::corrupted_packet, kNoStream, now});
  // The switch floods frames for other hosts.
  if (!local_endpoints_.contains(ipv4->header.destination)) return;
  const auto udp = packet::parse_udp(*ipv4);
  const auto slot = udp ? local_endpoints_.find_slot(udp->destination) : std::nullopt;
  if (!slot) [[unlikely]] {
    if (packet::parse_echo(*ipv4) || is_ng_reply(*ipv4)) return handle_request(frame);
    const bool is_corrupted = !udp && ipv4->header.protocol == packet::IpProtocol::udp;
    return legs_.get_recorder().record_anomaly(
        {is_corrupted ? Anomaly::corrupted_packet : Anomaly::signaling_message, kNoStream, now});
  }
  const bool is_rtcp = udp->destination.port % 2 != 0;
  Datagram& datagram = datagrams_.emplace_back();
  datagram.endpoint = &endpoints_[to_underlying(*slot)];
  prefetch_line(datagram.endpoint);
  datagram.source = {udp->source.address, static_cast<std::uint16_t>(udp->source.port - is_rtcp)};
  datagram.packet = {udp->payload, is_rtcp, ipv4->header.identification, now};
}

LegRecord* BorderTraffic::find_other_leg(const Datagram& datagram) const {
  for (const auto& [endpoint, leg] : replaced_legs_) {
    if (endpoint == datagram.endpoint && leg->route.endpoints.remote == datagram.source) return leg;
  }
  LegRecord* const prepared_leg = prepared_legs_[datagram.endpoint - endpoints_.data()];
  return prepared_leg != nullptr ? prepared_leg : datagram.endpoint->owner;
}

inline void BorderTraffic::check_datagram(const Datagram& datagram) {
  const TimePoint now = datagram.packet.arrival_time;
  EvidenceRecorder& recorder = legs_.get_recorder();
  const bool is_for_owner = datagram.endpoint->owner != nullptr && datagram.endpoint->remote == datagram.source;
  LegRecord* leg = is_for_owner ? datagram.endpoint->owner : find_other_leg(datagram);
  if (leg == nullptr) [[unlikely]] {
    return recorder.record_anomaly({Anomaly::unused_endpoint, kNoStream, now, 0, encode_endpoint(datagram.source)});
  }
  std::optional<std::uint16_t>& epoch = epochs_[to_underlying(datagram.source.address) >> 8 & 0xff];
  if (epoch && static_cast<std::int16_t>(*epoch - datagram.packet.epoch) > 0) [[unlikely]] {
    const auto rtp = packet::parse_rtp(datagram.packet.bytes);
    const packet::RtpHeader header = rtp ? rtp->header : packet::RtpHeader{};
    return recorder.record_anomaly({Anomaly::stale_epoch, leg->checker.get_stream(), now, *epoch, datagram.packet.epoch,
                                    header.ssrc, header.sequence_number});
  }
  epoch = datagram.packet.epoch;
  if (is_for_owner || check_source(*leg, datagram.source, now, recorder)) legs_.check_packet(*leg, datagram.packet);
}

void BorderTraffic::receive_frames(std::span<const MutableBytes> frames, TimePoint now,
                                   const std::function<void(Bytes)>& handle_request) {
  datagrams_.clear();
  for (const Bytes frame : frames) parse_frame(frame, now, handle_request);
  const auto prefetch_leg = [](const Datagram& datagram) {
    if (const LegRecord* leg = datagram.endpoint->owner) LegTable::prefetch_checker(*leg);
  };
  process_with_prefetch(std::span(datagrams_), prefetch_leg,
                        [this](const Datagram& datagram) { check_datagram(datagram); });
}

}  // namespace pomona::lab
