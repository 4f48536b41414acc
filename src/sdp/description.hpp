// Reads a session description (RFC 8866), tolerating the deviations of real devices.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/result.hpp"
#include "proto/signaling.pb.h"
#include "sdp/proto_conversion.hpp"

namespace pomona::sdp {

inline constexpr std::size_t kMaxDescriptionSize = 16384;
inline constexpr int kMaxCodecCount = 64;

struct Line {
  char type = 0;
  // The name of an a= line, whose `value` is then the text after the colon.
  std::string_view attribute;
  std::string_view value;
  // 0 at the session level, N from the Nth m= line on.
  std::uint32_t section_index = 0;
};

// Refers to the parsed text.
struct Description {
  std::string_view text;
  std::vector<Line> lines;
  // The section that Pomona carries: the first audio stream on plain RTP over IPv4. 0 if every stream is disabled.
  std::uint32_t audio_section_index = 0;
  // Has at least one voice codec, unless it is disabled.
  proto::Media audio;
  // `text` continues with another description, which `lines` omits.
  bool has_further_description = false;
};

// Fails if `text` is malformed, or if it has enabled streams and Pomona can carry none of them. In an answer,
// a dynamic payload type without a=rtpmap keeps its definition in `offered`.
Result<Description> parse_description(std::string_view text, const Codecs& offered = {});

// Names what `description` asks for and its rewritten form declines, each once.
std::vector<std::string> list_declined_parts(const Description& description);

// Returns the direction that `attribute` names, if any.
std::optional<proto::Direction> parse_direction(std::string_view attribute);

// The fields of an o= line.
struct Origin {
  // The user name and session identifier.
  std::string_view session;
  std::string_view version;
  // Starts with the network type.
  std::string_view address;
};

Origin parse_origin(std::string_view value);

inline bool is_disabled(const proto::Media& media) { return media.endpoint().port() == 0; }

}  // namespace pomona::sdp
