// The SBC side of load calls: generates and checks the streams of one port queue. All times are lab times.
#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "lab/traffic/leg_table.hpp"
#include "packet/udp.hpp"

namespace pomona::lab {

// The port of the SIP proxy, on a border's first address.
inline constexpr std::uint16_t kNgClientPort = 5120;
static_assert(get_steering_bucket(kNgClientPort) == 0);

class BorderTraffic {
 public:
  // `local_endpoints` are the border's own; every `slot` below is a position in it.
  BorderTraffic(const VirtualEndpointSpace& local_endpoints, std::uint64_t seed, RecordStore& store,
                LegTable::PacketAllocator allocate_packet);

  // The setup has been sent. Until it is answered, the endpoint accepts this call's packets and its previous call's.
  void prepare_leg(LegSlot slot, const CallProfile& profile, std::uint32_t leg_index);
  // The setup was refused.
  void cancel_leg(LegSlot slot);
  // The setup was acknowledged: the endpoint now belongs to the prepared leg, which starts to send.
  void start_leg(LegSlot slot, Endpoint virtual_endpoint, std::optional<Ssrc> ssrc, TimePoint now);
  // The relay has named the SSRC of a leg whose acknowledgment had none.
  void check_ssrc(LegSlot slot, Ssrc ssrc, TimePoint now);
  void end_leg(LegSlot slot, TimePoint now);

  // Checks the Ethernet `frames` that are addressed to the border. Calls `handle_request` with each that is ARP, an
  // ICMP echo or part of an ng reply.
  void receive_frames(std::span<const MutableBytes> frames, TimePoint now,
                      const std::function<void(Bytes)>& handle_request);

  // For a frame that `handle_request` has found to be no ng reply.
  void record_signaling_message(TimePoint now) {
    legs_.get_recorder().record_anomaly({Anomaly::signaling_message, kNoStream, now});
  }

  // Call it whenever the receive queue is empty. A frame may have arrived at any time since the last call, so also
  // before an acknowledgment that replaced its leg.
  void mark_queue_empty();

  TimePoint send_due_packets(TimePoint now) { return legs_.send_due_packets(now); }

 private:
  struct EndpointState {
    LegRecord* owner = nullptr;
    // That of `owner`, whose route is in another cache line than its checker.
    Endpoint remote;
  };

  struct Datagram {
    const EndpointState* endpoint = nullptr;
    // With the RTP port, for RTCP too.
    Endpoint source;
    ReceivedPacket packet;
  };

  void parse_frame(Bytes frame, TimePoint now, const std::function<void(Bytes)>& handle_request);
  // For a datagram whose source is not that of its endpoint's owner.
  LegRecord* find_other_leg(const Datagram& datagram) const;
  void check_datagram(const Datagram& datagram);

  VirtualEndpointSpace local_endpoints_;
  LegTable legs_;
  // Both by slot.
  std::vector<EndpointState> endpoints_;
  std::vector<LegRecord*> prepared_legs_;
  std::vector<std::pair<const EndpointState*, LegRecord*>> replaced_legs_;
  std::vector<Datagram> datagrams_;
  // The highest epoch in a received IPv4 Identification, by the third byte of the source address, which each group has
  // to itself. Only the checks use it.
  std::array<std::optional<std::uint16_t>, 256> epochs_;
};

}  // namespace pomona::lab
