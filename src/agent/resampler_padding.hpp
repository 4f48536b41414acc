#pragma once

#include <map>

#include "agent/payload_mapping.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// Lengthens the first packet that a new encoder gets, if that encoder has a higher sample rate.
//
// rtpengine's resampler keeps 2 ms of audio, so the encoder would always hold a frame that lacks only its end. That
// frame is lost with the encoder: at a re-pin, and after each talkspurt with an SsrcAlias.
class ResamplerPadding {
 public:
  // `route` must have its payload types, and outlive the object. Makes the kernel leave the first packet to the agent.
  ResamplerPadding(const Party& sender, const Party& receiver, PartyRoute& route) : route_(&route) {
    if (receiver.accepted_codecs.empty()) return;
    const proto::Codec& target = receiver.accepted_codecs[0];
    if (target.clock_rate() <= 8000 && !equals_ignoring_case(target.name(), "G722")) return;
    for (const proto::Codec& codec : sender.sent_codecs) {
      const bool is_g729 = has_name(codec, {"G729", "G729a"});
      const std::uint8_t type = codec.payload_type() % kPayloadTypeCount;
      if ((!is_g729 && !has_name(codec, {"PCMU", "PCMA"})) || contains_encoding(receiver.accepted_codecs, codec))
        continue;
      padding_sizes_[std::span(route.types_to_engine)[type]] = is_g729 ? kG729FrameSize : kG711PaddingSize;
      std::span(route.filter_flags)[type] |= kPadInput;
    }
  }

  // Call it when the engine starts another encoder.
  void restart() { has_padded_ = false; }

  // Takes each packet for the engine.
  void pad_first_packet(std::vector<std::uint8_t>& packet) {
    const auto rtp = packet::parse_rtp(packet);
    if (has_padded_ || !rtp || has_rtcp_type(packet.data()) != 0) return;
    const auto size = padding_sizes_.find(rtp->header.payload_type);
    if (size == padding_sizes_.end() || rtp->payload.size() < size->second) return;
    const std::vector<std::uint8_t> padding(rtp->payload.begin(), rtp->payload.begin() + size->second);
    packet.insert(packet.begin() + (rtp->payload.data() - packet.data()), padding.begin(), padding.end());
    has_padded_ = true;
    for (std::uint8_t& flags : route_->filter_flags) flags &= ~kPadInput;
  }

 private:
  // 2 ms and 10 ms.
  static constexpr std::uint8_t kG711PaddingSize = 16;
  static constexpr std::uint8_t kG729FrameSize = 10;

  PartyRoute* route_;
  // By the engine's payload type.
  std::map<std::uint8_t, std::uint8_t> padding_sizes_;
  bool has_padded_ = false;
};

}  // namespace pomona::agent
