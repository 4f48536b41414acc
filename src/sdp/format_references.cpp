#include "sdp/format_references.hpp"

namespace pomona::sdp {
namespace {

// Their values start with a payload type, or with "*" for all (ITU-T V.152, RFC 4585).
bool starts_with_payload_type(const Line& line) {
  return equals_ignoring_case(line.attribute, "gpmd") || equals_ignoring_case(line.attribute, "rtcp-fb");
}

// Their values have a packet time, or "-", for each format of the m= line (PacketCable, ITU-T V.152).
bool has_entry_per_format(const Line& line) {
  return equals_ignoring_case(line.attribute, "mptime") || equals_ignoring_case(line.attribute, "maxmptime");
}

}  // namespace

bool FormatReferences::refers_to_formats(const Line& line) {
  return starts_with_payload_type(line) || has_entry_per_format(line);
}

std::optional<std::string> FormatReferences::map_payload_type(std::string_view text) const {
  const auto payload_type = parse_integer<std::uint32_t>(trim_whitespace(text));
  if (!payload_type) return std::string(text);
  const auto codec = std::ranges::find(received_, *payload_type, &proto::Codec::payload_type);
  if (codec == received_.end()) return std::nullopt;
  const PayloadFormats forwarded(forwarded_);
  const PayloadFormat* format = forwarded.find_same_encoding(*codec);
  // Another format of the same encoding may be all that remains.
  if (format == nullptr || PayloadFormats(received_).find_same_encoding(*format)->payload_type != *payload_type)
    return std::nullopt;
  return std::to_string(format->payload_type);
}

std::string FormatReferences::reorder_entries(std::string_view text) const {
  std::vector<std::string_view> entries;
  for (std::string_view rest = text; !rest.empty();) entries.push_back(take_word(rest));
  if (std::ssize(entries) != received_.size()) return std::string(text);
  const PayloadFormats received(received_);
  std::vector<std::string_view> reordered_entries;
  for (const proto::Codec& codec : forwarded_) {
    const PayloadFormat* format = received.find_same_encoding(codec);
    reordered_entries.push_back(format != nullptr ? entries[format - &*received.begin()] : "-");
  }
  return fmt::to_string(fmt::join(reordered_entries, " "));
}

std::optional<std::string> FormatReferences::rewrite_attribute(const Line& line) const {
  if (has_entry_per_format(line)) return reorder_entries(line.value);
  std::string_view text = line.value;
  std::optional<std::string> payload_type = map_payload_type(take_word(text));
  if (!payload_type || text.empty()) return payload_type;
  return fmt::format("{} {}", *payload_type, trim_whitespace(text));
}

std::string FormatReferences::rewrite_parameters(const proto::Codec& codec) const {
  // RFC 2198 lists the formats of the blocks, and RFC 4588 names the format that is retransmitted in apt.
  const bool is_redundancy = equals_ignoring_case(codec.name(), "red");
  if (!is_redundancy && !equals_ignoring_case(codec.name(), "rtx")) return codec.format_parameters();
  const char separator = is_redundancy ? '/' : ';';
  std::string parameters;
  for (std::string_view text = codec.format_parameters(); !text.empty();) {
    std::string_view field = take_field(text, separator);
    if (!parameters.empty()) parameters += separator;
    if (std::string_view value = field; !is_redundancy && equals_ignoring_case(take_field(value, '='), "apt")) {
      parameters += "apt=";
      field = value;
    } else if (!is_redundancy) {
      parameters += field;
      continue;
    }
    const std::optional<std::string> payload_type = map_payload_type(field);
    if (!payload_type) return "";
    parameters += *payload_type;
  }
  return parameters;
}

}  // namespace pomona::sdp
