#pragma once

#include "audio/audio_codec.hpp"
#include "packet/rtp.hpp"

namespace pomona::codec {

// Decodes the packets of one sender in order, and relates the audio of each to that of the previous one.
class StreamDecoder {
 public:
  // `codec` is that of `rtp`, and works at `sample_rate`. is_background_noise is set only for a packet that follows a
  // pause. A sender with discontinuous transmission (DTX) sends those to describe the noise, not to have them played.
  audio::DecodedPayload decode_packet(audio::AudioCodec& codec, const packet::RtpPacket& rtp, std::uint32_t clock_rate,
                                      int sample_rate) {
    const packet::RtpHeader& header = rtp.header;
    const bool is_same_stream = previous_ && previous_->ssrc == header.ssrc && previous_->clock_rate == clock_rate;
    const std::int64_t gap =
        is_same_stream ? static_cast<std::int32_t>(header.timestamp - previous_->end_timestamp) : 0;
    audio::DecodedPayload decoded =
        codec.decode_stream_payload(rtp.payload, Duration(1s) * std::max<std::int64_t>(-gap, 0) / clock_rate);
    if (decoded.samples.empty()) return {};
    const std::int64_t tick_count = std::ssize(decoded.samples) * clock_rate / sample_rate;
    // Lost packets leave a gap too.
    decoded.is_background_noise &=
        is_same_stream &&
        gap > tick_count * static_cast<std::uint16_t>(header.sequence_number - previous_->sequence_number - 1);
    previous_ = {
        header.ssrc, clock_rate,
        static_cast<std::uint32_t>(header.timestamp + decoded.repeated_duration * clock_rate / 1s + tick_count),
        header.sequence_number};
    return decoded;
  }

 private:
  struct DecodedPacket {
    Ssrc ssrc{};
    std::uint32_t clock_rate = 0;
    std::uint32_t end_timestamp = 0;
    std::uint16_t sequence_number = 0;
  };

  std::optional<DecodedPacket> previous_;
};

}  // namespace pomona::codec
