#include "sdp/description.hpp"

#include <span>

#include "sdp/proto_conversion.hpp"

namespace pomona::sdp {
namespace {

using Lines = std::span<const Line>;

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

Lines get_section(const std::vector<Line>& lines, std::uint32_t section_index) {
  return std::ranges::equal_range(lines, section_index, {}, &Line::section_index);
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

struct MediaLine {
  explicit MediaLine(std::string_view text) : type(take_word(text)) {
    std::string_view ports = take_word(text);
    port = parse_integer<std::uint16_t>(take_field(ports, '/'));
    protocol = absl::AsciiStrToUpper(std::string(take_word(text)));
    formats = text;
  }

  std::string_view type;
  std::optional<std::uint16_t> port;
  std::string protocol;
  std::string_view formats;
};

Result<> read_media_line(const Line& line, proto::Media& media) {
  MediaLine fields(line.value);
  if (!fields.port) return reject_line(line, "MEDIA PORT PROTOCOL FORMATS");
  if (fields.protocol.ends_with("UDPTL")) return reject_line(line, "RTP audio; T.38 is not supported");
  if (!equals_ignoring_case(fields.type, "audio")) return reject_line(line, "audio; other media are not supported");
  if (fields.protocol.find("SAVP") != std::string::npos) return reject_line(line, "plain RTP; SRTP is not supported");
  if (fields.protocol != "RTP/AVP" && fields.protocol != "RTP/AVPF") return reject_line(line, "RTP/AVP or RTP/AVPF");
  media.set_is_avpf(fields.protocol == "RTP/AVPF");
  media.mutable_endpoint()->set_port(*fields.port);
  while (!fields.formats.empty()) {
    const auto payload_type = parse_integer<std::uint8_t>(take_word(fields.formats));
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

Result<> read_attribute(const Line& line, proto::Media& media) {
  if (equals_ignoring_case(line.attribute, "rtpmap")) return read_rtpmap(line, media);
  if (equals_ignoring_case(line.attribute, "fmtp")) return read_fmtp(line, media);
  if (equals_ignoring_case(line.attribute, "rtcp")) return read_rtcp(line, media);
  if (equals_ignoring_case(line.attribute, "rtcp-mux")) media.set_rtcp_mux(true);
  if (const auto direction = parse_direction(line.attribute)) media.set_direction(*direction);
  if (equals_ignoring_case(line.attribute, "ptime")) {
    std::string_view text = line.value;
    const auto ptime_ms = parse_integer<std::uint32_t>(take_field(text, '.'));
    // a=ptime is only a preference, so an unusable value is ignored.
    if (ptime_ms >= kMinPtimeMs && ptime_ms <= kMaxPtimeMs) media.set_ptime_ms(*ptime_ms);
  }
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

Result<> read_media(Lines session, Lines section, const Codecs& offer, proto::Media& media) {
  if (auto result = read_media_line(section.front(), media); !result) return result;
  const Line* connection = find_connection_line(session, section);
  if (connection == nullptr) return reject_line(section.front(), "accompanied by a c= line");
  const Result<Ipv4Address> address = parse_connection(*connection, connection->value);
  if (!address) return tl::make_unexpected(address.error());
  media.mutable_endpoint()->set_address(to_underlying(*address));
  for (const Lines lines : {session, section}) {
    for (const Line& line : lines) {
      if (auto result = read_attribute(line, media); !result) return result;
    }
  }
  resolve_unmapped_codecs(offer, media);
  // With the marker bit, these look like RTCP (RFC 5761, section 4). The relay itself can distinguish 95.
  erase_elements(*media.mutable_codecs(), [&](const proto::Codec& codec) {
    if (codec.payload_type() == 95 && is_telephone_event(codec) && !media.rtcp_mux()) return false;
    return codec.payload_type() >= 64 && codec.payload_type() < kFirstDynamicPayloadType;
  });
  if (std::ranges::none_of(media.codecs(), is_voice_codec))
    return reject_line(section.front(), "a list with a voice codec outside the payload types 64 to 95");
  return {};
}

// Returns the optional feature that `line` offers and the rewriter removes, or an empty string.
std::string_view find_declined_feature(const Line& line) {
  constexpr auto kFeatures = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"crypto", "SRTP (a=crypto)"},
      {"fingerprint", "DTLS-SRTP (a=fingerprint)"},
      {"zrtp-hash", "ZRTP (a=zrtp-hash)"},
      {"key-mgmt", "MIKEY (a=key-mgmt)"},
      {"pcfg", "capability negotiation (a=pcfg)"},
      {"ice-ufrag", "ICE (a=ice-ufrag)"},
      {"candidate", "ICE (a=candidate)"},
      {"altc", "alternative addresses (a=altc)"},
  });
  if (line.type == 'k') return "encryption (k=)";
  const auto entry = std::ranges::find_if(
      kFeatures, [&](const auto& feature) { return equals_ignoring_case(line.attribute, feature.first); });
  return entry != kFeatures.end() ? entry->second : "";
}

std::vector<std::uint8_t> list_removed_payload_types(const Line& media_line, const proto::Media& media) {
  std::vector<std::uint8_t> payload_types;
  for (std::string_view formats = MediaLine(media_line.value).formats; !formats.empty();) {
    const std::uint8_t payload_type = parse_integer<std::uint8_t>(take_word(formats)).value_or(0);
    if (std::ranges::count(media.codecs(), payload_type, &proto::Codec::payload_type) == 0 &&
        std::ranges::count(payload_types, payload_type) == 0) {
      payload_types.push_back(payload_type);
    }
  }
  return payload_types;
}

}  // namespace

Result<Description> parse_description(std::string_view text, const Codecs& offered) {
  if (text.size() > kMaxDescriptionSize) {
    return make_error("its size of {} bytes is above the limit of {}", text.size(), kMaxDescriptionSize);
  }
  Description description{.text = text};
  split_lines(description);
  const std::uint32_t section_count = description.lines.empty() ? 0 : description.lines.back().section_index;
  if (section_count == 0) return make_error("{:?} has no m= line", text.substr(0, 40));
  std::optional<std::string> first_error;
  for (std::uint32_t index = 1; index <= section_count; ++index) {
    const Lines section = get_section(description.lines, index);
    if (MediaLine(section.front().value).port == 0) continue;
    const Result<> result = read_media(get_section(description.lines, 0), section, offered, description.audio);
    if (result) {
      description.audio_section_index = index;
      return description;
    }
    description.audio.Clear();
    if (!first_error) first_error = result.error();
  }
  if (first_error) return tl::make_unexpected(*first_error);
  return description;
}

std::vector<std::string> list_declined_parts(const Description& description) {
  std::vector<std::string> parts;
  const auto add_part = [&](std::string_view part) {
    if (!part.empty() && std::ranges::count(parts, part) == 0) parts.emplace_back(part);
  };
  for (const Line& line : description.lines) {
    const bool is_carried = line.section_index == 0 || line.section_index == description.audio_section_index;
    if (line.type != 'm') {
      if (is_carried) add_part(find_declined_feature(line));
    } else if (!is_carried) {
      if (MediaLine(line.value).port != 0) add_part(fmt::format("the stream {:?}", line.value.substr(0, 40)));
    } else if (const auto types = list_removed_payload_types(line, description.audio); !types.empty()) {
      add_part(fmt::format("the payload types {} (from 64 to 95, or without a=rtpmap)", fmt::join(types, " ")));
    }
  }
  if (description.has_further_description) add_part("a further description in the same body");
  return parts;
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
