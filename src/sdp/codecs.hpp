// The audio codecs that Pomona knows by name. SDP may also negotiate others, which pass through unchanged.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/text.hpp"

namespace pomona::sdp {

struct CodecInfo {
  // As in a=rtpmap.
  std::string_view name;
  // Static (RFC 3551) if below kFirstDynamicPayloadType, otherwise the default.
  std::uint8_t payload_type = 0;
  // The RTP clock. G.722 samples at 16 kHz but has an 8 kHz RTP clock.
  std::uint32_t clock_rate = 0;
  // 0 if a=rtpmap does not state it.
  std::uint8_t channel_count = 0;
  // Bytes per 20 ms: AMR-WB at 23.85 kbit/s, octet-aligned; Opus at 32 kbit/s.
  std::uint16_t frame_size = 0;
};

inline constexpr std::uint8_t kFirstDynamicPayloadType = 96;
inline constexpr std::uint8_t kMaxPayloadType = 127;
inline constexpr std::uint8_t kDefaultDtmfPayloadType = 101;
inline constexpr std::uint32_t kMinClockRate = 1000;
inline constexpr std::uint32_t kMaxClockRate = 192000;
inline constexpr std::uint32_t kDefaultPtimeMs = 20;
inline constexpr std::uint32_t kMinPtimeMs = 5;
inline constexpr std::uint32_t kMaxPtimeMs = 120;

// Indexed by proto::Direction.
inline constexpr std::array<std::string_view, 4> kDirectionNames = {"sendrecv", "sendonly", "recvonly", "inactive"};

inline constexpr std::array<CodecInfo, 6> kCodecs = {{
    {"PCMU", 0, 8000, 0, 160},
    {"PCMA", 8, 8000, 0, 160},
    {"G722", 9, 8000, 0, 160},
    {"G729", 18, 8000, 0, 20},
    {"AMR-WB", 96, 16000, 0, 62},
    {"opus", 111, 48000, 2, 80},
}};

inline constexpr auto kCodecNames = [] {
  std::array<std::string_view, kCodecs.size()> names;
  std::ranges::transform(kCodecs, names.begin(), &CodecInfo::name);
  return names;
}();

// Ignores case. Returns nullptr for an unknown `name`.
inline const CodecInfo* find_codec(std::string_view name) {
  for (const CodecInfo& codec : kCodecs) {
    if (equals_ignoring_case(codec.name, name)) return &codec;
  }
  return nullptr;
}

}  // namespace pomona::sdp
