#include "ng/media_options.hpp"

#include "api/media_commands.hpp"
#include "common/text.hpp"
#include "ng/name_table.hpp"
#include "ng/options.hpp"

namespace pomona::ng {
namespace {

// Returns false if the value is not honored. An error lacks the key.
using KeyReader = Result<bool> (*)(std::string_view value, MediaOptions& options);

constexpr std::size_t kMaxQuotedLength = 40;

Result<std::int64_t> parse_number(std::string_view text, std::int64_t minimum, std::int64_t maximum) {
  const std::optional<std::int64_t> number = parse_integer<std::int64_t>(text);
  if (number >= minimum && number <= maximum) return *number;
  return make_error("{:?} is not an integer from {} to {}", text.substr(0, kMaxQuotedLength), minimum, maximum);
}

template <auto kMember>
Result<bool> read_count(std::string_view text, MediaOptions& options) {
  return parse_number(text, 0, UINT32_MAX).map([&](std::uint32_t number) { return options.*kMember = number, true; });
}

// Like rtpengine, this takes 0 for the default, and the nearest valid duration for another one.
template <auto kMember>
Result<bool> read_digit_duration(std::string_view text, MediaOptions& options) {
  return parse_number(text, 0, UINT32_MAX).map([&](std::uint32_t number) {
    if (number != 0) options.*kMember = std::clamp(number, api::kMinDigitDurationMs, api::kMaxDigitDurationMs);
    return true;
  });
}

Result<bool> read_volume(std::string_view text, MediaOptions& options) {
  return parse_number(text, -std::int64_t{api::kMaxDigitVolume}, api::kMaxDigitVolume).map([&](std::int64_t number) {
    options.digit_volume = std::abs(number);
    return true;
  });
}

Result<bool> read_digit_code(std::string_view text, MediaOptions& options) {
  options.digit_code = text.size() == 1 ? api::find_digit_code(text[0]) : parse_integer<std::uint32_t>(text);
  if (options.digit_code && *options.digit_code < api::kDigitKeys.size()) return true;
  return make_error("{:?} is not an integer from 0 to 15 or one of the keys {}", text.substr(0, kMaxQuotedLength),
                    api::kDigitKeys);
}

Result<bool> read_file(std::string_view text, MediaOptions& options) {
  options.file = text;
  return api::validate_file_path(text).map([] { return true; });
}

Result<bool> read_label(std::string_view text, MediaOptions& options) {
  options.label = text;
  return true;
}

Result<bool> read_address(std::string_view text, MediaOptions& options) {
  const auto address = parse_ipv4_address(text);
  if (!address) return make_error("{:?} is not an IPv4 address", text.substr(0, kMaxQuotedLength));
  options.address = *address;
  return true;
}

// The other values select among the flows of a party, and each party has one.
Result<bool> read_all(std::string_view text, MediaOptions& options) {
  const std::string value = normalize_name(text);
  if (value == "except-offer-answer") return make_error("{:?} selects no flow", value);
  options.selects_all = value == "all";
  return options.selects_all || value == "none" || value == "offer-answer" || value == "flows";
}

// The modes that replace a digit drop it here.
Result<bool> read_block_mode(std::string_view text, MediaOptions& options) {
  const std::string mode = normalize_name(text);
  options.disables_block = mode == "off";
  return options.disables_block || mode == "drop";
}

Result<bool> refuse_source(std::string_view /*text*/, MediaOptions& /*options*/) {
  return make_error("only a file can be played");
}

Result<bool> refuse_trigger(std::string_view /*text*/, MediaOptions& /*options*/) {
  return make_error("DTMF triggers are not supported");
}

const NameTable<KeyReader> kKeyReaders = {{"all", read_all},
                                          {"label", read_label},
                                          {"from-label", read_label},
                                          {"address", read_address},
                                          {"file", read_file},
                                          {"blob", refuse_source},
                                          {"db-id", refuse_source},
                                          {"repeat-times", read_count<&MediaOptions::repeat_count>},
                                          {"repeat-duration", read_count<&MediaOptions::repeat_duration_ms>},
                                          {"start-pos", read_count<&MediaOptions::start_sample>},
                                          {"code", read_digit_code},
                                          {"digit", read_digit_code},
                                          {"duration", read_digit_duration<&MediaOptions::digit_duration_ms>},
                                          {"pause", read_digit_duration<&MediaOptions::digit_pause_ms>},
                                          {"volume", read_volume},
                                          {"dtmf-security", read_block_mode},
                                          {"trigger", refuse_trigger},
                                          {"trigger-end", refuse_trigger},
                                          {"end-trigger", refuse_trigger}};

}  // namespace

Result<bool> MediaOptions::read_key(std::string_view key, std::string_view value) {
  const std::optional<KeyReader> read_value = find_value(kKeyReaders, key);
  if (!read_value) return false;
  return (*read_value)(value, *this).map_error([key](const std::string& reason) {
    return fmt::format("{}: {}", key, reason);
  });
}

bool MediaOptions::read_flag(std::string_view flag) {
  selects_all |= flag == "all";
  is_directional |= flag == "directional";
  // A playback always replaces the peer's audio.
  return flag == "all" || flag == "directional" || flag == "block-egress";
}

}  // namespace pomona::ng
