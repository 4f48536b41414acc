#include "service/converter.hpp"

#include <cmath>
#include <numeric>

#include "audio/dtmf.hpp"
#include "packet/redundancy.hpp"

namespace pomona::service {
namespace {

// A leg may send audio at four times real time, in bursts of 1 s. Decoding and encoding are charged separately.
constexpr int kMaxWorkRate = 8;
constexpr Duration kMaxWorkBacklog = 250ms;
// The most audio that one packet may cause.
constexpr Duration kMaxPacketDuration = 250ms;
// ITU-T Q.24: a detector ignores a tone of 20 ms, and accepts a tone and a pause of 40 ms.
constexpr Duration kMaxIgnoredTone = 20ms;
constexpr Duration kMinAcceptedTone = 40ms;
constexpr Duration kTonePause = 40ms;
// Audio ends a tone whose end packets are lost once its last event is this old.
constexpr Duration kToneTimeout = 60ms;
// Timestamps that overlap by more are unrelated.
constexpr Duration kMaxOverlap = 1s;
// A receiver without comfort noise gets a packet of silence this often in a pause, so that it does not end the call.
constexpr Duration kKeepaliveInterval = 5s;

// Returns the level of `samples` in -dBov, as in a comfort noise payload (RFC 3389 section 3.1).
std::uint8_t compute_noise_level(const audio::Samples& samples) {
  constexpr double kMaxLevel = 127;
  const double power = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) / samples.size();
  return std::lround(std::clamp(-10 * std::log10(power / (INT16_MAX * INT16_MAX)), 0.0, kMaxLevel));
}

}  // namespace

void send_rewritten_packet(const packet::RtpPacket& rtp, Bytes bytes, const packet::RtpHeader& header,
                           const SampleMap* sample_map, const LegOutput& output) {
  std::uint8_t* const copy = output.send_copy(packet::TunnelType::rtp, bytes);
  if (copy == nullptr) return;
  packet::rewrite_rtp_header(copy, header);
  if (sample_map == nullptr) return;
  std::ranges::transform(rtp.payload, copy + (rtp.payload.data() - bytes.data()),
                         [sample_map](std::uint8_t sample) { return (*sample_map)[sample]; });
}

void Converter::reset_routes() {
  voice_route_ = routes_.find_first_voice_route();
  packetizer_ = nullptr;
  tone_.is_open = false;
}

void Converter::handle_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, TimePoint now,
                              const LegOutput& output) {
  if (std::exchange(input_ssrc_, rtp.header.ssrc) != rtp.header.ssrc) flush_output(now, output);
  const Route* const route = routes_.find_route(rtp.header.payload_type);
  const bool is_audio = route != nullptr && route->type != Route::Type::event;
  sequencer_.add_packet(rtp, bytes, epoch, is_audio ? route->input_clock_rate : 0, now,
                        [&](Source& source, const packet::RtpPacket& next, Bytes next_bytes, Epoch next_epoch) {
                          process_packet({source, next, next_epoch, now, output}, next_bytes);
                        });
}

TimePoint Converter::get_deadline() const {
  return std::min(sequencer_.get_deadline(), packetizer_ != nullptr ? flush_time_ : TimePoint::max());
}

void Converter::handle_timer(TimePoint now, const LegOutput& output) {
  if (now >= sequencer_.get_deadline()) release_input(now, output);
  if (now >= flush_time_) flush_samples(now, output);
}

void Converter::flush_output(TimePoint now, const LegOutput& output) {
  release_input(now, output);
  flush_samples(now, output);
}

void Converter::release_input(TimePoint now, const LegOutput& output) {
  sequencer_.release_packets(now, [&](Source& source, const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch) {
    process_packet({source, rtp, epoch, now, output}, bytes);
  });
}

std::uint32_t Converter::scale_timestamp(Ssrc ssrc, std::uint32_t timestamp) {
  const Source* const source = sequencer_.find_source(ssrc);
  return source != nullptr ? scale_timestamp(*source, timestamp) : timestamp;
}

std::uint32_t Converter::scale_timestamp(const Source& source, std::uint32_t timestamp) const {
  if (voice_route_ == nullptr) return timestamp;
  return source.scale_timestamp(timestamp, voice_route_->input_clock_rate, voice_route_->output->clock_rate);
}

