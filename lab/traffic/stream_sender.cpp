#include "lab/traffic/stream_sender.hpp"

#include <utility>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

// One report per 5 s at a ptime of 20 ms, on average.
constexpr int kPacketsPerReport = 250;
// A sender omits a digit that starts within one ptime of its first packet, or of a late one.
constexpr Duration kOmittedDigitSearchRange = 500ms;
constexpr Duration kDigitSearchRange = 30s;
// A digit that could not be sent within this time is abandoned.
constexpr Duration kMaxDigitDelay = 100ms;
constexpr Duration kReorderDelay = 1ms;

Duration draw_duration(Duration minimum, Duration maximum, SenderContext& context) {
  return Duration{std::uniform_int_distribution(minimum.count(), maximum.count())(context.generator)};
}

}  // namespace

StreamSender::StreamSender(const CallProfile& profile, StreamId stream)
    : interval_us_(profile.interval_us),
      stream_(stream),
      format_(get_audio_format(profile, get_direction(stream))),
      is_transcoded_(profile.peer_codec_index.has_value()),
      profile_(profile) {}

void StreamSender::start_stream(TimePoint now, SenderContext& context) {
  audio_time_ = now;
  report_time_ = now + draw_duration(1s, 1s + kPacketsPerReport * profile_.get_interval(), context);
  start_source(now, context);
}

void StreamSender::end_stream(TimePoint now) {
  end_time_ = now + std::chrono::microseconds(profile_.late_media_us);
  event_time_ = std::min(event_time_, end_time_);
}

TimePoint StreamSender::send_due_packets(TimePoint now, const LegRoute& route, SenderContext& context) {
  const TimePoint next_audio_time = audio_time_ + std::chrono::microseconds(interval_us_);
  const TimeRange on_time{audio_time_, audio_time_ + std::chrono::milliseconds(sdp::kMinPtimeMs)};
  if (next_audio_time >= event_time_ || !on_time.contains(now)) [[unlikely]] {
    return send_with_events(now, route, context);
  }
  send_audio(take_audio_packet(audio_time_), now, route, context);
  return audio_time_ = next_audio_time;
}

TimePoint StreamSender::send_with_events(TimePoint now, const LegRoute& route, SenderContext& context) {
  if (now >= end_time_) return kNever;
  if (overtake_time_ != kNever) {
    if (now < overtake_time_ + kReorderDelay) return overtake_time_ + kReorderDelay;
    send_held_packets(now, route, context);
  }
  // The end of an engine's batch can precede the start of the stream.
  if (first_send_time_ == kNever && now < audio_time_) return audio_time_;
  const StreamSchedule schedule(profile_, stream_);
  if (now >= audio_time_ && audio_time_ < digit_time_) {
    send_scheduled_audio(schedule, now, route, context);
  } else if (now >= digit_time_) {
    send_digit_packet(schedule, now, route, context);
  }
  if (overtake_time_ != kNever) return overtake_time_ + kReorderDelay;
  const TimePoint next_time = std::min({audio_time_, digit_time_, end_time_});
  // `event_time_` stays in the past, so that every packet of an irregular stream takes this path.
  if (!profile_.is_regular()) return next_time;
  event_time_ = std::min({schedule.find_talkspurt(audio_time_).end, digit_time_ - profile_.get_ptime(),
                          source_change_time_, report_time_, end_time_});
  // A digit that is omitted still replaces the audio, because the checker computes loss times from the schedule.
  if (const auto digit =
          schedule.find_digit({audio_time_, std::min(event_time_, audio_time_ + kOmittedDigitSearchRange)})) {
    event_time_ = digit->start_time;
  }
  return next_time;
}

