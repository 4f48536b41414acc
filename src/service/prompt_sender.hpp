#pragma once

#include "audio/prompt_player.hpp"
#include "service/audio_source.hpp"

namespace pomona::service {

// Plays a file to one leg.
struct PromptSender {
  // Skips the frames instead of sending them if `output` is null. Returns when it is due again, or TimePoint::max().
  TimePoint send_due_packets(TimePoint now, const LegOutput* output) {
    const std::size_t sample_count = source.get_packet_sample_count();
    if (sample_count == 0) return TimePoint::max();
    while (const auto frame = player.take_due_frame(sample_count, now)) {
      if (output != nullptr) source.send_frame(frame->samples, frame->timestamp, now, *output);
    }
    return player.get_due_time();
  }

  // Returns the time of the file's first sample, once a packet has been sent.
  std::optional<TimePoint> get_start_time() const {
    return source.has_sent_packet() ? std::optional(player.get_start_time()) : std::nullopt;
  }

  audio::PromptPlayer player;
  AudioSource source;
};

}  // namespace pomona::service
