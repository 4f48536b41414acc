#include "sdp/rewriter.hpp"

#include <fmt/compile.h>

#include "sdp/format_references.hpp"

namespace pomona::sdp {
namespace {

// Attributes that are generated anew, or that would be false for any stream through the relay.
constexpr auto kTransportAttributes = std::to_array<std::string_view>(
    {"rtcp", "group", "altc", "source-filter", "candidate", "remote-candidates", "end-of-candidates", "fingerprint",
     "setup", "tls-id", "zrtp-hash", "key-mgmt", "tcap", "acap", "pcfg", "acfg"});
// Likewise, for a stream that the relay terminates.
constexpr auto kRtpAttributes =
    std::to_array<std::string_view>({"rtpmap", "fmtp", "rtcp-mux", "rtcp-mux-only", "ssrc", "ssrc-group"});

bool is_listed(std::string_view name, const auto& names) {
  return std::ranges::any_of(names, [name](std::string_view other) { return equals_ignoring_case(name, other); });
}

bool is_transport_attribute(std::string_view name) {
  return name.starts_with("ice-") || parse_direction(name) || is_listed(name, kTransportAttributes);
}

class Writer {
 public:
  Writer(const Description& description, const proto::Media& audio, Endpoint endpoint, const OriginChanges& origin)
      : description_(description), audio_(audio), endpoint_(endpoint), origin_(origin) {}

  std::string get_text() const { return fmt::to_string(buffer_); }

  // Writes a line of the session level or of the plain audio.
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
        if (keeps_audio_attribute(line)) rewrite_audio_attribute(line);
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

  // Its own c= line replaces any that it had, because each pair of legs may have another virtual IP.
  void rewrite_opaque_section(std::span<const Line> lines, const proto::Media& stream, Endpoint endpoint) {
    std::string_view text = lines.front().value;
    const std::string_view type = take_word(text);
    take_word(text);
    write_line("m=", type, " ", endpoint.port, text);
    for (const Line& line : lines) {
      if (line.type == 'i') rewrite_line(line);
    }
    write_line("c=IN IP4 ", to_string(endpoint.address));
    for (const Line& line : lines) {
      if (line.type == 'b') rewrite_line(line);
      if (line.type == 'a' && !is_transport_attribute(line.attribute)) write_attribute(line);
    }
    write_line("a=", kDirectionNames.at(get_effective_direction(stream)));
  }

  void write_audio_attributes() {
    for (const proto::Codec& codec : audio_.codecs()) {
      append_values("a=rtpmap:", codec.payload_type(), " ", codec.name(), "/", codec.clock_rate());
      if (codec.channel_count() != 0) append_values("/", codec.channel_count());
      write_line();
      const std::string parameters = references_.rewrite_parameters(codec);
      if (!parameters.empty()) write_line("a=fmtp:", codec.payload_type(), " ", parameters);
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

  void write_attribute(const Line& line) {
    write_line("a=", line.attribute, line.value.empty() ? "" : ":", line.value);
  }

  void rewrite_audio_attribute(Line line) {
    if (line.section_index == 0 || !FormatReferences::refers_to_formats(line)) return write_attribute(line);
    const std::optional<std::string> value = references_.rewrite_attribute(line);
    if (!value) return;
    line.value = *value;
    write_attribute(line);
  }

  bool keeps_audio_attribute(const Line& line) const {
    if (equals_ignoring_case(line.attribute, "crypto")) return description_.keeps_audio_keys && line.section_index != 0;
    if (equals_ignoring_case(line.attribute, "ptime")) return audio_.ptime_ms() == 0;
    if (equals_ignoring_case(line.attribute, "maxptime")) {
      return description_.audio.max_ptime_ms() == 0 || audio_.ptime_ms() <= description_.audio.max_ptime_ms();
    }
    return !is_listed(line.attribute, kRtpAttributes) && !is_transport_attribute(line.attribute);
  }

  void write_origin_line(std::string_view text) {
    if (!origin_.replaces_address && !origin_.version) return write_line("o=", text);
    const Origin origin = parse_origin(text);
    append_values("o=", origin.session, " ");
    origin_.version ? append_values(*origin_.version) : append_values(origin.version);
    origin_.replaces_address ? write_line(" IN IP4 ", address_) : write_line(" ", origin.address);
  }

  void write_media_line() {
    append_values("m=audio ", endpoint_.port, audio_.is_avpf() ? " RTP/AVPF" : " RTP/AVP");
    for (const proto::Codec& codec : audio_.codecs()) append_values(" ", codec.payload_type());
    write_line();
  }

  const Description& description_;
  const proto::Media& audio_;
  FormatReferences references_{description_.audio.codecs(), audio_.codecs()};
  Endpoint endpoint_;
  std::string address_ = to_string(endpoint_.address);
  OriginChanges origin_;
  fmt::memory_buffer buffer_;
};

}  // namespace

std::string rewrite_description(const Description& description, const proto::Media& audio,
                                const LocalEndpoints& endpoints, const OriginChanges& origin) {
  Writer writer(description, audio, endpoints[0], origin);
  for (const Line& line : description.get_session_lines()) writer.rewrite_line(line);
  for (std::uint32_t index = 0; index < description.get_line_count(); ++index) {
    const std::span<const Line> lines = description.get_section_lines(index);
    if (description.is_audio_line(index)) {
      for (const Line& line : lines) writer.rewrite_line(line);
      writer.write_audio_attributes();
    } else if (const proto::Media* stream = description.find_opaque_stream(index)) {
      writer.rewrite_opaque_section(lines, *stream, endpoints.at(stream->pair_index()));
    } else {
      for (const Line& line : lines) writer.disable_line(line);
    }
  }
  return writer.get_text();
}

}  // namespace pomona::sdp
