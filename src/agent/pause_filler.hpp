#pragma once

#include <map>
#include <optional>

#include "agent/backend.hpp"
#include "agent/route.h"
#include "audio/audio_codec.hpp"

namespace pomona::agent {

// Puts silence before an in-band tone that follows a pause without packets.
//
// rtpengine's encoder omits such a pause, and so would join two equal tones. The silence delays the audio after it, so
// speech gets none.
class PauseFiller {
 public:
  static constexpr Duration kMaxFilledPause = 100ms;

  // `route` is the sender's. It must have its payload types, and outlive the filler. Makes the kernel leave the first
  // packet after each pause to the agent.
  PauseFiller(const Party& sender, const Party& receiver, const EngineFormats& formats, PartyRoute& route);

  // Takes a packet before translate_input. Returns one that starts with the silence, if it needs any.
  std::optional<std::vector<std::uint8_t>> fill_pause(Bytes packet);

 private:
  const PartyRoute* route_;
  // By the party's payload type.
  std::map<std::uint8_t, std::unique_ptr<audio::AudioCodec>> codecs_;
  // The sequence number of the last packet after a pause.
  std::optional<std::uint16_t> last_jump_number_;
};

}  // namespace pomona::agent