void StreamSender::send_scheduled_audio(const StreamSchedule& schedule, TimePoint now, const LegRoute& route,
                                        SenderContext& context) {
  const Duration ptime = profile_.get_ptime();
  const Duration interval = profile_.get_interval();
  const std::int64_t skipped_count = (now - audio_time_) / interval;
  context.recorder.get_sample(now).skipped_packet_count += skipped_count;
  // The timestamp follows real time even when the sender is late.
  const TimePoint media_time = now - (now - audio_time_) % ptime;
  advance_clock(media_time);
  if (now >= source_change_time_) {
    send_held_packets(now, route, context);
    send_report(media_time, /*has_goodbye=*/true, route, context);
    start_source(media_time, context);
  }
  held_packets_[held_count_++] = take_audio_packet(media_time);
  audio_time_ = schedule.find_audio_time(media_time + ptime);
  marker_ = audio_time_ > media_time + interval;
  update_held_packets(now, route, context);
  if (now >= report_time_) {
    send_report(media_time, /*has_goodbye=*/false, route, context);
    report_time_ = now + draw_duration(kPacketsPerReport / 2 * interval, kPacketsPerReport * 3 / 2 * interval, context);
  }

  const bool is_first = first_send_time_ == kNever;
  if (is_first) first_send_time_ = now;
  if (is_first || digit_time_ < media_time + ptime) schedule_digit(schedule, now + ptime);
}

StreamSender::AudioPacket StreamSender::take_audio_packet(TimePoint media_time) {
  return {get_timestamp(media_time), sequence_number_++, packet_index_++, format_, std::exchange(marker_, false)};
}

void StreamSender::send_audio(const AudioPacket& audio, TimePoint now, const LegRoute& route,
                              SenderContext& context) const {
  if (is_transcoded_) [[unlikely]] {
    send_decodable_audio(audio, now, route, context);
  } else if (std::uint8_t* output =
                 context.allocate_packet(route, false, packet::kRtpHeaderSize + audio.format.payload_size)) {
    output = packet::write_rtp_header(
        output, {audio.marker, audio.format.payload_type, audio.sequence_number, audio.timestamp, ssrc_});
    const std::size_t fill_size = audio.format.payload_size - kPayloadTagSize;
    std::memset(output, kPayloadFillByte, fill_size);
    write_payload_tag(output + fill_size, {stream_, context.sender, audio.packet_index, now});
  }
  ++context.recorder.get_sample(now).sent_packet_count;
}

// Any bytes are valid G.711, G.722 and G.729. The other codecs need a header for 20 ms.
void StreamSender::send_decodable_audio(const AudioPacket& audio, TimePoint now, const LegRoute& route,
                                        SenderContext& context) const {
  constexpr std::size_t kHeaderSize = packet::kRtpHeaderSize + kTagCsrcCount * sizeof(Ssrc);
  const std::string_view name = sdp::kCodecs[profile_.codec_index].name;
  // AMR-WB is in the bandwidth-efficient layout, at 23.85 kbit/s. Opus is wideband SILK.
  const std::string_view prefix = name == "AMR-WB" ? "\xf4\x55" : name == "opus" ? "H" : "";
  const std::size_t payload_size = audio.format.payload_size - (name == "AMR-WB" ? 1 : 0);
  std::uint8_t* const output = context.allocate_packet(route, false, kHeaderSize + payload_size);
  if (output == nullptr) return;
  std::memset(output, kPayloadFillByte, kHeaderSize + payload_size);
  packet::write_rtp_header(output,
                           {audio.marker, audio.format.payload_type, audio.sequence_number, audio.timestamp, ssrc_});
  output[0] |= kTagCsrcCount;
  write_payload_tag(output + kHeaderSize - kPayloadTagSize, {stream_, context.sender, audio.packet_index, now});
  std::ranges::copy(prefix, output + kHeaderSize);
}

