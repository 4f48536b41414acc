#include "audio/prompt_player.hpp"

#include <cmath>
#include <numbers>

#include "sdp/codecs.hpp"

namespace pomona::audio {
namespace {

// A smaller offset is the time that a new call took to set up, and the prompt plays from its first sample.
constexpr Duration kMinResumeOffset = 50ms;
// A prompt that falls further behind, as after a pause, skips ahead instead of sending a burst.
constexpr std::int64_t kMaxLagSampleCount = count_samples(200ms);

Samples generate_tone() {
  constexpr double kFrequency = 440;
  constexpr double kAmplitude = 8000;
  Samples samples(kSampleRate);
  for (int index = 0; index < kSampleRate; ++index) {
    samples[index] = kAmplitude * std::sin(2 * std::numbers::pi * kFrequency * index / kSampleRate);
  }
  return samples;
}

}  // namespace

std::size_t count_packet_samples(const proto::Leg& leg) {
  const std::uint32_t ptime_ms = leg.ptime_ms() != 0 ? leg.ptime_ms() : sdp::kDefaultPtimeMs;
  return count_samples(1ms * std::clamp(ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs));
}

PromptPlayer::PromptPlayer(PromptLibrary& library, const proto::Service& service, TimePoint start_time, TimePoint now)
    : library_(&library),
      name_(service.prompt()),
      prompt_(name_.empty() ? nullptr : library.get_prompt(name_, now)),
      is_looping_(service.loop() || service.prompt().empty()),
      start_time_(start_time),
      position_(now - start_time < kMinResumeOffset ? 0 : count_samples(now - start_time)) {}

std::optional<PromptPlayer::Frame> PromptPlayer::take_due_frame(std::size_t sample_count, TimePoint now) {
  if (prompt_ && (!prompt_->is_ready || !prompt_->file)) return std::nullopt;
  static const Samples kTone = generate_tone();
  const std::span<const std::int16_t> decoded = prompt_ ? (*prompt_->file)->get_decoded_samples() : kTone;
  const auto length = static_cast<std::int64_t>(prompt_ ? (*prompt_->file)->get_sample_count() : kTone.size());
  const std::int64_t end_position = is_looping_ ? std::numeric_limits<std::int64_t>::max() : length;
  // However long the file took to load, a new call hears all of it.
  if (position_ == 0) start_time_ = now;
  const std::int64_t due_position = count_samples(now - start_time_);
  if (due_position - position_ > kMaxLagSampleCount) position_ = due_position;
  if (position_ > due_position || position_ >= end_position) return std::nullopt;
  if (std::ssize(decoded) < length && position_ % length + sample_count > decoded.size()) return std::nullopt;

  Frame frame{static_cast<std::uint32_t>(position_), Samples(sample_count)};
  for (std::int16_t& sample : frame.samples) {
    if (position_ < end_position) sample = decoded[position_++ % length];
  }
  return frame;
}

TimePoint PromptPlayer::get_due_time() const {
  if (prompt_ && prompt_->is_ready &&
      (!prompt_->file || (!is_looping_ && std::cmp_greater_equal(position_, (*prompt_->file)->get_sample_count())))) {
    return TimePoint::max();
  }
  return start_time_ + SampleDuration(position_);
}

std::optional<Result<>> PromptPlayer::poll_status(TimePoint now) {
  if (prompt_ && !prompt_->is_ready) return std::nullopt;
  if (!prompt_ || prompt_->file) return Result<>{};
  return tl::make_unexpected(std::exchange(prompt_, library_->get_prompt(name_, now))->file.error());
}

}  // namespace pomona::audio
