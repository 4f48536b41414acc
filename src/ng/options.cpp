#include "ng/options.hpp"

#include <absl/strings/str_replace.h>

#include <span>

#include "api/call_validation.hpp"
#include "ng/name_table.hpp"
#include "sdp/codecs.hpp"

namespace pomona::ng {
namespace {

constexpr std::size_t kMaxQuotedLength = 60;

const NameTable<bool Options::*> kFlags = {{"replace-origin", &Options::replaces_origin},
                                           {"replace-sdp-version", &Options::replaces_version},
                                           {"single-codec", &Options::keeps_single_codec},
                                           {"sdes-off", &Options::removes_keys},
                                           {"sdes-no", &Options::removes_keys},
                                           {"sdes-disable", &Options::removes_keys},
                                           {"supports-load-limit", &Options::supports_load_limit},
                                           {"fatal", &Options::is_fatal},
                                           {"refuse-lost-answer", &Options::refuses_lost_answer},
                                           {"pause", &Options::asks_for_pause},
                                           {"pause-yes", &Options::asks_for_pause},
                                           {"pause-on", &Options::asks_for_pause},
                                           {"pause-true", &Options::asks_for_pause},
                                           {"provisional", &Options::is_provisional},
                                           {"tentative", &Options::is_tentative},
                                           {"final", &Options::is_final},
                                           {"probe", &Options::is_probe},
                                           {"new-call", &Options::is_new_call},
                                           {"expect-refusal", &Options::expects_refusal},
                                           {"emergency", &Options::is_emergency},
                                           {"shares-endpoint", &Options::shares_endpoints}};

const NameTable<bool RtcpMuxOptions::*> kRtcpMuxFlags = {{"rtcp-mux-offer", &RtcpMuxOptions::offers},
                                                         {"rtcp-mux-require", &RtcpMuxOptions::offers},
                                                         {"rtcp-mux-accept", &RtcpMuxOptions::accepts},
                                                         {"rtcp-mux-demux", &RtcpMuxOptions::demultiplexes},
                                                         {"rtcp-mux-reject", &RtcpMuxOptions::rejects}};

const NameTable<std::pair<std::optional<bool> Options::*, bool>> kSwitchFlags = {
    {"record-call", {&Options::records, true}},
    {"record-call-yes", {&Options::records, true}},
    {"record-call-on", {&Options::records, true}},
    {"record-call-no", {&Options::records, false}},
    {"record-call-off", {&Options::records, false}},
    {"route-engine", {&Options::requires_engine, true}},
    {"route-auto", {&Options::requires_engine, false}},
    {"rtp/avp", {&Options::is_avpf, false}},
    {"avp", {&Options::is_avpf, false}},
    {"rtp/avpf", {&Options::is_avpf, true}},
    {"avpf", {&Options::is_avpf, true}}};

// Each value is the feature that the flag requires.
const NameTable<std::string_view> kRefusedFlags = {
    {"rtp/savp", "SRTP"},   {"rtp/savpf", "SRTP"},      {"udp/tls/rtp/savp", "SRTP"}, {"udp/tls/rtp/savpf", "SRTP"},
    {"srtp", "SRTP"},       {"dtls", "SRTP"},           {"webrtc", "SRTP"},           {"address-family-ip6", "IPv6"},
    {"ice-force", "ICE"},   {"ice-force-relay", "ICE"}, {"t.38-decode", "T.38"},      {"t.38-force", "T.38"},
    {"t38-decode", "T.38"}, {"t38-force", "T.38"}};

const NameTable<std::vector<CodecOption> CodecOptions::*> kCodecFlagPrefixes = {
    {"codec-strip-", &CodecOptions::stripped},   {"codec-mask-", &CodecOptions::masked},
    {"codec-consume-", &CodecOptions::consumed}, {"codec-except-", &CodecOptions::excepted},
    {"codec-offer-", &CodecOptions::offered},    {"codec-transcode-", &CodecOptions::transcoded},
    {"transcode-", &CodecOptions::transcoded},   {"codec-accept-", &CodecOptions::accepted}};

struct IntegerOption {
  std::optional<std::uint32_t> Options::*member;
  std::uint32_t minimum;
  std::uint32_t maximum;
};

// The first match counts.
const NameTable<IntegerOption> kIntegerFlagPrefixes = {
    {"cost-", {&Options::cost, 1, api::kMaxCost}},
    {"limit-", {&Options::list_limit, 1, UINT32_MAX}},
    {"ptime-reverse-", {&Options::reverse_ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs}},
    {"reverse-ptime-", {&Options::reverse_ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs}},
    {"ptime-", {&Options::ptime_ms, sdp::kMinPtimeMs, sdp::kMaxPtimeMs}}};

// These ask for what Pomona always does, or do not affect media. One that ends with a hyphen is a prefix.
constexpr auto kSatisfiedFlags = std::to_array<std::string_view>({
    "",
    "rtp",
    "address-family-ip4",
    "trust-address",
    "strict-source",
    "port-latching",
    "endpoint-learning-off",
    "ice-remove",
    "ice-reject",
    "reject-ice",
    "ice-lite-off",
    "replace-session-connection",
    "replace-zero-address",
    "no-rtcp-attribute",
    "allow-asymmetric-codecs",
    "no-jitter-buffer",
    "inject-dtmf",
    "delete-delay-0",
    "drop-traffic-stop",
    "dtls-",
    "pad-crypto",
    "reset",
    "unidirectional",
    "debug",
    "debugging",
    "no-redis-update",
    "supports-",
    // The proxy's module reads these itself.
    "to-tag",
    "no-from-tag",
    "directional",
    "force",
    "force-answer",
    "via-branch-",
});

bool is_satisfied(std::string_view flag) {
  return std::ranges::any_of(kSatisfiedFlags, [flag](std::string_view entry) {
    return entry.ends_with('-') ? flag.starts_with(entry) : flag == entry;
  });
}

// Parses NAME/CLOCK_RATE/CHANNELS/BITRATE/PTIME/FMTP/ENCODER_OPTIONS, of which only the name is required. Returns false
// if a part is not honored.
bool read_codec_option(std::string_view text, CodecOption& option) {
  option.name = normalize_name(take_field(text, '/'));
  if (option.name == "full") option.name = "all";
  option.clock_rate = parse_integer<std::uint32_t>(take_field(text, '/'));
  take_field(text, '/');
  const std::string_view bit_rate = take_field(text, '/');
  const std::string_view ptime = take_field(text, '/');
  option.format_parameters = absl::StrReplaceAll(std::string(take_field(text, '/')), {{"--", "="}, {"..", " "}});
  const sdp::CodecInfo* info = sdp::find_codec(option.name);
  const bool has_valid_clock_rate = info == nullptr || option.clock_rate.value_or(info->clock_rate) == info->clock_rate;
  return has_valid_clock_rate && bit_rate.empty() && ptime.empty() && text.empty();
}

// Returns whether `flag`, the normalized `text`, is honored.
Result<bool> read_flag_with_value(std::string_view flag, std::string_view text, Options& options) {
  for (const auto& [prefix, member] : kCodecFlagPrefixes) {
    if (!flag.starts_with(prefix)) continue;
    if (!std::ranges::all_of(text, absl::ascii_isprint)) {
      return make_error("option {:?} is not printable ASCII", text.substr(0, kMaxQuotedLength));
    }
    return read_codec_option(text.substr(prefix.size()), (options.codecs.*member).emplace_back());
  }
  for (const auto& [prefix, option] : kIntegerFlagPrefixes) {
    if (!flag.starts_with(prefix)) continue;
    const auto number = options.*option.member = parse_integer<std::uint32_t>(text.substr(prefix.size()));
    if (number >= option.minimum && number <= option.maximum) return true;
    return make_error("{}: {:?} is not an integer from {} to {}", prefix.substr(0, prefix.size() - 1),
                      text.substr(prefix.size(), kMaxQuotedLength), option.minimum, option.maximum);
  }
  return false;
}

std::optional<int> find_group(std::string_view name) {
  const auto is_prefix = [&](const auto& entry) { return name.starts_with(entry.first); };
  if (std::ranges::any_of(kCodecFlagPrefixes, is_prefix) || name == "always-transcode" || name == "single-codec")
    return kCodecGroup;
  if (name.starts_with("ptime-") || name.starts_with("reverse-ptime-")) return kPtimeGroup;
  if (find_value(kRtcpMuxFlags, name)) return kRtcpMuxGroup;
  if (const auto setting = find_value(kSwitchFlags, name); setting && setting->first == &Options::is_avpf)
    return kProfileGroup;
  return find_value(kFlags, name) == &Options::removes_keys ? std::optional(kKeyGroup) : std::nullopt;
}

}  // namespace

std::string normalize_name(std::string_view text) {
  std::string name(text);
  for (char& character : name) {
    character = character == ' ' || character == '_' || character == '=' ? '-' : absl::ascii_tolower(character);
  }
  return name;
}

Result<> Options::add_flag(std::string_view text) {
  if (++flag_count > kMaxOptionCount) return make_error("the request has more than {} options", kMaxOptionCount);
  const std::string flag = normalize_name(text);
  // A proxy's script names the protocol without its key.
  constexpr std::string_view kProtocolPrefix = "transport-protocol-";
  const std::string_view name =
      std::string_view(flag).substr(flag.starts_with(kProtocolPrefix) ? kProtocolPrefix.size() : 0);
  if (const auto member = find_value(kFlags, name)) {
    this->** member = true;
  } else if (const auto mux_member = find_value(kRtcpMuxFlags, name)) {
    rtcp_mux.** mux_member = true;
  } else if (const auto setting = find_value(kSwitchFlags, name)) {
    this->*setting->first = setting->second;
  } else if (const auto feature = find_value(kRefusedFlags, name)) {
    refusal = fmt::format("option {:?}: conversion to {} is not supported", flag, *feature);
  } else if (name == "always-transcode") {
    codecs.accepted.push_back({"all"});
  } else if (!is_satisfied(name)) {
    const Result<bool> is_honored = read_flag_with_value(flag, text, *this);
    if (!is_honored) return tl::make_unexpected(is_honored.error());
    if (!*is_honored) ignored_flags.emplace_back(text.substr(0, kMaxQuotedLength));
  }
  if (const std::optional<int> group = find_group(name)) group_flags[*group].append(text) += '\n';
  return {};
}

void Options::set_recording_metadata(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    encoded += absl::ascii_isprint(byte) ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  if (encoded.size() <= api::kMaxEngineParametersLength) {
    recording_metadata = std::move(encoded);
  } else {
    ignored_flags.push_back(fmt::format("metadata above {} bytes", api::kMaxEngineParametersLength));
  }
}

std::string Options::format_warning() const {
  constexpr std::size_t kMaxListedCount = 16;
  if (ignored_flags.empty()) return "";
  const auto listed = std::span(ignored_flags).first(std::min(ignored_flags.size(), kMaxListedCount));
  return fmt::format("options that are not honored: {:?}{}", fmt::join(listed, ", "),
                     listed.size() < ignored_flags.size() ? " and others" : "");
}

}  // namespace pomona::ng
