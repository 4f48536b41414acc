#include "sdp/rewriter.hpp"

#include <fmt/compile.h>

#include "sdp/proto_conversion.hpp"

namespace pomona::sdp {
namespace {

// Attributes that are generated anew, or that would be false for a stream that the relay terminates.
constexpr auto kRemovedAttributes = std::to_array<std::string_view>({"rtpmap",
                                                                     "fmtp",
                                                                     "rtcp",
                                                                     "rtcp-mux",
                                                                     "rtcp-mux-only",
                                                                     "ssrc",
                                                                     "ssrc-group",
                                                                     "group",
                                                                     "altc",
                                                                     "source-filter",
                                                                     "candidate",
                                                                     "remote-candidates",
                                                                     "end-of-candidates",
                                                                     "crypto",
                                                                     "fingerprint",
                                                                     "setup",
                                                                     "tls-id",
                                                                     "zrtp-hash",
                                                                     "key-mgmt",
                                                                     "tcap",
                                                                     "acap",
                                                                     "pcfg",
                                                                     "acfg"});

bool is_removed_attribute(std::string_view name) {
  return name.starts_with("ice-") || parse_direction(name) ||
         std::ranges::any_of(kRemovedAttributes, [name](auto removed) { return equals_ignoring_case(name, removed); });
}

class Writer {
 public:
  Writer(const proto::Media& audio, const OriginChanges& origin)
      : audio_(audio), address_(to_string(to_endpoint(audio.endpoint()).address)), origin_(origin) {}

  std::string get_text() const { return fmt::to_string(buffer_); }

  // Writes a line of the session level or of the carried stream.
  void rewrite_line(const Line& line) {
    switch (line.type) {
      case 'm':
        return write_media_line();
      case 'c':
        return write_line("c=IN IP4 ", address_);
      case 'o':
        return write_origin_line(line.value);
      case 'k':
        return;
      case 'a':
        if (!is_removed_attribute(line.attribute) &&
            (audio_.ptime_ms() == 0 || !equals_ignoring_case(line.attribute, "ptime"))) {
          write_line("a=", line.attribute, line.value.empty() ? "" : ":", line.value);
        }
        return;
      default:
        write_line(std::string_view(&line.type, 1), "=", line.type == 's' && line.value.empty() ? "-" : line.value);
    }
  }

  // Writes what remains of a line of a stream that is declined with port 0 (RFC 3264, section 6).
  void disable_line(const Line& line) {
    if (line.type == 'c' || line.attribute == "mid") return rewrite_line(line);
    if (line.type != 'm') return;
    std::string_view text = line.value;
    const std::string_view type = take_word(text);
    take_word(text);
    write_line("m=", type, " 0", text);
  }

  void write_audio_attributes() {
    for (const proto::Codec& codec : audio_.codecs()) {
      append_values("a=rtpmap:", codec.payload_type(), " ", codec.name(), "/", codec.clock_rate());
      if (codec.channel_count() != 0) append_values("/", codec.channel_count());
      write_line();
      if (!codec.format_parameters().empty())
        write_line("a=fmtp:", codec.payload_type(), " ", codec.format_parameters());
    }
    if (audio_.ptime_ms() != 0) write_line("a=ptime:", audio_.ptime_ms());
    write_line("a=", kDirectionNames.at(audio_.direction()));
    if (audio_.rtcp_mux()) write_line("a=rtcp-mux");
  }

 private:
  void append_values(const auto&... values) {
    (fmt::format_to(fmt::appender(buffer_), FMT_COMPILE("{}"), values), ...);
  }
  void write_line(const auto&... values) { append_values(values..., "\r\n"); }

  void write_origin_line(std::string_view text) {
    if (!origin_.replaces_address && !origin_.version) return write_line("o=", text);
    const Origin origin = parse_origin(text);
    append_values("o=", origin.session, " ");
    origin_.version ? append_values(*origin_.version) : append_values(origin.version);
    origin_.replaces_address ? write_line(" IN IP4 ", address_) : write_line(" ", origin.address);
  }

  void write_media_line() {
    append_values("m=audio ", audio_.endpoint().port(), audio_.is_avpf() ? " RTP/AVPF" : " RTP/AVP");
    for (const proto::Codec& codec : audio_.codecs()) append_values(" ", codec.payload_type());
    write_line();
  }

  const proto::Media& audio_;
  std::string address_;
  OriginChanges origin_;
  fmt::memory_buffer buffer_;
};

}  // namespace

std::string rewrite_description(const Description& description, const proto::Media& audio,
                                const OriginChanges& origin) {
  Writer writer(audio, origin);
  const std::vector<Line>& lines = description.lines;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    if (line->section_index != 0 && line->section_index != description.audio_section_index) {
      writer.disable_line(*line);
      continue;
    }
    writer.rewrite_line(*line);
    const bool ends_section = line + 1 == lines.end() || line[1].type == 'm';
    if (ends_section && line->section_index != 0) writer.write_audio_attributes();
  }
  return writer.get_text();
}

}  // namespace pomona::sdp
