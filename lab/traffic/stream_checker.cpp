#include "lab/traffic/stream_checker.hpp"

#include "lab/traffic/stream_schedule.hpp"
#include "packet/rtcp.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

constexpr int kMaxSequenceStep = 2999;
// RFC 3550's MAX_MISORDER: a packet that is further behind restarts the sequence.
constexpr int kMaxMisorder = 100;
constexpr Duration kMaxTimestampError = 500ms;
// A paused node delivers a digit long after it was sent.
constexpr Duration kMaxDigitAge = 60s;

// The bounds of a stream's RTP ticks per millisecond. A relay may keep a sender's wrong clock, or correct it.
struct ClockRates {
  double minimum = 0;
  double maximum = 0;

  bool allows_step(std::int32_t step, Duration elapsed) const {
    return step >= minimum * to_milliseconds(elapsed - kMaxTimestampError) &&
           step <= maximum * to_milliseconds(elapsed + kMaxTimestampError);
  }
};

ClockRates get_clock_rates(const CallProfile& profile) {
  const double factor = profile.irregularities.clock_factor;
  const double rate = get_audio_format(profile, Direction::to_border).ticks_per_ms;
  const double other_rate =
      get_audio_format(profile, Direction::to_border, profile.irregularities.packets_per_codec).ticks_per_ms;
  return {std::min(rate, other_rate) * std::min(factor, 1.0), std::max(rate, other_rate) * std::max(factor, 1.0)};
}

bool has_intact_fill(Bytes payload) {
  const std::size_t fill_size = payload.size() - kPayloadTagSize;
  return fill_size == 0 ||
         (payload[0] == kPayloadFillByte && std::memcmp(payload.data(), payload.data() + 1, fill_size - 1) == 0);
}

// Returns the latest scheduled digit that `event` matches.
std::optional<Digit> find_sent_digit(const StreamSchedule& schedule, packet::TelephoneEvent event, TimePoint now) {
  // The margin allows for the error of the lab clock between machines.
  const TimePoint latest_time = now + 50ms;
  for (const Duration age : {Duration{1s}, kMaxDigitAge}) {
    std::optional<Digit> match;
    for (const Digit& digit : schedule.list_digits({now - age, latest_time})) {
      if (digit.code == event.code && digit.volume == event.volume) match = digit;
    }
    if (match) return match;
  }
  return std::nullopt;
}

}  // namespace

StreamChecker::StreamChecker(const CallProfile& profile, StreamId stream)
    : stream_(stream),
      source_stream_(get_source_stream(profile, stream)),
      interval_us_(profile.interval_us),
      format_(get_audio_format(profile, get_direction(stream))),
      is_full_rate_(profile.is_full_rate()),
      is_regular_(profile.is_regular()),
      is_transcoded_(profile.peer_codec_index.has_value()) {}

void StreamChecker::check_ssrc(Ssrc ssrc, TimePoint now, EvidenceRecorder& recorder) {
  if (has_ssrc_ && ssrc != ssrc_) [[unlikely]] {
    recorder.record_anomaly({Anomaly::ssrc_change, stream_, now, to_underlying(ssrc_), to_underlying(ssrc)});
  }
  ssrc_ = ssrc;
  has_ssrc_ = true;
}

inline void StreamChecker::check_header(const packet::RtpHeader& header, TimePoint now, EvidenceRecorder& recorder) {
  check_ssrc(header.ssrc, now, recorder);
  const auto step = static_cast<std::int16_t>(header.sequence_number - sequence_number_);
  if (step != 1 && has_sequence_number_ && is_at_border()) [[unlikely]] {
    sequence_step_ = std::max<int>(sequence_step_, step);
    if (step < 1 || step > kMaxSequenceStep)
      recorder.record_anomaly({Anomaly::sequence_step, stream_, now, 1, step, header.ssrc, header.sequence_number});
    if (step < 1 && step > -kMaxMisorder) return;
  }
  sequence_number_ = header.sequence_number;
  has_sequence_number_ = true;
}

inline void StreamChecker::check_timestamp(const packet::RtpHeader& header, const Reception& reception,
                                           const CallProfile& profile, EvidenceRecorder& recorder) const {
  const auto step = static_cast<std::int32_t>(header.timestamp - timestamp_);
  const auto is_near = [&](Duration elapsed) {
    if (!is_regular_) return get_clock_rates(profile).allows_step(step, elapsed);
    return std::chrono::abs(step * 1ms - elapsed * format_.ticks_per_ms) <= kMaxTimestampError * format_.ticks_per_ms;
  };
  // The two elapsed times differ only if a packet was delayed, which is judged as a gap.
  const Duration elapsed = reception.arrival_time - last_.arrival_time;
  if (step > 0 && (!is_full_rate_ || is_near(elapsed) || is_near(reception.send_time - last_.send_time))) return;
  recorder.record_anomaly({Anomaly::timestamp_step, stream_, reception.arrival_time,
                           elapsed * format_.ticks_per_ms / 1ms, step, header.ssrc, header.sequence_number});
}

