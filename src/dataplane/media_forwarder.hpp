// The packet path for RTP and RTCP, in both directions. For a direct call, the peer leg takes the place of the engine.
#pragma once

#include "dataplane/direct_queue.hpp"
#include "dataplane/engine_table.hpp"
#include "dataplane/leg_manager.hpp"
#include "dataplane/repin_hold.hpp"

namespace pomona::dataplane {

enum class MediaKind : std::uint8_t { remote_rtp_port, remote_rtcp_port, engine_rtp, engine_rtcp };

// A received frame whose headers up to the RTP or RTCP packet are valid.
struct MediaFrame {
  Bytes frame;
  Bytes media;
  Endpoint source;
  LegSlot slot{};
  MediaKind kind{};
  // From the tunnel header of an engine's frame.
  PinToken pin_token = PinToken::none;
  // Set by MediaForwarder.
  Leg* leg = nullptr;

  bool is_from_engine() const { return kind >= MediaKind::engine_rtp; }
};

// Frames are parsed, looked up and forwarded in groups, so that their cache misses overlap.
inline constexpr std::size_t kMaxGroupSize = 320;

class MediaForwarder {
 public:
  MediaForwarder(WorkerContext& context, FlowTable& table, LegManager& legs, RepinHold& repin_hold,
                 EngineTable& engines, NeighborTable& neighbors, LinkMonitor& link_monitor, FramePool& pool,
                 Transmitter& transmitter, DirectQueue& direct_queue)
      : context_(context),
        table_(table),
        legs_(legs),
        repin_hold_(repin_hold),
        engines_(engines),
        neighbors_(neighbors),
        link_monitor_(link_monitor),
        pool_(pool),
        transmitter_(transmitter),
        direct_queue_(direct_queue) {}

  // Forwards, holds or drops each of up to kMaxGroupSize frames. The slots must be in the flow table's range.
  void forward_frames(std::span<MediaFrame> frames);

  // Returns whether `media`, from an engine, is behind what this relay sent when it last forwarded.
  bool is_late_or_duplicate(LegSlot slot, Bytes media) const;
  // Returns whether `media` is audio that the kernel may have overtaken.
  bool is_overtaken_audio(LegSlot slot, port::Direction direction, Bytes media) const;

 private:
  // RTP or an opaque datagram from the SBC of a direct leg, whose peer leg belongs to this worker too.
  struct PeerPacket {
    const MediaFrame* received = nullptr;
    // Of the peer leg.
    LegSlot slot{};
    Leg* leg = nullptr;
  };

  void prefetch_cold_lines(const MediaFrame& frame) const;
  void forward_peer_packets();
  void forward_from_peer_leg(const PeerPacket& packet);
  void forward_as_tunnel_frame(const PeerPacket& packet);
  bool is_from_peer(const MediaFrame& frame) const;
  bool has_expected_source(const MediaFrame& frame, const OutboundFlow& flow) const;
  bool is_late_from_peer(const MediaFrame& frame, const InboundFlow& flow, const packet::RtpHeader& header) const;
  void forward_from_remote(const MediaFrame& frame, Leg& leg);
  void forward_from_engine(const MediaFrame& frame, Leg& leg);
  void forward_from_earlier_pin(const MediaFrame& frame, Leg& leg);
  bool drop_blocked_rtp(const MediaFrame& frame, Leg& leg);
  void record_rtp(const MediaFrame& frame, Leg& leg, const packet::RtpHeader& header) const;
  void forward_irregular_rtp(const MediaFrame& frame, Leg& leg, const MacAddress& next_hop);
  void send_to_rtcp_endpoint(const Leg& leg, const MacAddress& next_hop, Bytes payload);
  void forward_rtcp_from_remote(const MediaFrame& frame, Leg& leg);
  void forward_rtcp_from_engine(const MediaFrame& frame, Leg& leg);
  // In media_forwarder_opaque.cpp.
  void send_opaque_to_peer_leg(const MediaFrame& frame, Leg& leg);
  void send_opaque_to_remote(const MediaFrame& frame, Leg& leg);

  void confirm_next_hop(const MediaFrame& frame, Leg& leg);
  void reject_rtp(const MediaFrame& frame, Leg& leg, continuity::Verdict verdict);
  // For a frame that is not RTCP.
  void send_to_peer_leg(const MediaFrame& frame);
  void map_payload_type(const Leg& leg, std::uint8_t* rtp) const;
  const MacAddress* resolve_engine(const MediaFrame& frame, const InboundFlow& flow);
  void send_to_engine(const MediaFrame& frame, const InboundFlow& flow, const MacAddress& next_hop,
                      packet::TunnelType type, const Bytes& media);
  void send_rtp_to_remote(const Bytes& media, const LegSlot& slot, OutboundFlow& flow, const MacAddress& next_hop,
                          const packet::RtpHeader& header);

  WorkerContext& context_;
  FlowTable& table_;
  LegManager& legs_;
  RepinHold& repin_hold_;
  EngineTable& engines_;
  NeighborTable& neighbors_;
  LinkMonitor& link_monitor_;
  FramePool& pool_;
  Transmitter& transmitter_;
  DirectQueue& direct_queue_;
  // Of the current group of frames.
  std::array<PeerPacket, kMaxGroupSize> peer_packets_;
  std::size_t peer_packet_count_ = 0;
  // Of the current batch, since the activation.
  std::uint64_t arrival_time_us_ = 0;
  // One confirmation per batch spreads their cost, which would otherwise delay the first packets after a takeover.
  bool has_confirmed_next_hop_ = false;
};

}  // namespace pomona::dataplane
