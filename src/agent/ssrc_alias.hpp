#pragma once

#include <bitset>

#include "agent/digit_filter.hpp"
#include "agent/payload_mapping.hpp"
#include "common/time.hpp"
#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// Gives a party's stream another SSRC after each pause, which makes rtpengine start a new encoder.
//
// rtpengine 10.5 shifts the send times of its G.722 encoder by twice the length of a pause, because it confuses the
// sample rate with the clock rate. The next talkspurt would be late by the whole pause, and the relay would drop it.
// A pause is the time between two voice packets that no digit covers: comfort noise and opaque audio do not advance
// the encoder.
class SsrcAlias {
 public:
  static constexpr Duration kMinPause = 150ms;

  explicit SsrcAlias(const EngineFormats& formats) {
    for (const auto& [codec, type, is_opaque, is_output_only] : formats)
      voice_types_[type] = is_voice_codec(codec) && !is_opaque;
  }

  // Of the last RTP packet.
  Ssrc get_alias() const { return alias_; }

  // Rewrites RTP or RTCP for the engine. `can_switch` is false during a digit, which must keep one SSRC.
  void rewrite_input(MutableBytes packet, bool can_switch, TimePoint now) {
    if (packet::is_rtcp(packet)) return replace_ssrc(packet, ssrc_, alias_);
    if (packet.size() < packet::kRtpHeaderSize) return;
    packet::RtpHeader header = packet::read_rtp_header(packet.data());
    const Duration interval = now - packet_time_.value_or(now);
    if (!has_open_digit_ || interval > DigitFilter::kDigitTimeout) pause_duration_ += interval;
    packet_time_ = now;
    has_open_digit_ = !can_switch;
    if (can_switch && voice_types_[header.payload_type] && std::exchange(pause_duration_, {}) >= kMinPause) {
      offset_ += kOffsetStep;
    }
    ssrc_ = header.ssrc;
    header.ssrc = alias_ = Ssrc{to_underlying(ssrc_) + offset_};
    packet::rewrite_rtp_header(packet.data(), header);
  }

  // Restores the SSRC in the reports that the party gets.
  void rewrite_output(MutableBytes packet) const {
    if (packet::is_rtcp(packet)) replace_ssrc(packet, alias_, ssrc_);
  }

 private:
  // Large and odd, so that aliases neither repeat nor meet a party's consecutive SSRCs.
  static constexpr std::uint32_t kOffsetStep = 0x9e3779b9;

  // Replaces `from` as the sender of each packet in `compound`, and as the subject of its report blocks.
  static void replace_ssrc(MutableBytes compound, Ssrc from, Ssrc to) {
    constexpr std::uint8_t kSenderReport = 200;
    constexpr std::uint8_t kReceiverReport = 201;
    constexpr std::size_t kBlockSize = 24;
    const auto replace_at = [&](std::size_t offset) {
      if (offset + sizeof(Ssrc) <= compound.size() && packet::load_big_endian<Ssrc>(&compound[offset]) == from) {
        packet::store_big_endian(&compound[offset], to);
      }
    };
    for (std::size_t start = 0; start + 4 <= compound.size();
         start += 4 * (packet::load_big_endian<std::uint16_t>(&compound[start + 2]) + std::size_t{1})) {
      replace_at(start + 4);
      const std::uint8_t type = compound[start + 1];
      const std::size_t block_count = type == kSenderReport || type == kReceiverReport ? compound[start] & 0x1f : 0;
      for (std::size_t index = 0; index < block_count; ++index) {
        replace_at(start + (type == kSenderReport ? 28 : 8) + index * kBlockSize);
      }
    }
  }

  // By the engine's payload type.
  std::bitset<kPayloadTypeCount> voice_types_;
  Ssrc ssrc_{};
  Ssrc alias_{};
  std::uint32_t offset_ = 0;
  std::optional<TimePoint> packet_time_;
  // Since the last voice packet.
  Duration pause_duration_{};
  bool has_open_digit_ = false;
};

}  // namespace pomona::agent
