#pragma once

#include <map>

#include "agent/payload_mapping.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// Detects that a party of a transcoded call sends only a codec that the engine can neither transcode nor forward. The
// setup cannot refuse such a call, because most parties never use their further codecs.
class CodecMonitor {
 public:
  // An error re-pins the call, so stray packets must not cause one.
  static constexpr Duration kErrorDelay = 1s;

  // `route` must have its payload types, and outlive the monitor. Makes the kernel leave those codecs to the agent.
  CodecMonitor(const Party& sender, const Party& receiver, PartyRoute& route) : route_(&route) {
    if (receiver.accepted_codecs.empty()) return;
    for (const proto::Codec& codec : sender.sent_codecs) {
      const std::uint8_t type = codec.payload_type() % kPayloadTypeCount;
      if (!is_voice_codec(codec) || std::span(route.types_to_engine)[type] != kNoPayloadType) continue;
      errors_[type] = format_transcoding_error(codec.name(), receiver.accepted_codecs[0].name());
      std::span(route.filter_flags)[type] |= kFilterInput;
    }
  }

  // Takes a packet before translate_input.
  void inspect_packet(Bytes packet, TimePoint now) {
    if (packet.size() < packet::kRtpHeaderSize || has_rtcp_type(packet.data()) != 0) return;
    const std::uint8_t type = packet[1] % kPayloadTypeCount;
    if (errors_.contains(type)) drops_ = {type, is_dropping(now) ? drops_->first_time : now, now};
  }

  Result<> get_status(TimePoint now) const {
    if (!is_dropping(now) || drops_->last_time < drops_->first_time + kErrorDelay) return {};
    return tl::make_unexpected(errors_.at(drops_->payload_type));
  }

 private:
  // Consecutive packets that the engine did not get.
  struct DroppedPackets {
    std::uint8_t payload_type;
    TimePoint first_time;
    TimePoint last_time;
  };

  bool is_dropping(TimePoint now) const {
    return drops_ && now < drops_->last_time + kErrorDelay &&
           route_->last_input_time_ns < drops_->first_time.time_since_epoch() / 1ns;
  }

  const PartyRoute* route_;
  // By the party's payload type.
  std::map<std::uint8_t, std::string> errors_;
  std::optional<DroppedPackets> drops_;
};

}  // namespace pomona::agent