[[gnu::always_inline]] inline void StreamChecker::check_audio(const packet::RtpPacket& rtp,
                                                              const ReceivedPacket& packet, const CallProfile& profile,
                                                              EvidenceRecorder& recorder) {
  const TimePoint now = packet.arrival_time;
  const PayloadTag tag = read_packet_tag(packet.bytes, rtp, now);
  if (tag.stream != source_stream_) [[unlikely]] {
    return recorder.record_anomaly(
        {Anomaly::wrong_stream, stream_, now, to_underlying(source_stream_), to_underlying(tag.stream)});
  }
  if (!is_regular_) format_ = get_audio_format(profile, get_direction(stream_), tag.packet_index);
  // The encoders of the dynamic payload types choose their own bit rates.
  const bool has_expected_size =
      rtp.payload.size() == format_.payload_size ||
      (is_transcoded_ && format_.payload_type >= sdp::kFirstDynamicPayloadType && !rtp.payload.empty());
  if (!has_expected_size || rtp.header.payload_type != format_.payload_type ||
      (!is_transcoded_ && !has_intact_fill(rtp.payload))) [[unlikely]] {
    return recorder.record_anomaly({Anomaly::corrupted_packet, stream_, now});
  }
  ++recorder.get_sample(now).latency_counts[get_latency_bucket(now - tag.send_time)];
  check_header(rtp.header, now, recorder);
  // A Reception that is copied would be written by field and read as a vector, which stalls store forwarding.
  const auto make_reception = [&] { return Reception{now, tag.send_time, tag.packet_index, tag.sender, packet.epoch}; };
  if (is_at_border() && last_.has_arrived()) check_timestamp(rtp.header, make_reception(), profile, recorder);
  const Duration max_interval = std::chrono::microseconds(interval_us_) + GapRecord::kMinDelay;
  const bool is_continuous = last_.has_arrived() && sequence_step_ == 0 &&
                             tag.packet_index == static_cast<std::uint16_t>(last_.packet_index + 1) &&
                             tag.sender == last_.sender && packet.epoch == last_.epoch &&
                             now - last_.arrival_time < max_interval &&
                             (rtp.header.timestamp - timestamp_) * 1ms < max_interval * format_.ticks_per_ms;
  if (is_continuous || check_discontinuity(make_reception(), rtp.header.timestamp, profile, recorder)) [[likely]] {
    last_.arrival_time = now;
    last_.send_time = tag.send_time;
    last_.packet_index = tag.packet_index;
    last_.sender = tag.sender;
    last_.epoch = packet.epoch;
    timestamp_ = rtp.header.timestamp;
    sequence_step_ = 0;
  }
}

void StreamChecker::check_packet(const ReceivedPacket& packet, const CallProfile& profile, EvidenceRecorder& recorder) {
  ++recorder.get_sample(packet.arrival_time).received_packet_count;
  if (packet.is_rtcp) return check_rtcp(packet, recorder);
  const auto rtp = packet::parse_rtp(packet.bytes);
  if (rtp && has_payload_tag(packet.bytes, *rtp)) [[likely]] {
    check_audio(*rtp, packet, profile, recorder);
  } else if (rtp && rtp->header.payload_type == get_event_payload_type(profile, get_direction(stream_)) &&
             rtp->payload.size() == packet::kTelephoneEventSize) {
    check_digit(*rtp, packet.arrival_time, profile, recorder);
  } else {
    recorder.record_anomaly({Anomaly::corrupted_packet, stream_, packet.arrival_time});
  }
}

Duration StreamChecker::measure_timestamp_excess(const Reception& reception, std::uint32_t timestamp,
                                                 const CallProfile& profile) const {
  if (!is_at_border() || !is_full_rate_) return {};
  // Every stream gets here after a takeover, and a regular one then reads no further cache line.
  const double max_rate = is_regular_ ? format_.ticks_per_ms : get_clock_rates(profile).maximum;
  const Duration hold_time = is_regular_ ? Duration{} : profile.get_max_hold_time();
  const Duration step = from_milliseconds(static_cast<std::int32_t>(timestamp - timestamp_) / max_rate);
  return std::clamp<Duration>(step - (reception.send_time - last_.send_time) - hold_time, 0s, 30min);
}