// Sends the held packets, unless they are to wait for the next one. They wait only if it follows without a pause.
void StreamSender::update_held_packets(TimePoint now, const LegRoute& route, SenderContext& context) {
  const Irregularities& irregularities = profile_.irregularities;
  const bool can_wait = profile_.is_full_rate() && !marker_ && audio_time_ < digit_time_ && first_send_time_ != kNever;
  // A reordering takes two packets, of which only the first is drawn.
  std::bernoulli_distribution draw_reordering(irregularities.reorder_fraction /
                                              (1.0 - irregularities.reorder_fraction));
  const bool is_burst = irregularities.burst_size > 1;
  if (can_wait &&
      (is_burst ? held_count_ < irregularities.burst_size : held_count_ == 1 && draw_reordering(context.generator)))
    return;
  if (held_count_ == 1 || (is_burst && !draw_reordering(context.generator)))
    return send_held_packets(now, route, context);
  --held_count_;
  const AudioPacket overtaken = std::exchange(held_packets_[held_count_ - 1], held_packets_[held_count_]);
  send_held_packets(now, route, context);
  held_packets_[held_count_++] = overtaken;
  overtake_time_ = now;
}

void StreamSender::send_held_packets(TimePoint now, const LegRoute& route, SenderContext& context) {
  // An overtaken packet has its successor's send time, so that send times increase with the packet index.
  const TimePoint send_time = std::min(now, std::exchange(overtake_time_, kNever));
  for (const AudioPacket& audio : std::span(held_packets_).first(std::exchange(held_count_, 0)))
    send_audio(audio, send_time, route, context);
}

// Applies clock_factor up to `media_time`, and continues from there with the clock rate of the next packet's codec.
void StreamSender::advance_clock(TimePoint media_time) {
  if (media_time > clock_time_) {
    const std::uint32_t tick_count = get_timestamp(media_time) - get_timestamp(std::exchange(clock_time_, media_time));
    timestamp_offset_ += std::llround((profile_.irregularities.clock_factor - 1.0) * tick_count);
  }
  const std::uint32_t timestamp = get_timestamp(media_time);
  format_ = get_audio_format(profile_, get_direction(stream_), packet_index_);
  timestamp_offset_ += timestamp - get_timestamp(media_time);
}

void StreamSender::send_digit_packet(const StreamSchedule& schedule, TimePoint now, const LegRoute& route,
                                     SenderContext& context) {
  const Duration ptime = profile_.get_ptime();
  const TimePoint start_time = digit_time_ - digit_packet_index_ * ptime;
  const std::optional<Digit> digit = schedule.find_digit({start_time - ptime, start_time});
  if (!digit || now - digit_time_ > kMaxDigitDelay) return schedule_digit(schedule, now);

  const std::uint32_t tone_packet_count = schedule.get_tone_packet_count();
  if (digit_packet_index_ == 0) {
    ++digit_count_;
    sequence_number_ -= profile_.irregularities.digit_sequence_step_back;
    advance_clock(start_time);
    // The clock has its nominal rate during a tone. Otherwise a stopped one would give all digits one timestamp.
    clock_time_ = start_time + tone_packet_count * ptime;
  }
  const std::uint32_t elapsed_count = std::min<std::uint32_t>(++digit_packet_index_, tone_packet_count);
  if (std::uint8_t* output =
          context.allocate_packet(route, false, packet::kRtpHeaderSize + packet::kTelephoneEventSize)) {
    output = packet::write_rtp_header(
        output, {digit_packet_index_ == 1, get_event_payload_type(profile_, get_direction(stream_)), sequence_number_,
                 get_timestamp(start_time), ssrc_});
    const std::uint16_t duration = get_event_duration(profile_, elapsed_count);
    packet::write_telephone_event(output, {digit->code, elapsed_count == tone_packet_count, digit->volume, duration});
  }
  ++sequence_number_;
  digit_time_ += ptime;
  if (digit_packet_index_ < schedule.get_digit_packet_count()) return;
  // Late media need not arrive.
  if (end_time_ == kNever) {
    context.recorder.record_digit({profile_.is_forwarded ? get_forwarded_stream(profile_, stream_) : stream_,
                                   context.sender, /*is_sent=*/true, digit->start_time, now});
  }
  schedule_digit(schedule, digit->start_time + 1ns);
}

