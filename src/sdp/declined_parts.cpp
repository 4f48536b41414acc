#include "sdp/description.hpp"

namespace pomona::sdp {
namespace {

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

std::vector<std::string> list_declined_parts(const Description& description) {
  std::vector<std::string> parts;
  const auto add_part = [&](std::string_view part) {
    if (!part.empty() && std::ranges::count(parts, part) == 0) parts.emplace_back(part);
  };
  for (const Line& line : description.lines) {
    const bool is_audio = line.section_index != 0 && description.is_audio_line(line.section_index - 1);
    const bool is_opaque = line.section_index != 0 && description.find_opaque_stream(line.section_index - 1) != nullptr;
    if (line.type != 'm') {
      const bool keeps_keys = is_opaque || (is_audio && description.keeps_audio_keys);
      if (keeps_keys && equals_ignoring_case(line.attribute, "crypto")) continue;
      if (line.section_index == 0 || is_audio || is_opaque) add_part(find_declined_feature(line));
    } else if (is_audio) {
      if (const auto types = list_removed_payload_types(line, description.audio); !types.empty())
        add_part(fmt::format("the payload types {} (from 64 to 95, or without a=rtpmap)", fmt::join(types, " ")));
    } else if (!is_opaque && MediaLine(line.value).port != 0) {
      add_part(fmt::format("the stream {:?}", line.value.substr(0, 40)));
    }
  }
  if (description.has_further_description) add_part("a further description in the same body");
  return parts;
}

}  // namespace pomona::sdp
