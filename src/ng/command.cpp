#include "ng/command.hpp"

#include <boost/json/serialize.hpp>

#include "api/call_validation.hpp"
#include "common/text.hpp"

#include "control/requests.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

template <typename Value>
using NameTable = std::initializer_list<std::pair<std::string_view, Value>>;

const NameTable<Command::Type> kCommandTypes = {{"ping", Command::Type::ping},
                                                {"offer", Command::Type::offer},
                                                {"answer", Command::Type::answer},
                                                {"delete", Command::Type::delete_call},
                                                {"query", Command::Type::query},
                                                {"list", Command::Type::list},
                                                {"start-recording", Command::Type::start_recording},
                                                {"stop-recording", Command::Type::stop_recording}};

const NameTable<std::string Command::*> kIdentifierKeys = {{"call-id", &Command::call_id},
                                                           {"from-tag", &Command::from_tag},
                                                           {"to-tag", &Command::to_tag},
                                                           {"via-branch", &Command::via_branch}};

const NameTable<bool Command::*> kFlags = {{"replace-origin", &Command::replaces_origin},
                                           {"supports-load-limit", &Command::supports_load_limit},
                                           {"fatal", &Command::is_fatal},
                                           {"provisional", &Command::is_provisional},
                                           {"final", &Command::is_final},
                                           {"emergency", &Command::is_emergency},
                                           {"shares-endpoint", &Command::shares_endpoints}};

const NameTable<bool RtcpMuxOptions::*> kRtcpMuxFlags = {{"rtcp-mux-offer", &RtcpMuxOptions::offers},
                                                         {"rtcp-mux-require", &RtcpMuxOptions::offers},
                                                         {"rtcp-mux-accept", &RtcpMuxOptions::accepts},
                                                         {"rtcp-mux-demux", &RtcpMuxOptions::demultiplexes},
                                                         {"rtcp-mux-reject", &RtcpMuxOptions::rejects}};

const NameTable<bool> kRecordFlags = {{"record-call", true},
                                      {"record-call-yes", true},
                                      {"record-call-on", true},
                                      {"record-call-no", false},
                                      {"record-call-off", false}};

const NameTable<std::vector<std::string> CodecOptions::*> kCodecFlagPrefixes = {
    {"codec-strip-", &CodecOptions::stripped}, {"codec-mask-", &CodecOptions::masked},
    {"codec-consume-", &CodecOptions::masked}, {"codec-except-", &CodecOptions::excepted},
    {"codec-offer-", &CodecOptions::offered},  {"codec-transcode-", &CodecOptions::transcoded}};

// Each value is the feature that the flag requires.
const NameTable<std::string_view> kUnsupportedFlags = {{"transport-protocol-rtp/savp", "SRTP"},
                                                       {"transport-protocol-rtp/savpf", "SRTP"},
                                                       {"transport-protocol-udp/tls/rtp/savp", "SRTP"},
                                                       {"transport-protocol-udp/tls/rtp/savpf", "SRTP"},
                                                       {"address-family-ip6", "IPv6"},
                                                       {"ice-force", "ICE"},
                                                       {"ice-force-relay", "ICE"},
                                                       {"t.38-decode", "T.38"},
                                                       {"t.38-force", "T.38"}};

template <typename Value>
std::optional<Value> find_value(const NameTable<Value>& table, std::string_view name) {
  for (const auto& [entry_name, value] : table) {
    if (entry_name == name) return value;
  }
  return std::nullopt;
}

// Clients write multi-word names with spaces, hyphens or underscores, and in either case.
std::string normalize_name(std::string_view text) {
  std::string name(text);
  for (char& character : name) character = character == ' ' || character == '_' ? '-' : absl::ascii_tolower(character);
  return name;
}

void read_flag(std::string_view flag, Command& command) {
  if (const auto member = find_value(kFlags, flag)) command.** member = true;
  if (const auto member = find_value(kRtcpMuxFlags, flag)) command.rtcp_mux.** member = true;
  if (const auto records = find_value(kRecordFlags, flag)) command.records = records;
  if (const auto feature = find_value(kUnsupportedFlags, flag)) {
    command.refusal = fmt::format("option {:?}: {} is not supported", flag, *feature);
  }
  for (const auto& [prefix, member] : kCodecFlagPrefixes) {
    if (flag.starts_with(prefix)) (command.codecs.*member).emplace_back(flag.substr(prefix.size()));
  }
}

