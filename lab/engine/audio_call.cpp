#include "lab/engine/audio_call.hpp"

#include <spdlog/spdlog.h>

#include "sdp/description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kFailureInterval = 1s;

template <typename Predicate>
const proto::Codec* find_codec(const proto::Leg& leg, Predicate predicate) {
  if (predicate(leg.codec())) return &leg.codec();
  const auto codec = std::find_if(leg.other_codecs().begin(), leg.other_codecs().end(), predicate);
  return codec != leg.other_codecs().end() ? &*codec : nullptr;
}

const proto::Codec* find_payload_type(const proto::Leg& leg, std::uint8_t payload_type) {
  return find_codec(leg, [&](const proto::Codec& codec) { return codec.payload_type() == payload_type; });
}

const proto::Codec* find_same_encoding(const proto::Leg& leg, const proto::Codec& other) {
  return find_codec(leg, [&](const proto::Codec& codec) { return sdp::has_same_encoding(codec, other); });
}

}  // namespace

void AudioCall::set_description(const engine::SessionDescription& description, TimePoint now) {
  const proto::Service previous_service = std::exchange(service_, description.call.service());
  const bool is_new_service = previous_service.type() != service_.type() ||
                              previous_service.prompt() != service_.prompt() ||
                              previous_service.loop() != service_.loop();
  address_ = description.address;
  call_id_ = description.call.id();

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
    if (!service_.record()) {
      leg.recorder.reset();
    } else if (!leg.recorder) {
      leg.recorder = std::make_unique<Recorder>(
          resources_.recording_directory / make_recording_name(description, index, now), resources_.disk_thread, now);
    }
  }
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
  const std::optional<RtpSession::Arrival> arrival = source.rtp.receive_rtp(rtp->header, now);
  if (!arrival) return;

  const proto::Codec* codec = find_payload_type(source.description, rtp->header.payload_type);
  const std::optional<audio::Samples> samples =
      codec != nullptr ? source.decode_payload(*codec, rtp->payload) : std::nullopt;
  if (source.recorder && samples) source.recorder->append_samples(*samples, now);

  const bool is_bridge = service_.type() == proto::Service::TYPE_BRIDGE;
  if (prompt_ || (is_bridge && legs_.size() < 2)) return;
  Leg& destination = is_bridge ? legs_[1 - tunnel.header.leg_index] : source;
  // Output timestamps follow the input's, so a new input source needs a new output source.
  if (arrival->is_new_source) {
    destination.rtp.restart_source();
    destination.pending_payload.clear();
  }
  destination.rtp.skip_packets(arrival->skipped_packet_count);
  forward_rtp(source, destination, *rtp, samples, now, output);
}

void AudioCall::forward_rtp(const Leg& source, Leg& destination, const packet::RtpPacket& rtp,
                            const std::optional<audio::Samples>& samples, TimePoint now, engine::MediaOutput& output) {
  const auto send_unchanged = [&](std::uint8_t payload_type) {
    destination.rtp.send_rtp(payload_type, rtp.header.marker, rtp.header.timestamp, rtp.payload, now, output);
  };
  const std::uint8_t payload_type = rtp.header.payload_type;
  if (payload_type != 0 && payload_type == source.description.dtmf_payload_type()) {
    if (destination.description.dtmf_payload_type() != 0) send_unchanged(destination.description.dtmf_payload_type());
    return;
  }
  const proto::Codec* codec = find_payload_type(source.description, payload_type);
  if (codec == nullptr) return send_unchanged(payload_type);

  const proto::Codec* match = find_same_encoding(destination.description, *codec);
  if (match == &destination.description.codec() && destination.encoder &&
      source.get_packet_sample_count() != destination.get_packet_sample_count()) {
    destination.send_audio(rtp.payload, rtp.header.timestamp, now, output);
  } else if (match != nullptr) {
    send_unchanged(match->payload_type());
  } else if (samples && destination.encoder) {
    destination.send_audio(destination.encoder->encode_samples(*samples), rtp.header.timestamp, now, output);
  } else if (destination.description.has_codec() && sdp::is_voice_codec(*codec)) {
    return report_unsupported_codec(codec->name(), destination, now);
  }
  // A failure re-pins the call, so stray packets of another codec must not cause one.
  if (sdp::is_voice_codec(*codec)) destination.next_failure_time = now + kFailureInterval;
}

void AudioCall::handle_tick(TimePoint now, engine::MediaOutput& output) {
  if (prompt_) play_prompt(now, output);
  for (Leg& leg : legs_) leg.rtp.send_report_if_due(now, output);
}

void AudioCall::play_prompt(TimePoint now, engine::MediaOutput& output) {
  if (const auto error = prompt_->take_due_error(now)) resources_.handle_failure(address_, *error);
  while (const auto frame = prompt_->take_due_frame(legs_.front().get_packet_sample_count(), now)) {
    for (Leg& leg : legs_) {
      if (leg.encoder) {
        leg.send_audio(leg.encoder->encode_samples(frame->samples), frame->timestamp, now, output);
      } else {
        report_unsupported_codec("L16", leg, now);
      }
    }
  }
}

void AudioCall::report_unsupported_codec(const std::string& source_name, Leg& destination, TimePoint now) {
  if (now < destination.next_failure_time) return;
  destination.next_failure_time = now + kFailureInterval;
  const std::string& destination_name = destination.description.codec().name();
  resources_.handle_failure(
      address_, fmt::format("the reference engine cannot transcode {} to {}", source_name, destination_name));
  if (std::exchange(has_logged_codec_, true)) return;
  spdlog::error("event=transcoding_unsupported call={:?} from={:?} to={:?}", call_id_, source_name, destination_name);
}

std::optional<audio::Samples> AudioCall::Leg::decode_payload(const proto::Codec& codec, Bytes payload) {
  if (decoder_name != codec.name()) {
    decoder_name = codec.name();
    decoder = audio::make_audio_codec(decoder_name);
  }
  return decoder ? std::optional(decoder->decode_payload(payload)) : std::nullopt;
}

void AudioCall::Leg::send_audio(Bytes payload, std::uint32_t timestamp, TimePoint now, engine::MediaOutput& output) {
  if (timestamp - pending_timestamp != pending_payload.size()) {
    if (!pending_payload.empty()) send_pending_audio(pending_payload.size(), now, output);
    pending_timestamp = timestamp;
    pending_marker = true;
  }
  pending_payload.insert(pending_payload.end(), payload.begin(), payload.end());
  const std::size_t packet_size = get_packet_sample_count();
  while (pending_payload.size() >= packet_size) send_pending_audio(packet_size, now, output);
}

void AudioCall::Leg::send_pending_audio(std::size_t size, TimePoint now, engine::MediaOutput& output) {
  rtp.send_rtp(description.codec().payload_type(), std::exchange(pending_marker, false), pending_timestamp,
               Bytes(pending_payload).first(size), now, output);
  pending_payload.erase(pending_payload.begin(), pending_payload.begin() + size);
  pending_timestamp += size;
}

}  // namespace pomona::lab