bool StreamChecker::check_discontinuity(const Reception& reception, std::uint32_t timestamp, const CallProfile& profile,
                                        EvidenceRecorder& recorder) {
  if (!last_.has_arrived()) {
    first_ = reception;
    return true;
  }
  const auto index_step = static_cast<std::int16_t>(reception.packet_index - last_.packet_index);
  const bool has_same_sender = reception.sender == last_.sender;
  if (reception.precedes(last_)) {
    recorder.record_anomaly(
        {Anomaly::late_packet, stream_, reception.arrival_time, last_.packet_index + 1, reception.packet_index});
    return false;
  }
  const Duration interval = std::chrono::microseconds(interval_us_);
  const Duration arrival_step = reception.arrival_time - last_.arrival_time;
  const Duration timestamp_excess = measure_timestamp_excess(reception, timestamp, profile);
  const bool is_delayed =
      std::max(arrival_step - (reception.send_time - last_.send_time), timestamp_excess) >= GapRecord::kMinDelay;
  if (has_same_sender && index_step == 1 && reception.epoch == last_.epoch && sequence_step_ == 0 && !is_delayed) {
    // Unscheduled silence is recorded, because a fault on the sender does not excuse it.
    const Duration silence = StreamSchedule(profile, stream_).measure_silence({last_.send_time, reception.send_time});
    if (arrival_step < interval + profile.get_ptime() + profile.get_max_hold_time() + silence + GapRecord::kMinDelay)
      return true;
  }
  has_unrecorded_loss_ |=
      recorder.record_gap({stream_, last_, reception, std::chrono::floor<std::chrono::microseconds>(timestamp_excess),
                           std::max<std::uint16_t>(sequence_step_, 1)},
                          interval);
  return true;
}

void StreamChecker::check_digit(const packet::RtpPacket& rtp, TimePoint now, const CallProfile& profile,
                                EvidenceRecorder& recorder) {
  const packet::TelephoneEvent event = *packet::parse_telephone_event(rtp.payload);
  const StreamSchedule schedule(profile, stream_);
  const std::optional<Digit> digit = find_sent_digit(schedule, event, now);
  if (!digit) return recorder.record_anomaly({Anomaly::unsent_digit, stream_, now, 0, event.code});
  check_header(rtp.header, now, recorder);
  const packet::RtpHeader& header = rtp.header;
  // A receiver tells digits apart by their timestamps alone.
  const auto digit_step = static_cast<std::int32_t>(header.timestamp - digit_timestamp_);
  if (digit->start_time > digit_start_time_) {
    const auto step = static_cast<std::int32_t>(header.timestamp - timestamp_);
    if (step < 0 && is_at_border() && last_.has_arrived()) {
      recorder.record_anomaly({Anomaly::timestamp_step, stream_, now, 0, step, header.ssrc, header.sequence_number});
    } else if (digit_step == 0 && digit_count_ > 0) {
      recorder.record_anomaly({Anomaly::changed_digit, stream_, now, digit_timestamp_ + 1, header.timestamp});
    }
    digit_start_time_ = digit->start_time;
    is_digit_complete_ = false;
    ++digit_count_;
  } else if (digit->start_time < digit_start_time_ && digit_step < 0) {
    return;
  } else if (digit_step != 0) {
    recorder.record_anomaly({Anomaly::repeated_digit, stream_, now, digit_timestamp_, header.timestamp});
  }
  digit_timestamp_ = header.timestamp;

  const std::uint16_t full_duration = get_event_duration(profile, schedule.get_tone_packet_count());
  if (event.duration > full_duration) {
    recorder.record_anomaly({Anomaly::changed_digit, stream_, now, full_duration, event.duration});
  } else if (event.duration == full_duration && event.is_end && !std::exchange(is_digit_complete_, true)) {
    recorder.record_digit({.stream = stream_, .start_time = digit->start_time, .end_time = now});
  }
}

void StreamChecker::check_rtcp(const ReceivedPacket& packet, EvidenceRecorder& recorder) {
  const TimePoint now = packet.arrival_time;
  const auto compound = packet::parse_rtcp(packet.bytes);
  if (!compound) return recorder.record_anomaly({Anomaly::corrupted_packet, stream_, now});
  for (const packet::RtcpPacket& rtcp : *compound) {
    if (rtcp.type == packet::RtcpType::goodbye && is_at_border()) {
      recorder.record_anomaly({Anomaly::signaling_message, stream_, now, 0, to_underlying(rtcp.type)});
    } else if (rtcp.body.size() >= sizeof(Ssrc)) {
      check_ssrc(packet::load_big_endian<Ssrc>(rtcp.body.data()), now, recorder);
    }
  }
}

}  // namespace pomona::lab
