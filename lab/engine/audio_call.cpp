#include "lab/engine/audio_call.hpp"

#include "lab/engine/codec_support.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kFailureInterval = 1s;
// A partial packet is sent after this long without further audio.
constexpr Duration kSilenceTimeout = 130ms;

// Sends an RFC 4733 packet under the event type of `formats` that has the clock of `format`, or else under any other.
void send_event(const packet::RtpPacket& rtp, const PayloadFormat& format, const PayloadFormats& formats,
                RtpSession& session, TimePoint now, engine::MediaOutput& output) {
  const PayloadFormat* const match = formats.find_telephone_event(format.clock_rate);
  auto event = packet::parse_telephone_event(rtp.payload);
  if (match == nullptr || !event) return;
  event->duration =
      std::min<std::uint64_t>(std::uint64_t{event->duration} * match->clock_rate / format.clock_rate, UINT16_MAX);
  std::vector<std::uint8_t> payload(rtp.payload.begin(), rtp.payload.end());
  packet::write_telephone_event(payload.data(), *event);
  session.send_rtp(match->payload_type, rtp.header.marker, rtp.header.timestamp, payload, now, output);
}

}  // namespace

void AudioCall::set_description(const engine::SessionDescription& description, TimePoint now) {
  const proto::Service previous_service = std::exchange(service_, description.call.service());
  const bool is_new_service = previous_service.type() != service_.type() ||
                              previous_service.prompt() != service_.prompt() ||
                              previous_service.loop() != service_.loop();
  description_ = description;
  reporter_.set_description(description);
  codec_status_ = check_codec_support(description.call);

  const std::size_t leg_count = description.call.legs_size();
  while (legs_.size() > leg_count) legs_.pop_back();
  for (std::size_t index = 0; index < leg_count; ++index) {
    if (index == legs_.size()) legs_.push_back({RtpSession(description.address, index, seed_ + index, now)});
    Leg& leg = legs_[index];
    const proto::Leg previous = std::exchange(leg.description, description.call.legs(index));
    leg.rtp.set_clock_rate(leg.description.codec().clock_rate());
    if (is_new_service) leg.rtp.restart_source();
    if (is_new_service || previous.codec().name() != leg.description.codec().name()) {
      leg.encoder = audio::make_audio_codec(leg.description.codec().name());
      leg.pending_payload.clear();
    }
    leg.transcoding_status = {};
  }
  update_recorders(now);
  if (service_.type() != proto::Service::TYPE_PROMPT) {
    prompt_.reset();
  } else if (is_new_service) {
    prompt_.emplace(resources_.prompts, service_, description.start_time, now);
  }
}

void AudioCall::handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, engine::MediaOutput& output) {
  Leg& source = legs_[tunnel.header.leg_index];
  if (tunnel.header.type == packet::TunnelType::rtcp) return source.rtp.receive_rtcp(tunnel.payload, now);
  const auto rtp = packet::parse_rtp(tunnel.payload);
  if (!rtp) return;
  const bool is_in_order = source.rtp.receive_rtp(rtp->header, now);

  const PayloadFormats formats(source.description, LegDirection::from_sbc);
  const PayloadFormat* const format = formats.find_payload_type(rtp->header.payload_type);
  const Input input{*rtp, format, format != nullptr ? source.decode_payload(*format, rtp->payload) : std::nullopt,
                    is_in_order};
  if (source.recorder && input.samples && is_in_order) source.recorder->append_samples(*input.samples, now);

  const bool is_bridge = service_.type() == proto::Service::TYPE_BRIDGE;
  if (prompt_ || (is_bridge && legs_.size() < 2)) return;
  Leg& destination = is_bridge ? legs_[1 - tunnel.header.leg_index] : source;
  forward_rtp(source, destination, input, now, output);
}

