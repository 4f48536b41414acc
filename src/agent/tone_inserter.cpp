#include "agent/tone_inserter.hpp"

#include <atomic>

#include "agent/digit_filter.hpp"
#include "agent/payload_mapping.hpp"
#include "audio/dtmf.hpp"

namespace pomona::agent {
namespace {

constexpr std::size_t kRecentEventCount = 8;
// An event that starts again after this long is a sender's replay, not a late copy.
constexpr Duration kMinReplayInterval = 200ms;
// An event whose timestamp is further from the audio's clock has a clock of its own.
constexpr std::int64_t kMaxClockDeviation = audio::count_samples(200ms);
constexpr std::int64_t kMaxSamplesPerEvent = audio::count_samples(kMaxPacketDurationMs * 1ms);

// G.722 is adaptive, so the receiver's decoder would distort a tone that another encoder than the sender's has made.
bool can_encode(const proto::Codec& codec) {
  return codec.clock_rate() == audio::kSampleRate && has_name(codec, {"PCMU", "PCMA"});
}

}  // namespace

bool ToneInserter::is_applicable(const Party& sender, const Party& receiver) {
  return lacks_events(sender, receiver) && std::ranges::any_of(sender.sent_codecs, [&](const proto::Codec& codec) {
           return can_encode(codec) && contains_encoding(receiver.accepted_codecs, codec);
         });
}

ToneInserter::ToneInserter(const Party& sender, const Party& receiver, const EngineFormats& formats, PartyRoute& route,
                           TimePoint now)
    : route_(&route),
      creation_time_(now),
      initial_output_time_ns_(route.last_output.time_ns),
      frame_sample_count_(audio::count_samples(get_ptime_ms(receiver) * 1ms)),
      recent_events_(kRecentEventCount) {
  route.inserts_tones = 1;
  const auto is_tone_format = [&](const EngineFormat& format) {
    return can_encode(format.codec) && contains_encoding(receiver.accepted_codecs, format.codec);
  };
  const auto default_format = std::ranges::find_if(formats, is_tone_format);
  const auto first_codec = std::ranges::find_if(sender.sent_codecs, is_voice_codec);
  for (const EngineFormat& format : formats) {
    const std::uint8_t type = format.engine_payload_type;
    if (is_telephone_event(format.codec)) {
      event_clock_rates_[type] = std::max(format.codec.clock_rate(), 1U);
      std::span(route.filter_flags)[type] |= kFilterOutput;
    } else if (is_voice_codec(format.codec)) {
      std::span(route.filter_flags)[type] |= kVoiceOutput;
      // After a re-pin, a digit can precede all audio.
      if (has_same_encoding(format.codec, *first_codec)) route.last_output.voice_type = type;
      // A sender may switch to another negotiated codec at any packet.
      if (format.codec.clock_rate() == audio::kSampleRate && default_format != formats.end())
        tone_formats_[type] = is_tone_format(format) ? format : *default_format;
    }
  }
}

void ToneInserter::take_state(ToneInserter& previous) {
  const auto is_same_entry = [](const auto& left, const auto& right) {
    return left.first == right.first && left.second.engine_payload_type == right.second.engine_payload_type &&
           has_same_encoding(left.second.codec, right.second.codec);
  };
  if (!std::ranges::equal(tone_formats_, previous.tone_formats_, is_same_entry)) return;
  creation_time_ = previous.creation_time_;
  initial_output_time_ns_ = previous.initial_output_time_ns_;
  recent_events_ = previous.recent_events_;
  tone_ = std::exchange(previous.tone_, std::nullopt);
  playback_end_time_ = previous.playback_end_time_;
  has_dropped_packet_ = previous.has_dropped_packet_;
  route_->filters_all_output = has_dropped_packet_ ? 1 : 0;
}

void ToneInserter::filter_output(MutableBytes packet, std::uint32_t epoch, TimePoint now,
                                 const SendFunction& send_packet) {
  const auto rtp = packet::parse_rtp(packet);
  if (!rtp || has_rtcp_type(packet.data()) != 0) return send_packet(packet);
  if (const auto rate = event_clock_rates_.find(rtp->header.payload_type); rate != event_clock_rates_.end()) {
    std::atomic_ref(route_->filters_all_output) = 1;
    has_dropped_packet_ = true;
    if (const auto event = packet::parse_telephone_event(rtp->payload); event && event->code < audio::kDtmfCodeCount)
      handle_event(rtp->header, *event, rate->second, epoch, now, send_packet);
    return;
  }
  if (suppress_audio(rtp->header, now)) return;
  tone_.reset();
  if (std::exchange(has_dropped_packet_, false)) continue_numbering(rtp->header);
  send_packet(packet);
  std::atomic_ref(route_->filters_all_output) = 0;
}

void ToneInserter::handle_event(const packet::RtpHeader& header, const packet::TelephoneEvent& event,
                                std::uint32_t clock_rate, std::uint32_t epoch, TimePoint now,
                                const SendFunction& send_packet) {
  const auto to_samples = [&](std::int64_t tick_count) { return tick_count * audio::kSampleRate / clock_rate; };
  const EventKey key{header.ssrc, header.timestamp, event.code};
  const bool has_open_tone = tone_ && tone_->is_open;
  const auto recent = std::ranges::find(recent_events_.rbegin(), recent_events_.rend(), key, &RecentEvent::key);
  if (recent != recent_events_.rend() && (!header.marker || now - recent->time < kMinReplayInterval)) {
    if (recent != recent_events_.rbegin() || !has_open_tone) return;
    recent->time = now;
  } else if (has_open_tone && !header.marker && event.code == recent_events_.back().key.code &&
             header.timestamp - recent_events_.back().key.timestamp <= UINT16_MAX) {
    // RFC 4733 section 2.5.1.3: a long digit continues under a new timestamp, without an end packet or a marker.
    tone_->segment_start += to_samples(header.timestamp - recent_events_.back().key.timestamp);
    recent_events_.push_back({key, now});
  } else {
    // After a re-pin or a change of the call, the engine's previous call has sent the tone so far.
    const bool is_continuation =
        !header.marker && route_->last_output.time_ns == initial_output_time_ns_ && recent_events_.empty();
    // Audio can separate the repeated end packets of such a digit.
    const bool precedes_inserter = !header.marker && recent_events_.empty() &&
                                   now - audio::SampleDuration(to_samples(event.duration)) < creation_time_;
    recent_events_.push_back({key, now});
    if (event.is_end && (is_continuation || precedes_inserter)) return;
    start_tone(header, now, send_packet);
    if (!tone_) return;
    if (is_continuation) {
      tone_->position = std::max<std::int64_t>(to_samples(event.duration) - frame_sample_count_, 0);
      if (initial_output_time_ns_ == 0) tone_->header.timestamp += tone_->position;
    }
  }
  tone_->later_audio_count = 0;
  tone_->is_open = !event.is_end;
  const std::int64_t end = tone_->segment_start + to_samples(event.duration);
  if (!tone_->progress.advance_to(audio::SampleDuration(end), epoch)) {
    tone_->is_open = false;
    return;
  }
  tone_->position = std::max(tone_->position, end - kMaxSamplesPerEvent);
  while (end - tone_->position >= (event.is_end ? 1 : frame_sample_count_)) {
    audio::Samples samples = audio::generate_dtmf(event.code, event.volume, tone_->position,
                                                  std::min(end - tone_->position, frame_sample_count_));
    samples.resize(frame_sample_count_);
    send_frame(samples, now, send_packet);
    tone_->position += frame_sample_count_;
  }
}

void ToneInserter::start_tone(const packet::RtpHeader& header, TimePoint now, const SendFunction& send_packet) {
  const bool follows_tone = std::exchange(tone_, std::nullopt).has_value();
  const OutputPosition& last_output = route_->last_output;
  const auto format = tone_formats_.find(last_output.voice_type);
  if (format == tone_formats_.end()) return;
  tone_ = {audio::make_audio_codec(format->second.codec.name()), header};
  tone_->header.payload_type = format->second.engine_payload_type;
  if (last_output.time_ns == 0) return;

  const packet::RtpHeader last_header = packet::read_rtp_header(std::data(last_output.header));
  const std::int64_t elapsed = audio::count_samples(now - TimePoint(last_output.time_ns * 1ns));
  std::int64_t distance = static_cast<std::int32_t>(header.timestamp - last_header.timestamp);
  if (header.ssrc != last_header.ssrc || std::abs(distance - elapsed) > kMaxClockDeviation)
    distance = elapsed - elapsed % frame_sample_count_;
  // A receiver would conceal a pause without packets with the previous tone.
  const std::int64_t pause_frame_count =
      follows_tone ? (audio::count_samples(DigitFilter::kTonePause) - 1) / frame_sample_count_ + 1 : 0;
  distance = std::max(distance - pause_frame_count * frame_sample_count_, frame_sample_count_);
  tone_->header.marker = distance > frame_sample_count_;
  tone_->header.timestamp = last_header.timestamp + distance;
  tone_->header.ssrc = last_header.ssrc;
  for (std::int64_t count = 0; count < pause_frame_count; ++count)
    send_frame(audio::Samples(frame_sample_count_), now, send_packet);
}

void ToneInserter::send_frame(const audio::Samples& samples, TimePoint now, const SendFunction& send_packet) {
  // Few bytes of events can describe minutes of tones.
  if (playback_end_time_ > now + kMaxBurstDurationMs * 1ms) return;
  playback_end_time_ = std::max(playback_end_time_, now) + audio::SampleDuration(frame_sample_count_);
  std::vector<std::uint8_t> bytes = tone_->encoder->encode_samples(samples);
  bytes.insert(bytes.begin(), packet::kRtpHeaderSize, 0);
  packet::write_rtp_header(bytes.data(), tone_->header);
  continue_numbering(tone_->header);
  send_packet(bytes);
  tone_->header.marker = false;
  tone_->header.timestamp += frame_sample_count_;
}

bool ToneInserter::suppress_audio(const packet::RtpHeader& header, TimePoint now) {
  if (!tone_) return false;
  // The end packets may be lost. After a delay in the network, one packet of audio can precede the next event.
  if (++tone_->later_audio_count >= 2 && now - recent_events_.back().time >= DigitFilter::kDigitTimeout)
    tone_->is_open = false;
  // The time limit serves a sender whose clock has stopped or restarted.
  return tone_->is_open ||
         (header.ssrc == tone_->header.ssrc && now < playback_end_time_ + DigitFilter::kDigitTimeout &&
          static_cast<std::int32_t>(header.timestamp - tone_->header.timestamp) < 0);
}

void ToneInserter::continue_numbering(const packet::RtpHeader& header) {
  if (route_->last_output.time_ns == 0) return;
  const packet::RtpHeader last_header = packet::read_rtp_header(std::data(route_->last_output.header));
  if (header.ssrc == last_header.ssrc)
    route_->output_number_offset = last_header.sequence_number + 1 - header.sequence_number;
}

}  // namespace pomona::agent
