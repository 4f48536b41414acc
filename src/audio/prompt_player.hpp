#pragma once

#include "audio/prompt_library.hpp"
#include "proto/call.pb.h"

namespace pomona::audio {

// Returns the number of samples in one packet of `leg`.
std::size_t count_packet_samples(const proto::Leg& leg);

// Divides a service's prompt into frames, paced as if it had been playing since `start_time`. A service that names
// no file plays an endless 440 Hz tone.
class PromptPlayer {
 public:
  struct Frame {
    // In samples since `start_time`.
    std::uint32_t timestamp = 0;
    Samples samples;
  };

  PromptPlayer(PromptLibrary& library, const proto::Service& service, TimePoint start_time, TimePoint now);

  // Returns the next frame if it is due. The last one is padded with silence.
  std::optional<Frame> take_due_frame(std::size_t sample_count, TimePoint now);
  // Returns whether the prompt can be played, or nothing while it is being opened. Retries a failure once per second.
  std::optional<Result<>> poll_status(TimePoint now);
  // Returns the time of the first sample. It is final once a frame has been taken.
  TimePoint get_start_time() const { return start_time_; }
  // Returns when the next frame is due. That is in the past while its samples are being loaded, and TimePoint::max()
  // once the prompt has ended or failed.
  TimePoint get_due_time() const;

 private:
  PromptLibrary* library_;
  std::string name_;
  // Null for the tone.
  std::shared_ptr<const Prompt> prompt_;
  bool is_looping_;
  TimePoint start_time_;
  // In samples since `start_time_`, over all repetitions.
  std::int64_t position_;
};

}  // namespace pomona::audio
