#include "lab/traffic/stream_schedule.hpp"

#include <boost/container_hash/hash.hpp>

namespace pomona::lab {
namespace {

constexpr Duration kMeanTalkspurt = 1s;
constexpr Duration kMaxTalkspurtDeviation = 800ms;
constexpr float kMaxSilenceFraction = 0.9999F;
// Each period has at most one digit, at its start.
constexpr Duration kDigitPeriod = 500ms;
constexpr std::uint32_t kToneDurationMs = 100;

enum HashPurpose : std::uint8_t { packet_phase, talk_phase, talk_length, talk_offset, digit_phase, digit_value };

double to_fraction(std::uint64_t hash) { return static_cast<double>(hash >> 11) * 0x1p-53; }

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

StreamSchedule::StreamSchedule(const CallProfile& profile, StreamId stream)
    : seed_(std::uint64_t{profile.seed} << 32 | to_underlying(get_source_stream(profile, stream))),
      interval_(profile.get_interval()),
      digit_probability_(profile.dtmf_per_minute / static_cast<double>(1min / kDigitPeriod)),
      digit_packet_count_(std::max(kToneDurationMs / profile.ptime_ms, 1U) - 1 + kDigitEndPacketCount),
      digit_duration_(digit_packet_count_ * profile.get_ptime()) {
  boost::hash_combine(seed_, 0);
  if (profile.silence_fraction > 0) {
    talk_period_ = scale_duration(kMeanTalkspurt, 1 / (1.0 - std::min(profile.silence_fraction, kMaxSilenceFraction)));
  }
}

std::uint64_t StreamSchedule::hash_index(std::uint64_t purpose, std::int64_t index) const {
  std::size_t hash = seed_;
  boost::hash_combine(hash, static_cast<std::uint64_t>(index) << 3 | purpose);
  return hash;
}

TimeRange StreamSchedule::find_talkspurt(TimePoint time) const {
  if (talk_period_ == Duration{}) return {time, TimePoint::max()};
  const TimePoint origin{-scale_duration(talk_period_, to_fraction(hash_index(talk_phase, 0)))};
  const Duration deviation = std::min(talk_period_ - kMeanTalkspurt, kMaxTalkspurtDeviation);
  for (std::int64_t period = (time - origin) / talk_period_;; ++period) {
    const Duration length =
        kMeanTalkspurt + scale_duration(deviation, 2 * to_fraction(hash_index(talk_length, period)) - 1);
    const TimePoint start = origin + period * talk_period_ +
                            scale_duration(talk_period_ - length, to_fraction(hash_index(talk_offset, period)));
    if (start + length > time) return {start, start + length};
  }
}

TimePoint StreamSchedule::find_audio_time(TimePoint time) const {
  const Duration phase = scale_duration(interval_, to_fraction(hash_index(packet_phase, 0)));
  while (true) {
    time += (interval_ - (time.time_since_epoch() + phase) % interval_) % interval_;
    TimePoint resume_time = find_talkspurt(time).start;
    if (const auto digit = find_digit({time - digit_duration_, time})) {
      resume_time = std::max(resume_time, digit->start_time + digit_duration_);
    }
    if (resume_time <= time) return time;
    time = resume_time;
  }
}

Duration StreamSchedule::measure_silence(TimeRange range) const {
  Duration silence = range.get_overlap(range);
  for (TimePoint time = range.start; time < range.end;) {
    const TimeRange talkspurt = find_talkspurt(time);
    const TimeRange talk{std::max(talkspurt.start, time), std::min(talkspurt.end, range.end)};
    silence -= talk.get_overlap(range);
    for (const Digit& digit : list_digits({talk.start - digit_duration_, talk.end})) {
      silence += talk.get_overlap({digit.start_time, digit.start_time + digit_duration_});
    }
    time = talkspurt.end;
  }
  return silence;
}

std::optional<Digit> StreamSchedule::find_digit(TimeRange range) const {
  if (digit_probability_ == 0) return std::nullopt;
  // The origin precedes every lab time by enough that the division below rounds up.
  const TimePoint origin{-1h - scale_duration(kDigitPeriod, to_fraction(hash_index(digit_phase, 0)))};
  for (std::int64_t period = (range.start - origin + kDigitPeriod - 1ns) / kDigitPeriod;
       origin + period * kDigitPeriod <= range.end; ++period) {
    if (to_fraction(hash_index(digit_value, period)) < digit_probability_) {
      // Code and volume identify a digit however late it arrives: with an odd stride they repeat after 512 periods.
      const std::uint64_t value = hash_index(digit_phase, 1) + period * (hash_index(digit_phase, 2) | 1);
      return Digit{origin + period * kDigitPeriod, static_cast<std::uint8_t>(value >> 5 & 15),
                   static_cast<std::uint8_t>(value & 31)};
    }
  }
  return std::nullopt;
}

std::vector<Digit> StreamSchedule::list_digits(TimeRange range) const {
  std::vector<Digit> digits;
  while (const std::optional<Digit> digit = find_digit(range))
    range.start = digits.emplace_back(*digit).start_time + 1ns;
  return digits;
}

}  // namespace pomona::lab
