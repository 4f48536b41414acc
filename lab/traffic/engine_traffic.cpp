#include "lab/traffic/engine_traffic.hpp"

#include "packet/ipv4.hpp"

namespace pomona::lab {

EngineTraffic::EngineTraffic(std::uint32_t engine_index, std::uint64_t seed, RecordStore& store,
                             PacketAllocator allocate_packet) {
  auto allocate_tunneled = [allocate = std::move(allocate_packet)](const LegRoute& route, bool is_rtcp,
                                                                   std::size_t size) {
    const packet::TunnelType type = is_rtcp ? packet::TunnelType::rtcp : packet::TunnelType::rtp;
    const auto& [pin_token, slot, group, leg_index] = route.tunnel;
    return allocate({type, leg_index, group, Epoch{}, slot, pin_token}, size);
  };
  legs_ = std::make_unique<LegTable>(engine_index, seed, store, std::move(allocate_tunneled));
}

EngineTraffic::~EngineTraffic() = default;

LoadSession EngineTraffic::open_session(const CallProfile& profile, GroupId group, PinToken pin_token,
                                        std::span<const LegSlot> slots, TimePoint now) {
  LoadSession session;
  for (const LegSlot slot : slots) {
    const std::uint8_t leg_index = session.leg_count++;
    LegRecord& leg = legs_->create_leg(profile, make_stream_id(profile.call, leg_index, Direction::to_border),
                                       {.tunnel = {pin_token, slot, group, leg_index}});
    legs_->start_leg(leg, now);
    session.legs.at(leg_index) = &leg;
  }
  return session;
}

void EngineTraffic::close_session(const LoadSession& session, TimePoint now) {
  for (LegRecord* leg : std::span(session.legs).first(session.leg_count)) {
    LegTable::end_leg(*leg, now);
    legs_->release_leg(*leg);
  }
}

void EngineTraffic::receive_packet(const LoadSession& session, const packet::TunnelPacket& packet, TimePoint now) {
  const packet::TunnelHeader& header = packet.header;
  // The tag of a packet for a leg that the session lacks cannot match the first leg.
  LegRecord& leg = *session.legs[header.leg_index < session.leg_count ? header.leg_index : 0];
  if (to_underlying(header.group) >= epochs_.size()) epochs_.resize(to_underlying(header.group) + 1);
  Epoch& highest_epoch = epochs_[to_underlying(header.group)];
  if (header.epoch < highest_epoch) [[unlikely]] {
    return legs_->get_recorder().record_anomaly({Anomaly::stale_epoch, leg.checker.get_stream(), now,
                                                 to_underlying(highest_epoch), to_underlying(header.epoch)});
  }
  highest_epoch = header.epoch;
  legs_->check_packet(
      leg, {packet.payload, header.type == packet::TunnelType::rtcp, packet::to_identification(header.epoch), now});
}

void EngineTraffic::receive_unmatched_packet(const packet::TunnelPacket& packet, TimePoint now) {
  if (packet.header.type != packet::TunnelType::rtp) return;
  const auto rtp = packet::parse_rtp(packet.payload);
  if (!rtp || !has_payload_tag(packet.payload, *rtp)) return;
  legs_->get_recorder().record_anomaly(
      {Anomaly::unmatched_packet, read_packet_tag(packet.payload, *rtp, now).stream, now});
}

TimePoint EngineTraffic::send_due_packets(TimePoint now) { return legs_->send_due_packets(now); }

}  // namespace pomona::lab
