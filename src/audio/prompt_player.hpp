#pragma once

#include "audio/prompt_library.hpp"
#include "proto/call.pb.h"

namespace pomona::audio {

// Returns the number of samples in one packet of `leg`.
std::size_t count_packet_samples(const proto::Leg& leg);

// Divides a file into frames, paced as if it had been playing since its start time. An empty name stands for a 440 Hz
// tone.
class PromptPlayer {
 public:
  // Stands for no limit.
  static constexpr std::int64_t kMaxSampleCount = count_samples(std::chrono::years(10));

  struct Frame {
    // In samples since the start time.
    std::uint32_t timestamp = 0;
    Samples samples;
  };

  // A part of the endless repetition of the file.
  struct Range {
    std::int64_t first_sample = 0;
    // Unset: the length of the file.
    std::optional<std::int64_t> sample_count;
  };

  // Opens the file `name`. `field_name` starts the error messages, and must outlive this object.
  PromptPlayer(PromptLibrary& library, std::string_view field_name, const std::string& name, TimePoint now);
  // Also starts to play the prompt of `service`. The tone has no end.
  PromptPlayer(PromptLibrary& library, const proto::Service& service, TimePoint start_time, TimePoint now);

  // Must precede take_due_frame.
  void start_playing(Range range, TimePoint start_time, TimePoint now);
  // Returns the next frame if it is due. The last one is padded with silence.
  std::optional<Frame> take_due_frame(std::size_t sample_count, TimePoint now);
  // Returns whether the prompt can be played, or nothing while it is being opened. Retries a failure once per second.
  std::optional<Result<>> poll_status(TimePoint now);

  // Returns whether the second constructor would play the same for `service`.
  bool has_prompt(const proto::Service& service) const;
  bool has_failed() const { return prompt_ && prompt_->is_ready && !prompt_->file; }
  // Returns 0 unless the file is open.
  std::int64_t get_file_sample_count() const;
  // Returns the time of the first sample. It is final once a frame has been taken.
  TimePoint get_start_time() const { return start_time_; }
  TimePoint get_end_time() const { return start_time_ + SampleDuration(get_end_position()); }
  // Returns when the next frame is due. That is in the past while its samples are being loaded, and TimePoint::max()
  // once the prompt has ended or failed.
  TimePoint get_due_time() const;

 private:
  // Returns kMaxSampleCount while that depends on a file that is not open.
  std::int64_t get_end_position() const;

  PromptLibrary* library_;
  std::string_view field_name_;
  std::string name_;
  // Null for the tone.
  std::shared_ptr<const Prompt> prompt_;
  Range range_;
  TimePoint start_time_;
  // In samples since `start_time_`, over all repetitions.
  std::int64_t position_ = 0;
};

}  // namespace pomona::audio