void StreamSender::schedule_digit(const StreamSchedule& schedule, TimePoint earliest_time) {
  if (profile_.dtmf_per_minute == 0) return;
  digit_packet_index_ = 0;
  const Duration ptime = profile_.get_ptime();
  const std::optional<Digit> digit = schedule.find_digit({earliest_time, earliest_time + kDigitSearchRange + 1s});
  if (!digit) {
    digit_time_ = earliest_time + kDigitSearchRange;
  } else if (profile_.is_full_rate()) {
    // The event starts where the last audio frame before it ends.
    digit_time_ = digit->start_time + ((audio_time_ - digit->start_time) % ptime + ptime) % ptime;
  } else {
    digit_time_ = digit->start_time + ptime;
  }
}

void StreamSender::send_report(TimePoint media_time, bool has_goodbye, const LegRoute& route,
                               SenderContext& context) const {
  // A CNAME item and the end of the item list.
  static constexpr std::array<std::uint8_t, 8> kItems = {1, 4, 'l', 'o', 'a', 'd', 0, 0};
  constexpr std::size_t kPrefixSize = packet::kRtcpHeaderSize + sizeof(Ssrc);
  const std::size_t size = (has_goodbye ? 3 : 2) * kPrefixSize + packet::kRtcpSenderInfoSize + kItems.size();
  std::uint8_t* output = context.allocate_packet(route, true, size);
  if (output == nullptr) return;
  std::memset(output, 0, size);
  const auto append_packet = [&](packet::RtcpType type, std::uint8_t count, std::size_t content_size) {
    packet::store_big_endian(packet::write_rtcp_header(output, type, count, sizeof(Ssrc) + content_size), ssrc_);
    return std::exchange(output, output + kPrefixSize + content_size) + kPrefixSize;
  };
  std::uint8_t* sender_info = append_packet(packet::RtcpType::sender_report, 0, packet::kRtcpSenderInfoSize);
  const double seconds = to_seconds(media_time.time_since_epoch());
  packet::store_big_endian(sender_info, static_cast<std::uint64_t>(seconds * 0x1p32));
  packet::store_big_endian(sender_info + 8, get_timestamp(media_time));
  std::ranges::copy(kItems, append_packet(packet::RtcpType::source_description, 1, kItems.size()));
  if (has_goodbye) append_packet(packet::RtcpType::goodbye, 1, 0);
}

void StreamSender::start_source(TimePoint media_time, SenderContext& context) {
  ssrc_ = static_cast<Ssrc>(static_cast<std::uint32_t>(context.generator()));
  sequence_number_ = context.generator();
  timestamp_offset_ = context.generator();
  clock_time_ = media_time;
  marker_ = true;
  if (profile_.wrap_origin_ms != 0) {
    const TimePoint origin = std::max(media_time, TimePoint{std::chrono::milliseconds(profile_.wrap_origin_ms)});
    const TimePoint wrap_time = origin + draw_duration(1s, 35s, context);
    const std::int64_t interval_count = (wrap_time - media_time) / profile_.get_interval();
    sequence_number_ = -1 - std::lround(static_cast<float>(interval_count) * (1 - profile_.silence_fraction));
    timestamp_offset_ -= get_timestamp(wrap_time);
  }
  if ((get_direction(stream_) == Direction::to_border || profile_.is_forwarded) &&
      profile_.source_changes_per_minute > 0) {
    const double minutes = std::exponential_distribution<>(profile_.source_changes_per_minute)(context.generator);
    source_change_time_ = media_time + std::chrono::duration_cast<Duration>(std::min(minutes, 1e6) * 1min);
  }
}

std::uint32_t StreamSender::get_timestamp(TimePoint media_time) const {
  return timestamp_offset_ + static_cast<std::uint32_t>(media_time.time_since_epoch() / 1ms) * format_.ticks_per_ms;
}

}  // namespace pomona::lab
