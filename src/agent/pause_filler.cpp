#include "agent/pause_filler.hpp"

#include "agent/payload_mapping.hpp"
#include "audio/dtmf.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

PauseFiller::PauseFiller(const Party& sender, const Party& receiver, const EngineFormats& formats, PartyRoute& route)
    : route_(&route) {
  if (receiver.accepted_codecs.empty() || std::ranges::any_of(sender.sent_codecs, is_telephone_event)) return;
  const bool has_unequal_ptimes = select_encoder_ptime(sender, receiver) != select_encoder_ptime(receiver, sender);
  for (const proto::Codec& codec : sender.sent_codecs) {
    const std::uint8_t type = codec.payload_type() % kPayloadTypeCount;
    const auto format =
        std::ranges::find(formats, std::span(route.types_to_engine)[type], &EngineFormat::engine_payload_type);
    if (!has_name(codec, {"PCMU", "PCMA"}) || format == formats.end() || format->is_opaque) continue;
    // The engine may forward a common codec unchanged.
    if (!has_unequal_ptimes && contains_encoding(receiver.accepted_codecs, codec)) continue;
    codecs_[type] = audio::make_audio_codec(codec.name());
    std::span(route.filter_flags)[type] |= kPauseInput;
  }
}

std::optional<std::vector<std::uint8_t>> PauseFiller::fill_pause(Bytes packet) {
  if (codecs_.empty()) return std::nullopt;
  auto rtp = packet::parse_rtp(packet);
  if (!rtp) return std::nullopt;
  const auto sample_count = std::min<std::uint32_t>(measure_pause(route_, packet.data(), rtp->header.timestamp),
                                                    audio::count_samples(kMaxFilledPause));
  if (sample_count == 0) return std::nullopt;
  // If every timestamp jumps, the sender's clock is too fast.
  const std::uint16_t previous_number = rtp->header.sequence_number - 1;
  if (std::exchange(last_jump_number_, rtp->header.sequence_number) == previous_number) return std::nullopt;
  audio::AudioCodec& codec = *codecs_.at(rtp->header.payload_type);
  if (!audio::contains_dtmf(codec.decode_payload(rtp->payload))) return std::nullopt;
  std::vector<std::uint8_t> result = codec.encode_samples(audio::Samples(sample_count));
  result.insert(result.begin(), packet::kRtpHeaderSize, 0);
  rtp->header.timestamp -= sample_count;
  packet::write_rtp_header(result.data(), rtp->header);
  result.insert(result.end(), rtp->payload.begin(), rtp->payload.end());
  return result;
}

}  // namespace pomona::agent
