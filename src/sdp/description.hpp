// Reads a session description (RFC 8866), tolerating the deviations of real devices.
#pragma once

#include <optional>
#include <span>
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

// The fields of an m= line.
struct MediaLine {
  explicit MediaLine(std::string_view value);

  std::string_view text;
  std::string_view type;
  std::optional<std::uint16_t> port;
  bool has_port_count = false;
  // In upper case.
  std::string protocol;
  std::string_view formats;
};

using Streams = google::protobuf::RepeatedPtrField<proto::Media>;

inline bool is_disabled(const proto::Media& media) { return media.endpoint().port() == 0; }
inline bool is_srtp(std::string_view protocol) { return protocol.find("SAVP") != std::string_view::npos; }

// Refers to the parsed text. A line index counts the m= lines, from 0.
struct Description {
  std::uint32_t get_line_count() const { return lines.empty() ? 0 : lines.back().section_index; }
  std::span<const Line> get_session_lines() const {
    return std::ranges::equal_range(lines, 0U, {}, &Line::section_index);
  }
  // Empty if there is no such m= line.
  std::span<const Line> get_section_lines(std::uint32_t line_index) const {
    return std::ranges::equal_range(lines, line_index + 1, {}, &Line::section_index);
  }
  MediaLine get_media_line(std::uint32_t line_index) const { return MediaLine(get_section_lines(line_index)[0].value); }
  bool is_audio_line(std::uint32_t line_index) const { return !is_disabled(audio) && audio.line_index() == line_index; }
  const proto::Media* find_opaque_stream(std::uint32_t line_index) const;

  std::string_view text;
  std::vector<Line> lines;
  // `text` continues with another description, which `lines` omits.
  bool has_further_description = false;

  // The streams that Pomona carries. The parser selects the first audio on plain RTP, and its caller may change that.
  // `audio` has at least one voice codec, unless it is disabled.
  proto::Media audio;
  bool keeps_audio_keys = false;
  Streams opaque_streams;
};

// Fails if `text` is malformed, or if it has enabled streams and Pomona can carry none of them. In an answer,
// a dynamic payload type without a=rtpmap keeps its definition in `offered`.
Result<Description> parse_description(std::string_view text, const Codecs& offered = {});

// These two fail if that m= line is missing, is disabled, or cannot be carried in that way.
Result<proto::Media> read_audio(const Description& description, std::uint32_t line_index, const Codecs& offered = {});
Result<proto::Media> read_opaque_stream(const Description& description, std::uint32_t line_index);

// Returns whether the stream has a=crypto.
bool has_keys(const Description& description, std::uint32_t line_index);

// For error messages.
std::string get_stream_name(const proto::OpaqueStream& stream);

// Converts the address 0.0.0.0, which asks the peer not to send (RFC 3264, section 8.4), to a direction.
proto::Direction get_effective_direction(const proto::Media& media);

// Returns the leg toward the sender of `media`, without formats.
proto::Leg make_leg(const proto::Media& media, bool rtcp_mux);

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

}  // namespace pomona::sdp