void Converter::process_packet(Input input, Bytes bytes) {
  const packet::RtpHeader& header = input.rtp.header;
  const Bytes csrc_list = bytes.subspan(packet::kRtpHeaderSize, sizeof(Ssrc) * (bytes[0] & 0x0f));
  csrc_list_.assign(csrc_list.begin(), csrc_list.end());
  const Route* route = routes_.find_route(header.payload_type);
  if (route != nullptr && route->type == Route::Type::redundancy && !route->output) {
    const std::optional<packet::RtpPacket> primary = packet::find_primary_block(input.rtp);
    route = primary ? routes_.find_route(primary->header.payload_type) : nullptr;
    if (route == nullptr || route->type == Route::Type::redundancy) return;
    input.rtp = *primary;
    bytes = {};
  }
  if (route == nullptr) return send_input(input, bytes, header.payload_type, header.timestamp);
  if (route->type == Route::Type::voice) return process_voice(input, bytes, *route);
  if (route->type == Route::Type::event) return process_event(input, bytes, *route);
  const bool changes_clock = voice_route_ != nullptr && voice_route_->changes_clock();
  const std::optional<OutputFormat> format = changes_clock ? voice_route_->processing->noise_format : route->output;
  const std::uint32_t timestamp = scale_timestamp(input.source, header.timestamp);
  if (is_covered_by_tone(input, timestamp)) return;
  flush_samples(input.now, input.output);
  if (format) send_input(input, bytes, format->payload_type, timestamp);
}

void Converter::process_voice(const Input& input, Bytes bytes, const Route& route) {
  if (!route.output) return;
  voice_route_ = &route;
  const auto& [header, payload] = input.rtp;
  const std::uint32_t timestamp = scale_timestamp(input.source, header.timestamp);
  if (is_covered_by_tone(input, timestamp)) return;
  if (route.processing && route.processing->tone_packetizer) route.processing->tone_packetizer->follow_payload(payload);
  if (route.is_stateless || (route.processing->frame_size != 0 && payload.size() % route.processing->frame_size != 0))
    return send_undecoded_voice(input, bytes, route, timestamp);
  if (is_over_budget(input.now)) return;
  Packetizer& packetizer = *route.processing->packetizer;
  const auto [samples, repeated_duration, is_background_noise] = decoder_.decode_packet(
      *route.processing->decoder, input.rtp, route.input_clock_rate, packetizer.get_sample_rate());
  const Duration duration = to_duration(std::ssize(samples), packetizer.get_sample_rate());
  charge_work(duration, input.now);
  if (samples.empty() || duration > kMaxPacketDuration) return;
  const std::uint32_t start_timestamp = timestamp + count_ticks(repeated_duration, route.output->clock_rate);
  if (is_background_noise) {
    send_background_noise(input, *route.processing, samples, start_timestamp);
  } else {
    append_samples(input, packetizer, samples, start_timestamp, header.marker || is_in_pause_);
  }
  is_in_pause_ = is_background_noise;
}

void Converter::send_undecoded_voice(Input input, Bytes bytes, const Route& route, std::uint32_t timestamp) {
  // Only G.711 has a max_payload_size, and it has one byte per tick.
  for (Bytes rest = input.rtp.payload; rest.size() > route.max_payload_size; timestamp += route.max_payload_size) {
    input.rtp.payload = rest.first(route.max_payload_size);
    send_input(input, {}, route.output->payload_type, timestamp, route.sample_map);
    input.rtp.payload = rest = rest.subspan(route.max_payload_size);
    input.rtp.header.marker = false;
    bytes = {};
  }
  send_input(input, bytes, route.output->payload_type, timestamp, route.sample_map);
  // The payload is not decoded, so the receiver's ptime stands for its duration.
  if (const Packetizer* const tones = route.processing ? route.processing->get_tone_packetizer() : nullptr)
    audio_end_ = {input.source.ssrc, timestamp + tones->to_ticks(tones->get_packet_sample_count())};
}

