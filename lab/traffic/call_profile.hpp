// What both ends of a load call must know in order to generate and check its streams.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "common/time.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/payload_tag.hpp"

namespace pomona::lab {

struct CallProfile {
  CallNumber call{};
  // Selects the talkspurts and digits.
  std::uint32_t seed = 0;
  // Index into sdp::kCodecs.
  std::uint32_t codec_index = 0;
  std::uint32_t ptime_ms = 20;
  // Time between audio packets: ptime / packet_rate_scale, or the ptime for a full-rate call.
  std::uint32_t interval_us = 20'000;
  std::uint32_t leg_count = 1;
  std::uint32_t cost = 1;
  // How long each sender continues after the call has ended.
  std::uint32_t late_media_us = 0;
  float silence_fraction = 0;
  float dtmf_per_minute = 0;
  float source_changes_per_minute = 0;
  // If not 0, a lab time: a source's counters wrap 1 to 35 s after it, or after the source starts if that is later.
  std::int64_t wrap_origin_ms = 0;
  Irregularities irregularities;
  // The engine forwards the SBCs' streams instead of checking them and generating its own, and is not told the profile.
  bool is_forwarded = false;
  // These three need `is_forwarded`. A direct call asks for no engine. The index is that of the second leg's codec, if
  // that differs.
  bool is_direct = false;
  bool is_recorded = false;
  std::optional<std::uint8_t> peer_codec_index;
  // The engine is not told this.
  bool is_emergency = false;

  Duration get_ptime() const { return std::chrono::milliseconds(ptime_ms); }
  Duration get_interval() const { return std::chrono::microseconds(interval_us); }
  bool is_full_rate() const { return get_interval() == get_ptime(); }
  bool is_regular() const { return irregularities == Irregularities{}; }
  // Returns how long a sender may withhold a packet for a burst or a reordering.
  Duration get_max_hold_time() const;
  bool operator==(const CallProfile&) const = default;
};

// Returns `profile` with the codec of the leg as `codec_index`.
inline CallProfile get_leg_profile(CallProfile profile, std::uint32_t leg_index) {
  if (leg_index == 1 && profile.peer_codec_index)
    profile.peer_codec_index = std::exchange(profile.codec_index, *profile.peer_codec_index);
  return profile;
}

// Returns the other part of a forwarded stream: what an SBC receives of `stream`, or what an SBC sends as `stream`.
constexpr StreamId get_forwarded_stream(const CallProfile& profile, StreamId stream) {
  return StreamId{to_underlying(get_reverse_stream(stream)) ^ (profile.leg_count - 1) << 1};
}

// Returns the stream whose sender generates the packets of `stream`.
constexpr StreamId get_source_stream(const CallProfile& profile, StreamId stream) {
  return profile.is_forwarded && get_direction(stream) == Direction::to_border ? get_forwarded_stream(profile, stream)
                                                                               : stream;
}

struct AudioFormat {
  std::uint16_t payload_size = 0;
  std::uint8_t payload_type = 0;
  // The RTP clock rate in kHz.
  std::uint8_t ticks_per_ms = 0;
};

// Returns the format of a sender's audio packet number `packet_index`.
AudioFormat get_audio_format(const CallProfile& profile, Direction direction, std::uint16_t packet_index = 0);
std::uint8_t get_event_payload_type(const CallProfile& profile, Direction direction);
// Returns `ptime_count` ptimes in the units of telephone events, which have the clock rate of the first codec.
std::uint16_t get_event_duration(const CallProfile& profile, std::uint32_t ptime_count);

// Returns the call's `service.engine_parameters`.
std::string format_call_profile(const CallProfile& profile);

// Returns nullopt unless `engine_parameters` describes a valid load call.
std::optional<CallProfile> parse_call_profile(std::string_view engine_parameters);

}  // namespace pomona::lab