// ng has a nested and a flat form of most options: {"codec": {"mask": ["all"]}} is the flag "codec-mask-all".
void read_flags(const std::string& prefix, const json::value& value, Command& command) {
  if (const json::string* text = value.if_string()) {
    read_flag(prefix + normalize_name(*text), command);
  } else if (const json::array* elements = value.if_array()) {
    for (const json::value& element : *elements) read_flags(prefix, element, command);
  } else if (const json::object* members = value.if_object()) {
    for (const auto& member : *members)
      read_flags(prefix + normalize_name(member.key()) + '-', member.value(), command);
  }
}

// Kamailio sends the numbers of a script as strings.
Result<std::uint32_t> read_positive_integer(std::string_view key, const json::value& value, std::uint32_t maximum) {
  const std::string text = value.is_string() ? std::string(value.get_string()) : json::serialize(value);
  const auto number = parse_integer<std::uint32_t>(text);
  if (number >= 1U && number <= maximum) return *number;
  return make_error("{}: {:?} is not an integer from 1 to {}", key, text.substr(0, 40), maximum);
}

Result<> read_member(const std::string& key, const json::value& value, Command& command);

// The key "rtpp-flags" holds the flags of a proxy's script, unparsed: words and KEY=VALUE pairs.
Result<> read_script_flags(std::string_view text, Command& command) {
  while (!text.empty()) {
    std::string_view value = take_word(text);
    const std::string key = normalize_name(take_field(value, '='));
    if (value.empty()) {
      read_flag(key, command);
      read_flag("transport-protocol-" + (key == "srtp" ? "rtp/savp" : key), command);
    } else if (key == "rtpp-flags") {
      return make_error("rtpp-flags: the key rtpp-flags cannot be nested");
    } else if (key != "via-branch") {
      // The value of via-branch only tells the proxy which header to read.
      if (auto result = read_member(key, json::value(value), command); !result) return result;
    }
  }
  return {};
}

Result<> read_member(const std::string& key, const json::value& value, Command& command) {
  using namespace std::string_view_literals;
  const auto member = key == "sdp"sv ? &Command::sdp : find_value(kIdentifierKeys, key).value_or(nullptr);
  if (member != nullptr) {
    if (!value.is_string()) return make_error("{}: {:?} is not a string", key, json::serialize(value).substr(0, 40));
    const std::string& text = command.*member = std::string_view(value.get_string());
    return member == &Command::sdp || text.empty() ? Result<>() : api::validate_identifier(key, text);
  }
  if (key == "rtpp-flags"sv && value.is_string()) return read_script_flags(value.get_string(), command);
  if (key == "cost"sv) {
    return read_positive_integer(key, value, api::kMaxCost).map([&](std::uint32_t cost) { command.cost = cost; });
  }
  if (key == "limit"sv) {
    return read_positive_integer(key, value, UINT32_MAX).map([&](std::uint32_t limit) {
      command.list_limit = std::min(limit, control::kMaxPageSize);
    });
  }
  if (key != "command"sv && key != "received-from"sv) read_flags(key == "flags"sv ? "" : key + '-', value, command);
  return {};
}

std::optional<std::string_view> find_missing_key(const Command& command) {
  using enum Command::Type;
  const bool has_sdp = command.type == offer || command.type == answer;
  if (command.type != ping && command.type != list && command.call_id.empty()) return "call-id";
  if (has_sdp && command.from_tag.empty()) return "from-tag";
  if (command.type == answer && command.to_tag.empty()) return "to-tag";
  if (has_sdp && command.sdp.empty()) return "sdp";
  return std::nullopt;
}

}  // namespace

Result<Command> parse_command(const json::object& dictionary) {
  const json::value* name = dictionary.if_contains("command");
  if (name == nullptr || !name->is_string()) return make_error("command: required string is missing");
  const auto type = find_value(kCommandTypes, normalize_name(name->get_string()));
  if (!type) return make_error("Unrecognized command {:?}", std::string_view(name->get_string()).substr(0, 40));
  Command command{.type = *type};
  for (const auto& member : dictionary) {
    const Result<> result = read_member(normalize_name(member.key()), member.value(), command);
    if (!result) return tl::make_unexpected(result.error());
  }
  if (const auto key = find_missing_key(command)) return make_error("{}: required string is missing", *key);
  if (type == Command::Type::start_recording) command.records = true;
  if (type == Command::Type::stop_recording) command.records = false;
  return command;
}

}  // namespace pomona::ng