void AudioCall::forward_rtp(const Leg& source, Leg& destination, const Input& input, TimePoint now,
                            engine::MediaOutput& output) {
  const auto& [rtp, format, samples, is_in_order] = input;
  const PayloadFormats formats(destination.description, LegDirection::to_sbc);
  const PayloadFormat* const match = format != nullptr ? formats.find_same_encoding(*format) : nullptr;
  const bool changes_ptime = samples && destination.encoder && (match == nullptr || match == &*formats.begin()) &&
                             needs_repacketization(source.description, destination.description);
  // Without a jitter buffer, late audio has no position among packets of another size.
  if (changes_ptime && !is_in_order) return;
  if (!changes_ptime || !destination.rtp.is_next_input(rtp.header)) destination.flush_pending_audio(now, output);
  destination.rtp.follow_input(rtp.header);

  if (format != nullptr && is_telephone_event(*format))
    return send_event(rtp, *format, formats, destination.rtp, now, output);
  const auto send_payload = [&](std::uint8_t payload_type, Bytes payload) {
    const packet::RtpHeader& header = input.rtp.header;
    if (changes_ptime) return destination.send_audio(payload, header.timestamp, now, output);
    destination.rtp.send_rtp(payload_type, header.marker, header.timestamp, payload, now, output);
  };
  if (match != nullptr || format == nullptr) {
    send_payload(match != nullptr ? match->payload_type : rtp.header.payload_type, rtp.payload);
  } else if (samples && destination.encoder) {
    send_payload(destination.description.codec().payload_type(), destination.encoder->encode_samples(*samples));
  } else if (destination.description.has_codec() && is_voice_codec(*format)) {
    // A failure re-pins the call, so stray packets of another codec must not cause one.
    if (now >= destination.last_audio_time + kFailureInterval) {
      destination.transcoding_status = make_transcoding_error(std::string(format->name), destination.description);
    }
    return;
  }
  if (format == nullptr || !is_voice_codec(*format)) return;
  destination.last_audio_time = now;
  destination.transcoding_status = {};
}

void AudioCall::handle_tick(TimePoint now, engine::MediaOutput& output) {
  if (const auto status = poll_status(now)) reporter_.report_status(*status, now, output);
  if (now >= recorder_update_time_ + kFailureInterval) update_recorders(now);
  if (prompt_) play_prompt(now, output);
  for (Leg& leg : legs_) {
    if (now >= leg.pending_time + kSilenceTimeout) leg.flush_pending_audio(now, output);
    leg.rtp.send_report_if_due(now, output);
  }
}

void AudioCall::play_prompt(TimePoint now, engine::MediaOutput& output) {
  while (const auto frame = prompt_->take_due_frame(legs_.front().get_packet_sample_count(), now)) {
    reporter_.set_prompt_start_time(prompt_->get_start_time());
    for (Leg& leg : legs_) {
      if (leg.encoder) leg.send_audio(leg.encoder->encode_samples(frame->samples), frame->timestamp, now, output);
    }
  }
}

void AudioCall::update_recorders(TimePoint now) {
  recorder_update_time_ = now;
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    std::unique_ptr<Recorder>& recorder = legs_[index].recorder;
    if (!service_.record() || !codec_status_) {
      recorder.reset();
    } else if (!recorder || !recorder->get_status().value_or(Result<>{})) {
      recorder = std::make_unique<Recorder>(
          resources_.recording_directory / make_recording_name(description_, index, now), resources_.disk_thread, now);
    }
  }
}

std::optional<Result<>> AudioCall::poll_status(TimePoint now) {
  std::optional<Result<>> status = prompt_ && codec_status_ ? prompt_->poll_status(now) : codec_status_;
  for (const Leg& leg : legs_) {
    if (status && *status) status = leg.transcoding_status;
    if (!leg.recorder) continue;
    if (status && *status) status = leg.recorder->get_status();
    if (leg.recorder->has_created_file()) reporter_.add_recording(leg.recorder->get_path());
  }
  return status;
}

std::optional<audio::Samples> AudioCall::Leg::decode_payload(const PayloadFormat& format, Bytes payload) {
  if (decoder_name != format.name) {
    decoder_name = format.name;
    decoder = audio::make_audio_codec(decoder_name);
  }
  return decoder ? std::optional(decoder->decode_payload(payload)) : std::nullopt;
}

void AudioCall::Leg::send_audio(Bytes payload, std::uint32_t timestamp, TimePoint now, engine::MediaOutput& output) {
  if (timestamp - pending_timestamp != pending_payload.size()) {
    flush_pending_audio(now, output);
    pending_timestamp = timestamp;
    pending_marker = true;
  }
  pending_payload.insert(pending_payload.end(), payload.begin(), payload.end());
  pending_time = now;
  const std::size_t packet_size = get_packet_sample_count();
  while (pending_payload.size() >= packet_size) send_pending_audio(packet_size, now, output);
}

void AudioCall::Leg::flush_pending_audio(TimePoint now, engine::MediaOutput& output) {
  if (!pending_payload.empty()) send_pending_audio(pending_payload.size(), now, output);
}

void AudioCall::Leg::send_pending_audio(std::size_t size, TimePoint now, engine::MediaOutput& output) {
  rtp.send_rtp(description.codec().payload_type(), std::exchange(pending_marker, false), pending_timestamp,
               Bytes(pending_payload).first(size), now, output);
  pending_payload.erase(pending_payload.begin(), pending_payload.begin() + size);
  pending_timestamp += size;
}

}  // namespace pomona::lab