// Single frames of noise between pauses would be heard as bursts.
void Converter::send_background_noise(Input input, const VoiceProcessing& processing, const audio::Samples& samples,
                                      std::uint32_t timestamp) {
  if (processing.noise_format) {
    const std::uint8_t level = compute_noise_level(samples);
    input.rtp = {{}, {&level, 1}};
    return send_input(input, {}, processing.noise_format->payload_type, timestamp);
  }
  if (input.now >= flush_time_ + kKeepaliveInterval)
    append_samples(input, *processing.packetizer, audio::Samples(samples.size()), timestamp, /*marker=*/true);
  flush_samples(input.now, input.output);
}

void Converter::process_event(const Input& input, Bytes bytes, const Route& route) {
  const packet::RtpHeader& header = input.rtp.header;
  auto event = packet::parse_telephone_event(input.rtp.payload);
  if (!event) return;
  const DigitTracker::Position digit = digits_.track_event(header, *event, input.now);
  if (!route.output) return process_tone(input, *event, digit, to_duration(digit.duration, route.input_clock_rate));

  const bool changes_clock = voice_route_ != nullptr && voice_route_->changes_clock();
  const OutputFormat format =
      changes_clock ? voice_route_->processing->event_format.value_or(*route.output) : *route.output;
  if (!changes_clock && !route.changes_clock()) return send_input(input, bytes, format.payload_type, header.timestamp);
  // On another clock, the segments of a long digit end elsewhere.
  const std::int64_t duration = digit.duration * format.clock_rate / route.input_clock_rate;
  const std::int64_t segment_start = std::max<std::int64_t>(duration - 1, 0) / UINT16_MAX * UINT16_MAX;
  event->duration = duration - segment_start;
  std::array<std::uint8_t, packet::kTelephoneEventSize> payload{};
  packet::write_telephone_event(payload.data(), *event);
  Input scaled = input;
  scaled.rtp.payload = payload;
  send_input(scaled, {}, format.payload_type, scale_timestamp(input.source, digit.start_timestamp) + segment_start);
}

void Converter::process_tone(const Input& input, const packet::TelephoneEvent& event,
                             const DigitTracker::Position& digit, Duration duration) {
  Packetizer* const packetizer = voice_route_ != nullptr ? voice_route_->processing->get_tone_packetizer() : nullptr;
  if (packetizer == nullptr || event.code >= audio::kDtmfCodeCount || digit.age == DigitTracker::Age::previous_digit)
    return;
  if (digit.age == DigitTracker::Age::new_digit) {
    tone_.is_open = false;
    // The previous engine may have sent enough of this digit to be detected, and the rest would be a second one.
    const bool is_resumed =
        !input.rtp.header.marker && duration > kMinAcceptedTone && input.now - duration < start_time_;
    if (is_resumed || is_over_budget(input.now)) return;
    start_tone(input, scale_timestamp(input.source, digit.start_timestamp), *packetizer);
  }
  // Likewise, a takeover may have lost a packet of the tone, and the engine cannot tell.
  if (std::exchange(tone_.epoch, input.epoch) != input.epoch && tone_.position > kMaxIgnoredTone) tone_.is_open = false;
  Source* const source = sequencer_.find_source(tone_.ssrc);
  if (!tone_.is_open || source == nullptr) return;
  tone_.event_time = input.now;
  tone_.is_open = !event.is_end;
  const int sample_rate = packetizer->get_sample_rate();
  const std::int64_t start = count_ticks(std::max(tone_.position, duration - kMaxPacketDuration), sample_rate);
  const std::int64_t sample_count = count_ticks(duration, sample_rate) - start;
  if (sample_count > 0 && !is_over_budget(input.now)) {
    append_samples({*source, input.rtp, input.epoch, input.now, input.output}, *packetizer,
                   audio::generate_dtmf(event.code, event.volume, start, sample_count, sample_rate),
                   tone_.timestamp + packetizer->to_ticks(start), false);
    audio_end_->is_tone = true;
    tone_.position = duration;
  }
  if (event.is_end) flush_samples(input.now, input.output);
}

