#include "agent/digit_filter.hpp"

#include <arpa/inet.h>

#include "common/payload_formats.hpp"

namespace pomona::agent {

DigitFilter::DigitFilter(const Party& party, const EngineFormats& formats, Output output, PartyRoute& route)
    : route_(&route), output_(output) {
  // After a re-pin, a digit can precede all audio.
  if (const auto codec = std::ranges::find_if(party.sent_codecs, is_voice_codec); codec != party.sent_codecs.end()) {
    route.last_audio_type = std::span(route.types_to_engine)[codec->payload_type() % kPayloadTypeCount];
  }
  const std::span flags(route.filter_flags);
  for (const auto& [engine_codec, engine_type, is_opaque, is_output_only] : formats) {
    opaque_types_[engine_type] = is_opaque;
    transcoded_types_[engine_type] = !is_opaque && is_voice_codec(engine_codec);
    if (!is_telephone_event(engine_codec)) continue;
    for (const proto::Codec& codec : party.sent_codecs) {
      const std::uint8_t type = codec.payload_type() % kPayloadTypeCount;
      if (is_opaque && has_same_encoding(codec, engine_codec)) opaque_event_types_[type] = engine_type;
      if (std::span(route.types_to_engine)[type] != engine_type) continue;
      input_rates_[type] = {codec.clock_rate(), engine_codec.clock_rate()};
      flags[type] |= kFilterInput;
    }
    for (const proto::Codec& codec : party.accepted_codecs) {
      if (std::span(route.types_from_engine)[engine_type] != codec.payload_type() ||
          (is_opaque && codec.clock_rate() == engine_codec.clock_rate())) {
        continue;
      }
      output_rates_[engine_type] = {engine_codec.clock_rate(), codec.clock_rate()};
      flags[engine_type] |= kFilterOutput;
    }
  }
  // Comfort noise must not become the last_audio_type, which decides whether a digit is opaque.
  for (const proto::Codec& codec : party.sent_codecs) {
    if (opaque_types_.any() && equals_ignoring_case(codec.name(), "CN"))
      flags[codec.payload_type() % kPayloadTypeCount] |= kFilterInput;
  }
}

Bytes DigitFilter::filter_input(MutableBytes packet, std::uint8_t party_payload_type, TimePoint now) {
  const auto rtp = packet::parse_rtp(packet);
  if (!rtp || has_rtcp_type(packet.data()) != 0) return packet;
  const auto rates = input_rates_.find(party_payload_type);
  if (rates == input_rates_.end()) return filter_audio(packet, rtp->header, now);
  if (const auto type = opaque_event_types_.find(party_payload_type);
      opaque_types_[route_->last_audio_type % kPayloadTypeCount] && type != opaque_event_types_.end()) {
    packet::RtpHeader header = rtp->header;
    header.payload_type = type->second;
    packet::rewrite_rtp_header(packet.data(), header);
    return packet;
  }
  const std::optional<packet::TelephoneEvent> event = convert_event(packet, *rtp, rates->second);
  if (!event) return {};
  const bool continues_digit = digit_ && !rtp->header.marker && digit_->header.ssrc == rtp->header.ssrc &&
                               digit_->header.timestamp == rtp->header.timestamp && digit_->event.code == event->code;
  // rtpengine would send the rest of such a digit under a new timestamp.
  if (continues_digit && digit_->has_timed_out) return {};
  if (!continues_digit) tone_progress_ = {};
  const Duration duration = Duration(1s) * event->duration / std::max(rates->second.destination, 1U);
  if (output_ == Output::tones && !tone_progress_.advance_to(duration, route_->epoch) && has_open_digit())
    return end_digit(rtp->header.sequence_number);
  // The kernel forwards most audio.
  if (!has_open_digit() && route_->has_audio != 0) audio_ssrc_ = Ssrc{ntohl(route_->last_audio_ssrc)};
  const Bytes pause_packet = make_pause_packet(rtp->header, *event, rates->second.destination);
  digit_ = {rtp->header, *event, now};
  return pause_packet.empty() ? packet : pause_packet;
}

// rtpengine joins the tones of two digits without audio between them. Durations are cumulative, so a digit loses
// nothing with its first packet.
Bytes DigitFilter::make_pause_packet(packet::RtpHeader header, const packet::TelephoneEvent& event,
                                     std::uint32_t clock_rate) {
  // rtpengine decodes this event as silence.
  constexpr std::uint8_t kPauseCode = 0xff;
  if (output_ != Output::tones || event.is_end || !digit_ || digit_->header.timestamp == header.timestamp ||
      static_cast<std::uint16_t>(header.sequence_number - digit_->header.sequence_number) != 1) {
    return {};
  }
  // RFC 4733 section 2.5.1.3: a long digit continues under a new timestamp, without an end packet or a marker.
  if (has_open_digit() && !header.marker && event.code == digit_->event.code) return {};
  const auto duration = static_cast<std::uint16_t>(kTonePause * clock_rate / 1s);
  // rtpengine ignores an end packet with the timestamp of the previous digit.
  --header.timestamp;
  packet::write_telephone_event(packet::write_rtp_header(end_packet_.data(), header), {kPauseCode, true, 0, duration});
  return end_packet_;
}

Bytes DigitFilter::filter_audio(MutableBytes packet, const packet::RtpHeader& header, TimePoint now) {
  // After a delay in the network, one packet of interleaved audio can precede the digit's next packet.
  const bool ends_digit = has_open_digit() && ++digit_->later_audio_count >= 2 && now - digit_->time >= kDigitTimeout;
  const bool interrupts_digit = has_open_digit() && header.ssrc == digit_->header.ssrc;
  if (ends_digit) digit_->event.is_end = true;
  // rtpengine mutes only the digit's own SSRC, so the audio of another one would alternate with the tone.
  if (output_ == Output::tones && has_open_digit() && !interrupts_digit) {
    if (audio_ssrc_ != header.ssrc || !transcoded_types_[header.payload_type]) return {};
    packet::store_big_endian<std::uint16_t>(&packet[2], header.sequence_number - 1);
    return packet;
  }
  if (!interrupts_digit) audio_ssrc_ = header.ssrc;
  // A source's first audio would move the rest of the digit to the encoder's timestamps, and so double it.
  if (!interrupts_digit || !ends_digit) return audio_ssrc_ == header.ssrc ? packet : Bytes{};
  // The end packet replaces audio that rtpengine would discard, so the sequence numbers stay consecutive.
  return end_digit(header.sequence_number);
}

Bytes DigitFilter::end_digit(std::uint16_t sequence_number) {
  digit_->event.is_end = true;
  digit_->has_timed_out = true;
  digit_->header.marker = false;
  digit_->header.sequence_number = sequence_number;
  packet::write_telephone_event(packet::write_rtp_header(end_packet_.data(), digit_->header), digit_->event);
  return end_packet_;
}

bool DigitFilter::filter_output(MutableBytes packet) const {
  const auto rtp = packet::parse_rtp(packet);
  if (!rtp || has_rtcp_type(packet.data()) != 0) return false;
  const auto rates = output_rates_.find(rtp->header.payload_type);
  if (rates == output_rates_.end()) return false;
  convert_event(packet, *rtp, rates->second);
  return !opaque_types_[rtp->header.payload_type];
}

void DigitFilter::expect_event(Bytes packet, TimePoint now) {
  if (output_ != Output::events || confirmation_deadline_ || !digit_ || has_rtcp_type(packet.data()) != 0 ||
      packet[1] % kPayloadTypeCount != digit_->header.payload_type) {
    return;
  }
  const Duration backlog = kMaxInputSpeed * (TimePoint(route_->input_end_time_ns * 1ns) - now);
  confirmation_deadline_ = now + kConfirmationTimeout + backlog;
}

std::optional<packet::TelephoneEvent> DigitFilter::convert_event(MutableBytes packet, const packet::RtpPacket& rtp,
                                                                 ClockRates rates) {
  auto event = packet::parse_telephone_event(rtp.payload);
  if (!event) return std::nullopt;
  event->duration = std::min<std::uint64_t>(
      std::uint64_t{event->duration} * rates.destination / std::max(rates.source, 1U), UINT16_MAX);
  packet::write_telephone_event(&packet[rtp.payload.data() - packet.data()], *event);
  return *event;
}

}  // namespace pomona::agent
