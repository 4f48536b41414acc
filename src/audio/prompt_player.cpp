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

const Samples& get_tone() {
  static const Samples kTone = generate_tone();
  return kTone;
}

bool is_endless(const proto::Service& service) { return service.loop() || service.prompt().empty(); }

}  // namespace

std::size_t count_packet_samples(const proto::Leg& leg) {
  const std::uint32_t ptime_ms = leg.ptime_ms() != 0 ? leg.ptime_ms() : sdp::kDefaultPtimeMs;
  return count_samples(1ms * std::clamp(ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs));
}

PromptPlayer::PromptPlayer(PromptLibrary& library, std::string_view field_name, const std::string& name, TimePoint now)
    : library_(&library),
      field_name_(field_name),
      name_(name),
      prompt_(name.empty() ? nullptr : library.get_prompt(name, now)) {}

PromptPlayer::PromptPlayer(PromptLibrary& library, const proto::Service& service, TimePoint start_time, TimePoint now)
    : PromptPlayer(library, "service.prompt", service.prompt(), now) {
  start_playing(is_endless(service) ? Range{0, kMaxSampleCount} : Range{}, std::min(start_time, now), now);
}

void PromptPlayer::start_playing(Range range, TimePoint start_time, TimePoint now) {
  range_ = range;
  start_time_ = start_time;
  position_ = now - start_time < kMinResumeOffset ? 0 : count_samples(now - start_time);
}

std::optional<PromptPlayer::Frame> PromptPlayer::take_due_frame(std::size_t sample_count, TimePoint now) {
  const std::int64_t length = get_file_sample_count();
  const std::int64_t end_position = get_end_position();
  if (length == 0 || now < start_time_ || position_ >= end_position) return std::nullopt;
  const std::span<const std::int16_t> decoded = prompt_ ? (*prompt_->file)->get_decoded_samples() : get_tone();
  // However long the file took to load, a new call hears all of it.
  if (position_ == 0) start_time_ = now;
  const std::int64_t due_position = count_samples(now - start_time_);
  if (due_position - position_ > kMaxLagSampleCount) position_ = due_position;
  if (position_ > due_position || position_ >= end_position) return std::nullopt;
  if (std::ssize(decoded) < length && (range_.first_sample + position_) % length + sample_count > decoded.size())
    return std::nullopt;

  Frame frame{static_cast<std::uint32_t>(position_), Samples(sample_count)};
  for (std::int16_t& sample : frame.samples) {
    if (position_ < end_position) sample = decoded[(range_.first_sample + position_++) % length];
  }
  return frame;
}

bool PromptPlayer::has_prompt(const proto::Service& service) const {
  return service.prompt() == name_ && is_endless(service) == range_.sample_count.has_value();
}

std::int64_t PromptPlayer::get_file_sample_count() const {
  if (!prompt_) return std::ssize(get_tone());
  return prompt_->is_ready && prompt_->file ? static_cast<std::int64_t>((*prompt_->file)->get_sample_count()) : 0;
}

std::int64_t PromptPlayer::get_end_position() const {
  const std::int64_t length = get_file_sample_count();
  return range_.sample_count.value_or(length != 0 ? length : kMaxSampleCount);
}

TimePoint PromptPlayer::get_due_time() const {
  return has_failed() || position_ >= get_end_position() ? TimePoint::max() : start_time_ + SampleDuration(position_);
}

std::optional<Result<>> PromptPlayer::poll_status(TimePoint now) {
  if (prompt_ && !prompt_->is_ready) return std::nullopt;
  if (!has_failed()) return Result<>{};
  return make_error("{}: cannot load {:?}: {}", field_name_, name_,
                    std::exchange(prompt_, library_->get_prompt(name_, now))->file.error());
}

}  // namespace pomona::audio
