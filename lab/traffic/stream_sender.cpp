#include "lab/traffic/stream_sender.hpp"

#include <utility>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

// One report per 5 s at a ptime of 20 ms, on average.
constexpr int kPacketsPerReport = 250;
// The previous engine may have started an earlier digit, which must be heard only once.
constexpr Duration kFirstDigitDelay = 500ms;
constexpr Duration kDigitSearchRange = 30s;
// A digit that could not be sent within this time is abandoned.
constexpr Duration kMaxDigitDelay = 100ms;

Duration draw_duration(Duration minimum, Duration maximum, SenderContext& context) {
  return Duration{std::uniform_int_distribution(minimum.count(), maximum.count())(context.generator)};
}

}  // namespace

StreamSender::StreamSender(const CallProfile& profile, StreamId stream)
    : interval_us_(profile.interval_us), stream_(stream), format_(get_audio_format(profile)), profile_(profile) {}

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
  send_audio(audio_time_, now, route, context);
  return audio_time_ = next_audio_time;
}

TimePoint StreamSender::send_with_events(TimePoint now, const LegRoute& route, SenderContext& context) {
  if (now >= end_time_) return kNever;
  // The end of an engine's batch can precede the start of the stream.
  if (first_send_time_ == kNever && now < audio_time_) return audio_time_;
  const StreamSchedule schedule(profile_, stream_);
  if (now >= audio_time_ && audio_time_ < digit_time_) {
    send_scheduled_audio(schedule, now, route, context);
  } else if (now >= digit_time_) {
    send_digit_packet(schedule, now, route, context);
  }
  event_time_ = std::min({schedule.find_talkspurt(audio_time_).end, digit_time_ - profile_.get_ptime(),
                          source_change_time_, report_time_, end_time_});
  // A digit that is omitted still replaces the audio, because the checker computes loss times from the schedule.
  if (const auto digit = schedule.find_digit({audio_time_, std::min(event_time_, audio_time_ + kFirstDigitDelay)})) {
    event_time_ = digit->start_time;
  }
  return std::min({audio_time_, digit_time_, end_time_});
}

void StreamSender::send_scheduled_audio(const StreamSchedule& schedule, TimePoint now, const LegRoute& route,
                                        SenderContext& context) {
  const Duration ptime = profile_.get_ptime();
  const Duration interval = profile_.get_interval();
  const std::int64_t skipped_count = (now - audio_time_) / interval;
  context.recorder.get_sample(now).skipped_packet_count += skipped_count;
  // The timestamp follows real time even when the sender is late.
  const TimePoint media_time = now - (now - audio_time_) % ptime;
  if (now >= source_change_time_) {
    send_report(media_time, /*has_goodbye=*/true, route, context);
    start_source(media_time, context);
  }
  send_audio(media_time, now, route, context);
  if (now >= report_time_) {
    send_report(media_time, /*has_goodbye=*/false, route, context);
    report_time_ = now + draw_duration(kPacketsPerReport / 2 * interval, kPacketsPerReport * 3 / 2 * interval, context);
  }

  audio_time_ = schedule.find_audio_time(media_time + ptime);
  marker_ = audio_time_ > media_time + interval;
  const bool is_first = first_send_time_ == kNever;
  if (is_first) first_send_time_ = now;
  if (is_first || digit_time_ < media_time + ptime)
    schedule_digit(schedule, now + (is_first ? kFirstDigitDelay : ptime));
}

void StreamSender::send_audio(TimePoint media_time, TimePoint now, const LegRoute& route, SenderContext& context) {
  if (std::uint8_t* output = context.allocate_packet(route, false, packet::kRtpHeaderSize + format_.payload_size)) {
    output = packet::write_rtp_header(
        output, {marker_, format_.payload_type, sequence_number_, get_timestamp(media_time), ssrc_});
    const std::size_t fill_size = format_.payload_size - kPayloadTagSize;
    std::memset(output, kPayloadFillByte, fill_size);
    write_payload_tag(output + fill_size, {stream_, context.sender, packet_index_, now});
  }
  ++sequence_number_;
  ++packet_index_;
  marker_ = false;
  ++context.recorder.get_sample(now).sent_packet_count;
}

void StreamSender::send_digit_packet(const StreamSchedule& schedule, TimePoint now, const LegRoute& route,
                                     SenderContext& context) {
  const Duration ptime = profile_.get_ptime();
  const TimePoint start_time = digit_time_ - digit_packet_index_ * ptime;
  const std::optional<Digit> digit = schedule.find_digit({start_time - ptime, start_time});
  if (!digit || now - digit_time_ > kMaxDigitDelay) return schedule_digit(schedule, now);

  const std::uint32_t tone_packet_count = schedule.get_digit_packet_count() - StreamSchedule::kDigitEndPacketCount + 1;
  const std::uint32_t elapsed_count = std::min<std::uint32_t>(++digit_packet_index_, tone_packet_count);
  if (std::uint8_t* output =
          context.allocate_packet(route, false, packet::kRtpHeaderSize + packet::kTelephoneEventSize)) {
    output = packet::write_rtp_header(output, {digit_packet_index_ == 1, sdp::kDefaultDtmfPayloadType, sequence_number_,
                                               get_timestamp(start_time), ssrc_});
    const auto duration = static_cast<std::uint16_t>(elapsed_count * profile_.ptime_ms * format_.ticks_per_ms);
    packet::write_telephone_event(output, {digit->code, elapsed_count == tone_packet_count, digit->volume, duration});
  }
  ++sequence_number_;
  if (digit_packet_index_ == 1) {
    ++digit_count_;
    last_digit_time_ = now;
  }
  digit_time_ += ptime;
  if (digit_packet_index_ == schedule.get_digit_packet_count()) schedule_digit(schedule, digit->start_time + 1ns);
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
  marker_ = true;
  if (profile_.wrap_origin_ms != 0) {
    const TimePoint origin = std::max(media_time, TimePoint{std::chrono::milliseconds(profile_.wrap_origin_ms)});
    const TimePoint wrap_time = origin + draw_duration(1s, 35s, context);
    const std::int64_t interval_count = (wrap_time - media_time) / profile_.get_interval();
    sequence_number_ = -1 - std::lround(static_cast<float>(interval_count) * (1 - profile_.silence_fraction));
    timestamp_offset_ -= get_timestamp(wrap_time);
  }
  if (get_direction(stream_) == Direction::to_border && profile_.source_changes_per_minute > 0) {
    const double minutes = std::exponential_distribution<>(profile_.source_changes_per_minute)(context.generator);
    source_change_time_ = media_time + std::chrono::duration_cast<Duration>(std::min(minutes, 1e6) * 1min);
  }
}

std::uint32_t StreamSender::get_timestamp(TimePoint media_time) const {
  return timestamp_offset_ + static_cast<std::uint32_t>(media_time.time_since_epoch() / 1ms) * format_.ticks_per_ms;
}

}  // namespace pomona::lab
