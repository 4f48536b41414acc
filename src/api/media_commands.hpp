// The changes of Call.controls that the HTTP and ng front ends share.
#pragma once

#include <optional>

#include "common/media_controls.hpp"
#include "common/result.hpp"

namespace pomona::api {

inline constexpr std::size_t kMaxFilePathLength = 512;
inline constexpr int kMaxQueuedDigitCount = 32;
// By RFC 4733 event code.
inline constexpr std::string_view kDigitKeys = "0123456789*#ABCD";
// Of a digit, and of the pause after it. These limits and defaults are rtpengine's.
inline constexpr std::uint32_t kMinDigitDurationMs = 100;
inline constexpr std::uint32_t kMaxDigitDurationMs = 5000;
inline constexpr std::uint32_t kMaxDigitVolume = 63;

proto::Digit make_default_digit();
// Accepts `key` in either case.
std::optional<std::uint32_t> find_digit_code(char key);

// The engine decides whether an absolute `path` is inside its prompt directory.
Result<> validate_file_path(std::string_view path);

// Call normalize_controls after the change.
proto::LegControls& get_mutable_leg_controls(proto::Call& call, int leg_index);

// A paused recording counts as one that is on.
inline bool is_recording_on(const proto::Call& call) {
  return call.service().record() || call.controls().pauses_recording();
}
// `is_paused` has no effect unless `is_on`.
void set_recording(proto::Call& call, bool is_on, bool is_paused);

Result<> validate_controls(const proto::Call& call);

}  // namespace pomona::api
