#include "audio/prompt_player.hpp"

#include "sdp/codecs.hpp"

namespace pomona::audio {
namespace {

// A smaller offset is the time that a new call took to set up, and the prompt plays from its first sample.
constexpr Duration kMinResumeOffset = 50ms;
// A prompt that falls further behind, as after a pause, skips ahead instead of sending a burst.
constexpr std::int64_t kMaxLagSampleCount = count_samples(200ms);

}  // namespace

std::size_t count_packet_samples(const proto::Leg& leg) {
  const std::uint32_t ptime_ms = leg.ptime_ms() != 0 ? leg.ptime_ms() : sdp::kDefaultPtimeMs;
  return count_samples(1ms * std::clamp(ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs));
}

PromptPlayer::PromptPlayer(PromptLibrary& library, const proto::Service& service, TimePoint start_time, TimePoint now)
    : library_(&library),
      name_(service.prompt()),
      prompt_(library.get_prompt(name_, now)),
      is_looping_(service.loop() || service.prompt().empty()),
      start_time_(start_time),
      position_(now - start_time < kMinResumeOffset ? 0 : count_samples(now - start_time)) {}

std::optional<PromptPlayer::Frame> PromptPlayer::take_due_frame(std::size_t sample_count, TimePoint now) {
  if (!prompt_->is_loaded || prompt_->error || prompt_->samples->empty()) return std::nullopt;
  const Samples& prompt = *prompt_->samples;
  const std::int64_t end_position = is_looping_ ? std::numeric_limits<std::int64_t>::max() : std::ssize(prompt);
  // However long the file took to load, a new call hears all of it.
  if (position_ == 0) start_time_ = now;
  const std::int64_t due_position = count_samples(now - start_time_);
  if (due_position - position_ > kMaxLagSampleCount) position_ = due_position;
  if (position_ > due_position || position_ >= end_position) return std::nullopt;

  Frame frame{static_cast<std::uint32_t>(position_), Samples(sample_count)};
  for (std::int16_t& sample : frame.samples) {
    if (position_ < end_position) sample = prompt[position_++ % prompt.size()];
  }
  return frame;
}

std::optional<std::string> PromptPlayer::take_due_error(TimePoint now) {
  if (!prompt_->is_loaded || !prompt_->error || now < next_error_time_) return std::nullopt;
  next_error_time_ = now + 1s;
  return std::exchange(prompt_, library_->get_prompt(name_, now))->error;
}

}  // namespace pomona::audio