void Converter::start_tone(const Input& input, std::uint32_t timestamp, Packetizer& packetizer) {
  flush_samples(input.now, input.output);
  // A receiver would conceal a pause without packets with the previous tone.
  const audio::Samples pause(audio_end_ && audio_end_->is_tone ? count_ticks(kTonePause, packetizer.get_sample_rate())
                                                               : 0);
  std::uint32_t pause_timestamp = timestamp - packetizer.to_ticks(pause.size());
  if (overlaps_sent_audio(input.source.ssrc, pause_timestamp)) pause_timestamp = audio_end_->timestamp;
  if (!pause.empty()) append_samples(input, packetizer, pause, pause_timestamp, false);
  tone_ = {.ssrc = input.source.ssrc,
           .timestamp = pause_timestamp + packetizer.to_ticks(pause.size()),
           .epoch = input.epoch,
           .is_open = true};
}

bool Converter::overlaps_sent_audio(Ssrc ssrc, std::uint32_t timestamp) const {
  if (!audio_end_ || audio_end_->ssrc != ssrc || voice_route_ == nullptr) return false;
  const auto overlap = static_cast<std::int32_t>(audio_end_->timestamp - timestamp);
  return overlap > 0 && overlap < count_ticks(kMaxOverlap, voice_route_->output->clock_rate);
}

bool Converter::is_covered_by_tone(const Input& input, std::uint32_t timestamp) {
  if (tone_.is_open && input.now < tone_.event_time + kToneTimeout) return true;
  tone_.is_open = false;
  // The time limit serves a sender whose clock has stopped.
  return audio_end_ && audio_end_->is_tone && overlaps_sent_audio(input.source.ssrc, timestamp) &&
         input.now < tone_.event_time + kMaxPacketDuration;
}

void Converter::append_samples(const Input& input, Packetizer& packetizer, std::span<const std::int16_t> samples,
                               std::uint32_t timestamp, bool marker) {
  if (packetizer_ != &packetizer) flush_samples(input.now, input.output);
  packetizer_source_ = &input.source;
  packetizer.append_samples(samples, timestamp, marker,
                            [&](packet::RtpHeader header, Bytes payload, Duration duration) {
                              send_encoded_packet(header, payload, duration, input.now, input.output);
                            });
  packetizer_ = packetizer.has_waiting_samples() ? &packetizer : nullptr;
  flush_time_ = input.now + kFlushTimeout;
  audio_end_ = {input.source.ssrc, timestamp + packetizer.to_ticks(samples.size())};
}

void Converter::flush_samples(TimePoint now, const LegOutput& output) {
  if (packetizer_ == nullptr) return;
  Packetizer& packetizer = *std::exchange(packetizer_, nullptr);
  packetizer.flush_samples([&](packet::RtpHeader header, Bytes payload, Duration duration) {
    send_encoded_packet(header, payload, duration, now, output);
    audio_end_->timestamp = header.timestamp + packetizer.to_ticks(count_ticks(duration, packetizer.get_sample_rate()));
  });
}

void Converter::send_encoded_packet(packet::RtpHeader header, Bytes payload, Duration duration, TimePoint now,
                                    const LegOutput& output) {
  charge_work(duration, now);
  header.ssrc = packetizer_source_->ssrc;
  header.sequence_number = packetizer_source_->next_output_number++;
  output.send_rtp(header, payload, {csrc_list_.data(), csrc_list_.size()});
}

void Converter::send_input(const Input& input, Bytes bytes, std::uint8_t payload_type, std::uint32_t timestamp,
                           const SampleMap* sample_map) {
  flush_samples(input.now, input.output);
  const packet::RtpHeader header{input.rtp.header.marker, payload_type, input.source.next_output_number++, timestamp,
                                 input.source.ssrc};
  if (!bytes.empty()) return send_rewritten_packet(input.rtp, bytes, header, sample_map, input.output);
  std::vector<std::uint8_t> plain(packet::kRtpHeaderSize + input.rtp.payload.size());
  std::ranges::copy(input.rtp.payload, packet::write_rtp_header(plain.data(), header));
  send_rewritten_packet({header, Bytes(plain).subspan(packet::kRtpHeaderSize)}, plain, header, sample_map,
                        input.output);
}

void Converter::charge_work(Duration audio_duration, TimePoint now) {
  budget_time_ = std::max(budget_time_, now) + audio_duration / kMaxWorkRate;
}

bool Converter::is_over_budget(TimePoint now) const { return budget_time_ > now + kMaxWorkBacklog; }

}  // namespace pomona::service
