#include "sdp/description.hpp"

#include "sdp/proto_conversion.hpp"

namespace pomona::sdp {
namespace {

using Lines = std::span<const Line>;

// Each stream is read with all lines of the session, and a rewritten line can be longer. These bound the time of the
// one, and keep the other within a datagram.
constexpr std::size_t kMaxLineCount = 1024;
constexpr std::uint32_t kMaxMediaLineCount = 64;
constexpr std::size_t kMaxMediaTypeLength = 32;
constexpr std::size_t kMaxLabelLength = 256;
constexpr auto kOpaqueProtocols =
    std::to_array<std::string_view>({"RTP/AVP", "RTP/AVPF", "RTP/SAVP", "RTP/SAVPF", "UDPTL"});

// The static audio payload types of RFC 3551 that kCodecs does not list.
constexpr auto kOtherStaticCodecs = std::to_array<CodecInfo>({
    {"GSM", 3, 8000},
    {"G723", 4, 8000},
    {"DVI4", 5, 8000},
    {"DVI4", 6, 16000},
    {"LPC", 7, 8000},
    {"L16", 10, 44100, 2},
    {"L16", 11, 44100},
    {"QCELP", 12, 8000},
    {"CN", 13, 8000},
    {"MPA", 14, 90000},
    {"G728", 15, 8000},
    {"DVI4", 16, 11025},
    {"DVI4", 17, 22050},
});

tl::unexpected<std::string> reject_line(const Line& line, std::string_view expectation) {
  return make_error("{}={}{}{:?} is not {}", line.type, line.attribute, line.attribute.empty() ? "" : ":",
                    line.value.substr(0, 100), expectation);
}

// Only these start a description. The line v= is lost if the description before it lacks its last line ending.
bool starts_further_description(const std::vector<Line>& lines, char type) {
  return (type == 'v' || type == 'o') && !lines.empty() && lines.back().section_index != 0 &&
         std::ranges::count(lines, type, &Line::type) != 0;
}

// Skips lines that are not TYPE=VALUE, such as blank ones.
void split_lines(Description& description) {
  std::string_view text = skip_byte_order_mark(description.text.substr(0, description.text.find('\0')));
  const char terminator = text.find('\n') == std::string_view::npos ? '\r' : '\n';
  std::vector<Line>& lines = description.lines;
  lines.reserve(32);
  std::uint32_t section_index = 0;
  while (!text.empty()) {
    std::string_view value = take_field(text, terminator);
    const std::string_view type = take_field(value, '=');
    if (type.size() != 1 || !absl::ascii_islower(type[0])) continue;
    description.has_further_description = starts_further_description(lines, type[0]);
    if (description.has_further_description) return;
    if (type == "m") ++section_index;
    const std::string_view attribute = type == "a" ? take_field(value, ':') : "";
    lines.push_back({type[0], attribute, trim_whitespace(value), section_index});
  }
}

// Parses "IN IP4 ADDRESS", which is `text` and part of `line`.
Result<Ipv4Address> parse_connection(const Line& line, std::string_view text) {
  take_word(text);
  if (equals_ignoring_case(take_word(text), "IP6")) return reject_line(line, "IPv4; IPv6 is not supported");
  const std::string_view host = take_field(text, '/');
  // Third-party call control uses this domain for the unspecified address (RFC 6157, section 4.1).
  if (host.ends_with(".invalid")) return Ipv4Address{};
  const Result<Ipv4Address> address = parse_ipv4_address(host);
  if (!address) return reject_line(line, "IN IP4 followed by a numeric address");
  return *address;
}

proto::Codec make_codec(std::uint8_t payload_type) {
  if (payload_type < kFirstDynamicPayloadType) {
    for (const auto table : {std::span<const CodecInfo>(kCodecs), std::span<const CodecInfo>(kOtherStaticCodecs)}) {
      const auto info = std::ranges::find(table, payload_type, &CodecInfo::payload_type);
      if (info != table.end()) return to_proto(*info);
    }
  }
  proto::Codec codec;
  codec.set_payload_type(payload_type);
  return codec;
}

proto::Codec* find_format(proto::Media& media, std::optional<std::uint8_t> payload_type) {
  const auto codec = std::ranges::find(*media.mutable_codecs(), payload_type, &proto::Codec::payload_type);
  return codec == media.mutable_codecs()->end() ? nullptr : &*codec;
}

bool is_plain_audio(const MediaLine& line) {
  return equals_ignoring_case(line.type, "audio") && (line.protocol == "RTP/AVP" || line.protocol == "RTP/AVPF");
}

Result<> read_formats(const Line& line, const MediaLine& fields, proto::Media& media) {
  if (!is_plain_audio(fields)) return reject_line(line, "plain audio, as the offer is");
  media.set_is_avpf(fields.protocol == "RTP/AVPF");
  for (std::string_view formats = fields.formats; !formats.empty();) {
    const auto payload_type = parse_integer<std::uint8_t>(take_word(formats));
    if (!payload_type || *payload_type > kMaxPayloadType || media.codecs_size() == kMaxCodecCount) {
      return reject_line(line, fmt::format("a list of at most {} payload types from 0 to 127", kMaxCodecCount));
    }
    if (find_format(media, payload_type) == nullptr) *media.add_codecs() = make_codec(*payload_type);
  }
  return {};
}

Result<> read_rtpmap(const Line& line, proto::Media& media) {
  std::string_view text = line.value;
  proto::Codec* codec = find_format(media, parse_integer<std::uint8_t>(take_word(text)));
  if (codec == nullptr) return {};
  // A static payload type keeps its definition when a device writes "G729a/8000", "G722/16000" or "PCMU/0".
  if (!make_codec(codec->payload_type()).name().empty()) return {};
  const std::string_view name = take_field(text, '/');
  const std::string_view rate_text = take_field(text, '/');
  // Some devices omit the clock rate.
  const CodecInfo* info = rate_text.empty() ? find_codec(name) : nullptr;
  const std::uint32_t default_rate = info != nullptr ? info->clock_rate : 8000;
  const std::uint32_t clock_rate =
      rate_text.empty() ? default_rate : parse_integer<std::uint32_t>(rate_text).value_or(0);
  if (name.empty() || !std::ranges::all_of(name, absl::ascii_isgraph) || clock_rate < kMinClockRate ||
      clock_rate > kMaxClockRate) {
    return reject_line(line, "PAYLOAD_TYPE NAME/CLOCK_RATE with a clock rate of 1000 to 192000");
  }
  codec->set_name(name.data(), name.size());
  codec->set_clock_rate(clock_rate);
  codec->set_channel_count(parse_integer<std::uint8_t>(take_field(text, '/')).value_or(0));
  return {};
}

Result<> read_fmtp(const Line& line, proto::Media& media) {
  std::string_view text = line.value;
  proto::Codec* codec = find_format(media, parse_integer<std::uint8_t>(take_word(text)));
  if (codec == nullptr) return {};
  std::string parameters(trim_whitespace(text));
  std::ranges::replace(parameters, '\t', ' ');
  if (!std::ranges::all_of(parameters, absl::ascii_isprint)) return reject_line(line, "printable ASCII");
  codec->set_format_parameters(std::move(parameters));
  return {};
}

Result<> read_rtcp(const Line& line, proto::Media& media) {
  std::string_view text = line.value;
  const auto port = parse_integer<std::uint16_t>(take_word(text));
  if (!port) return reject_line(line, "a port with an optional address");
  const Endpoint rtp = to_endpoint(media.endpoint());
  const Result<Ipv4Address> address = text.empty() ? rtp.address : parse_connection(line, text);
  if (!address) return tl::make_unexpected(address.error());
  const Endpoint rtcp{*address, *port};
  if (rtcp.is_specified() && (rtcp.address != rtp.address || rtcp.port != rtp.port + 1)) {
    set_endpoint(*media.mutable_rtcp_endpoint(), rtcp);
  }
  return {};
}

void read_gpmd(const Line& line, proto::Media& media) {
  std::string_view text = line.value;
  proto::Codec* codec = find_format(media, parse_integer<std::uint8_t>(take_word(text)));
  if (codec == nullptr) return;
  PayloadFormat format = *codec;
  format.format_parameters = text;
  codec->set_is_voiceband_data(equals_ignoring_case(get_format_parameter(format, "vbd", ""), "yes"));
}

// A packet time is only a preference, so an unusable value is ignored.
std::optional<std::uint32_t> parse_ptime(std::string_view text) {
  const auto ptime_ms = parse_integer<std::uint32_t>(take_field(text, '.'));
  return ptime_ms >= kMinPtimeMs && ptime_ms <= kMaxPtimeMs ? ptime_ms : std::nullopt;
}

Result<> read_attribute(const Line& line, proto::Media& media) {
  if (equals_ignoring_case(line.attribute, "rtpmap")) return read_rtpmap(line, media);
  if (equals_ignoring_case(line.attribute, "fmtp")) return read_fmtp(line, media);
  if (equals_ignoring_case(line.attribute, "rtcp")) return read_rtcp(line, media);
  if (equals_ignoring_case(line.attribute, "rtcp-mux")) media.set_rtcp_mux(true);
  if (const auto direction = parse_direction(line.attribute)) media.set_direction(*direction);
  if (equals_ignoring_case(line.attribute, "label") && line.value.size() <= kMaxLabelLength &&
      std::ranges::all_of(line.value, absl::ascii_isprint)) {
    media.set_label(std::string(line.value));
  }
  if (equals_ignoring_case(line.attribute, "gpmd")) read_gpmd(line, media);
  if (equals_ignoring_case(line.attribute, "ptime"))
    media.set_ptime_ms(parse_ptime(line.value).value_or(media.ptime_ms()));
  if (equals_ignoring_case(line.attribute, "maxptime") && !media.has_opaque())
    media.set_max_ptime_ms(parse_ptime(line.value).value_or(media.max_ptime_ms()));
  return {};
}

const Line* find_connection_line(Lines session, Lines section) {
  for (const Lines lines : {section, session}) {
    if (const auto line = std::ranges::find(lines, 'c', &Line::type); line != lines.end()) return &*line;
  }
  return nullptr;
}

// Handles the dynamic payload types that have no a=rtpmap: those that `offer` does not define either are removed.
void resolve_unmapped_codecs(const Codecs& offer, proto::Media& media) {
  for (const proto::Codec& offered : offer) {
    proto::Codec* codec = find_format(media, offered.payload_type());
    if (codec != nullptr && codec->name().empty()) codec->MergeFrom(std::exchange(*codec, offered));
  }
  erase_elements(*media.mutable_codecs(), [](const proto::Codec& codec) { return codec.name().empty(); });
}

// Reads what all streams have. `read_payload` gets the m= line, before the attributes are read.
Result<> read_media(const Description& description, std::uint32_t line_index, const auto& read_payload,
                    proto::Media& media) {
  const Lines session = description.get_session_lines();
  const Lines section = description.get_section_lines(line_index);
  if (section.empty()) return make_error("the description has no m= line with index {}", line_index);
  const MediaLine fields(section.front().value);
  if (fields.port.value_or(0) == 0) return reject_line(section.front(), "MEDIA PORT PROTOCOL FORMATS");
  if (auto result = read_payload(section.front(), fields); !result) return result;
  const Line* connection = find_connection_line(session, section);
  if (connection == nullptr) return reject_line(section.front(), "accompanied by a c= line");
  const Result<Ipv4Address> address = parse_connection(*connection, connection->value);
  if (!address) return tl::make_unexpected(address.error());
  set_endpoint(*media.mutable_endpoint(), {*address, *fields.port});
  media.set_line_index(line_index);
  for (const Lines lines : {session, section}) {
    for (const Line& line : lines) {
      // The other side of an opaque stream gets only the stream's own a=rtcp-mux.
      if (media.has_opaque() && line.section_index == 0 && equals_ignoring_case(line.attribute, "rtcp-mux")) continue;
      if (auto result = read_attribute(line, media); !result) return result;
    }
  }
  return {};
}

Result<> select_usable_codecs(const Line& media_line, const Codecs& offer, proto::Media& media) {
  resolve_unmapped_codecs(offer, media);
  // With the marker bit, these look like RTCP (RFC 5761, section 4). The relay itself can distinguish 95.
  erase_elements(*media.mutable_codecs(), [&](const proto::Codec& codec) {
    if (codec.payload_type() == 95 && is_telephone_event(codec) && !media.rtcp_mux()) return false;
    return codec.payload_type() >= 64 && codec.payload_type() < kFirstDynamicPayloadType;
  });
  if (std::ranges::none_of(media.codecs(), is_voice_codec))
    return reject_line(media_line, "a list with a voice codec outside the payload types 64 to 95");
  return {};
}

}  // namespace

Result<Description> parse_description(std::string_view text, const Codecs& offered) {
  if (text.size() > kMaxDescriptionSize) {
    return make_error("its size of {} bytes is above the limit of {}", text.size(), kMaxDescriptionSize);
  }
  Description description{.text = text};
  split_lines(description);
  if (description.lines.size() > kMaxLineCount || description.get_line_count() > kMaxMediaLineCount) {
    return make_error("it has {} lines and {} m= lines; the limits are {} and {}", description.lines.size(),
                      description.get_line_count(), kMaxLineCount, kMaxMediaLineCount);
  }
  // A session may start without streams (RFC 3264, section 5).
  if (description.get_line_count() == 0 && std::ranges::count(description.lines, 't', &Line::type) == 0)
    return make_error("{:?} has no m= line", text.substr(0, 40));
  std::optional<std::string> first_error;
  bool has_opaque_stream = false;
  for (std::uint32_t index = 0; index < description.get_line_count(); ++index) {
    const MediaLine line = description.get_media_line(index);
    if (line.port == 0) continue;
    const bool is_plain = is_plain_audio(line);
    Result<proto::Media> media =
        is_plain ? read_audio(description, index, offered) : read_opaque_stream(description, index);
    if (media && is_plain) {
      description.audio = std::move(*media);
      return description;
    }
    if (!media && (!first_error || is_plain)) first_error = media.error();
    has_opaque_stream = has_opaque_stream || media;
  }
  if (first_error && !has_opaque_stream) return tl::make_unexpected(*first_error);
  return description;
}

Result<proto::Media> read_audio(const Description& description, std::uint32_t line_index, const Codecs& offered) {
  proto::Media media;
  return read_media(
             description, line_index,
             [&](const Line& line, const MediaLine& fields) { return read_formats(line, fields, media); }, media)
      .and_then([&] { return select_usable_codecs(description.get_section_lines(line_index).front(), offered, media); })
      .map([&] { return std::move(media); });
}

Result<proto::Media> read_opaque_stream(const Description& description, std::uint32_t line_index) {
  proto::Media media;
  const auto read_protocol = [&](const Line& line, const MediaLine& fields) -> Result<> {
    if (std::ranges::count(kOpaqueProtocols, fields.protocol) == 0) {
      return reject_line(line, fmt::format("on one of {}{}", fmt::join(kOpaqueProtocols, ", "),
                                           is_srtp(fields.protocol) ? "; DTLS-SRTP is not supported" : ""));
    }
    if (is_srtp(fields.protocol) && !has_keys(description, line_index))
      return reject_line(line, "accompanied by a=crypto, without which SRTP is not supported");
    if (fields.has_port_count || fields.formats.empty() || fields.type.size() > kMaxMediaTypeLength ||
        !std::ranges::all_of(fields.type, absl::ascii_isalnum))
      return reject_line(line, "MEDIA PORT PROTOCOL FORMATS with a single port");
    media.mutable_opaque()->set_media_type(absl::AsciiStrToLower(std::string(fields.type)));
    media.mutable_opaque()->set_protocol(fields.protocol);
    // It has no RTCP, so it needs no second port.
    media.set_rtcp_mux(fields.protocol == "UDPTL");
    return {};
  };
  return read_media(description, line_index, read_protocol, media).map([&] { return std::move(media); });
}

bool has_keys(const Description& description, std::uint32_t line_index) {
  return std::ranges::any_of(description.get_section_lines(line_index),
                             [](const Line& line) { return equals_ignoring_case(line.attribute, "crypto"); });
}

MediaLine::MediaLine(std::string_view value) : text(value), type(take_word(value)) {
  std::string_view ports = take_word(value);
  port = parse_integer<std::uint16_t>(take_field(ports, '/'));
  has_port_count = !ports.empty() && ports != "1";
  protocol = absl::AsciiStrToUpper(std::string(take_word(value)));
  formats = trim_whitespace(value);
}

const proto::Media* Description::find_opaque_stream(std::uint32_t line_index) const {
  const auto stream = std::ranges::find(opaque_streams, line_index, &proto::Media::line_index);
  return stream != opaque_streams.end() ? &*stream : nullptr;
}

std::string get_stream_name(const proto::OpaqueStream& stream) {
  if (is_srtp(stream.protocol())) return "SRTP";
  return stream.protocol() == "UDPTL" ? "T.38" : "a stream of " + stream.media_type();
}

proto::Direction get_effective_direction(const proto::Media& media) {
  if (media.endpoint().address() != 0) return media.direction();
  const bool is_sending = media.direction() == proto::SENDRECV || media.direction() == proto::SENDONLY;
  return is_sending ? proto::SENDONLY : proto::INACTIVE;
}

proto::Leg make_leg(const proto::Media& media, bool rtcp_mux) {
  proto::Leg leg;
  if (media.endpoint().address() != 0) {
    *leg.mutable_remote() = media.endpoint();
    if (media.has_rtcp_endpoint() && !rtcp_mux) *leg.mutable_remote_rtcp() = media.rtcp_endpoint();
  }
  leg.set_rtcp_mux(rtcp_mux);
  leg.set_direction(get_effective_direction(media));
  if (!media.label().empty()) leg.set_label(media.label());
  leg.set_line_index(media.line_index());
  return leg;
}

std::optional<proto::Direction> parse_direction(std::string_view attribute) {
  const auto name = std::ranges::find_if(kDirectionNames, std::bind_front(equals_ignoring_case, attribute));
  if (name == kDirectionNames.end()) return std::nullopt;
  return static_cast<proto::Direction>(name - kDirectionNames.begin());
}

// Reads from the end, because some devices put spaces in the user name.
Origin parse_origin(std::string_view value) {
  const std::size_t address_offset = std::min(value.rfind(" IN "), value.size());
  const std::string_view start = trim_whitespace(value.substr(0, address_offset));
  const std::size_t version_offset = start.rfind(' ') + 1;
  return {trim_whitespace(start.substr(0, version_offset)), start.substr(version_offset),
          trim_whitespace(value.substr(address_offset))};
}

}  // namespace pomona::sdp
