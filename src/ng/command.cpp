#include "ng/command.hpp"

#include <boost/json/serialize.hpp>

#include "api/call_validation.hpp"
#include "common/keyed_hash.hpp"
#include "common/text.hpp"
#include "ng/bencode.hpp"
#include "ng/name_table.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

const NameTable<Command::Type> kCommandTypes = {{"ping", Command::Type::ping},
                                                {"offer", Command::Type::offer},
                                                {"answer", Command::Type::answer},
                                                {"delete", Command::Type::delete_call},
                                                {"rollback", Command::Type::rollback},
                                                {"query", Command::Type::query},
                                                {"list", Command::Type::list},
                                                {"start-recording", Command::Type::start_recording},
                                                {"stop-recording", Command::Type::stop_recording},
                                                {"pause-recording", Command::Type::pause_recording},
                                                {"play-media", Command::Type::play_media},
                                                {"stop-media", Command::Type::stop_media},
                                                {"play-dtmf", Command::Type::play_dtmf},
                                                {"block-dtmf", Command::Type::block_dtmf},
                                                {"unblock-dtmf", Command::Type::unblock_dtmf},
                                                {"block-media", Command::Type::block_media},
                                                {"unblock-media", Command::Type::unblock_media}};

// Keys that are not options.
constexpr auto kDescriptiveKeys =
    std::to_array<std::string_view>({"command", "received-from", "to-label", "set-label", "xmlrpc-callback"});

const NameTable<SipKeys::Method> kMethods = {{"", SipKeys::Method::absent},       {"invite", SipKeys::Method::invite},
                                             {"ack", SipKeys::Method::ack},       {"prack", SipKeys::Method::prack},
                                             {"update", SipKeys::Method::update}, {"bye", SipKeys::Method::bye}};

Result<> read_sip_method(std::string_view text, SipKeys& sip) {
  sip.method = find_value(kMethods, normalize_name(text)).value_or(SipKeys::Method::other);
  return {};
}

Result<> read_cseq(std::string_view text, SipKeys& sip) {
  sip.cseq = parse_integer<std::uint32_t>(text);
  if (!sip.cseq) return make_error("cseq: {:?} is not an integer from 0 to {}", text.substr(0, 40), UINT32_MAX);
  return {};
}

Result<> read_sip_code(std::string_view text, SipKeys& sip) {
  // These are the values of a script's variable in a request.
  if (text.empty() || text == "0" || text == "<null>") return {};
  sip.status_code = parse_integer<std::uint32_t>(text);
  sip.is_response = true;
  if (sip.status_code >= 100U && sip.status_code <= 699U) return {};
  return make_error("sip-code: {:?} is not an integer from 100 to 699", text.substr(0, 40));
}

template <std::uint64_t SipKeys::*kField>
Result<> read_fork_key(std::string_view text, SipKeys& sip) {
  static const KeyedHash hash("", "fork-branch");
  sip.*kField = hash.compute_tag(to_bytes(text));
  return {};
}

Result<> read_sip_message_type(std::string_view text, SipKeys& sip) {
  if (normalize_name(text) == "sip-reply") sip.is_response = true;
  return {};
}

const NameTable<Result<> (*)(std::string_view, SipKeys&)> kSipKeyReaders = {
    {"sip-method", read_sip_method},
    {"cseq", read_cseq},
    {"sip-code", read_sip_code},
    {"fork-branch", read_fork_key<&SipKeys::fork_hash>},
    {"fork-contact", read_fork_key<&SipKeys::contact_hash>},
    {"sip-message-type", read_sip_message_type}};

// A SIP key, or one of a media command, may also be a flag of the form KEY=VALUE.
Result<> read_flag(std::string_view flag, Command& command) {
  if (flag.find('=') != std::string_view::npos) {
    std::string_view value = flag;
    const std::string key = normalize_name(take_field(value, '='));
    if (const auto read_value = find_value(kSipKeyReaders, key)) return (*read_value)(value, command.sip);
    const Result<bool> is_read = command.is_media_command() ? command.media.read_key(key, value) : false;
    if (!is_read || *is_read) return is_read.map([](bool) {});
  }
  if (command.is_media_command() && command.media.read_flag(normalize_name(flag))) return {};
  return command.options.add_flag(flag);
}

std::string* find_text_field(std::string_view key, Command& command) {
  const NameTable<std::string*> fields = {{"sdp", &command.sdp},
                                          {"call-id", &command.call_id},
                                          {"from-tag", &command.keys.from_tag},
                                          {"to-tag", &command.keys.to_tag},
                                          {"via-branch", &command.keys.via_branch}};
  return find_value(fields, key).value_or(nullptr);
}

std::string make_flag_prefix(std::string_view key) { return key == "flags" ? "" : std::string(key) + '-'; }

// Commas separate the values, unless they can belong to a codec's format parameters.
Result<> read_flag_values(const std::string& prefix, std::string_view values, Command& command) {
  if (values.find('/') != std::string_view::npos) return read_flag(prefix + std::string(values), command);
  while (!values.empty()) {
    if (auto result = read_flag(prefix + std::string(take_field(values, ',')), command); !result) return result;
  }
  return {};
}

// ng has a nested and a flat form of most options: {"codec": {"mask": ["all"]}} is the flag "codec-mask-all".
Result<> read_flags(const std::string& prefix, const json::value& value, Command& command) {
  if (const json::string* text = value.if_string()) return read_flag_values(prefix, *text, command);
  if (value.is_primitive()) return command.options.add_flag(prefix + json::serialize(value));
  if (const json::array* elements = value.if_array()) {
    for (const json::value& element : *elements) {
      if (auto result = read_flags(prefix, element, command); !result) return result;
    }
    return {};
  }
  for (const auto& member : value.get_object()) {
    if (auto result = read_flags(prefix + make_flag_prefix(member.key()), member.value(), command); !result)
      return result;
  }
  return {};
}

Result<> read_member(std::string_view key, const json::value& value, Command& command) {
  if (command.is_media_command()) {
    const Result<bool> is_read =
        command.media.read_key(key, value.is_string() ? std::string(value.get_string()) : json::serialize(value));
    if (!is_read || *is_read) return is_read.map([](bool) {});
  }
  const bool is_to_label = key == "to-label" && command.type == Command::Type::offer;
  if (!is_to_label && std::ranges::count(kDescriptiveKeys, key) > 0) return {};
  if (const auto read_value = find_value(kSipKeyReaders, key)) {
    if (value.is_string()) return (*read_value)(value.get_string(), command.sip);
    if (value.is_number()) return (*read_value)(json::serialize(value), command.sip);
    return make_error("{}: {:?} is not a string or an integer", key, json::serialize(value).substr(0, 40));
  }
  if (key == "metadata" && value.is_string()) {
    command.options.set_recording_metadata(value.get_string());
    return {};
  }
  if (key == "label" || key == "from-label" || is_to_label) {
    if (value.is_string() && api::validate_identifier(key, value.get_string())) {
      (is_to_label ? command.options.to_label : command.options.label) = std::string_view(value.get_string());
    } else if (value != "") {
      command.options.ignored_flags.emplace_back("a label that is not up to 256 printable ASCII characters");
    }
    return {};
  }
  std::string* field = find_text_field(key, command);
  if (field == nullptr) return read_flags(make_flag_prefix(key), value, command);
  if (!value.is_string()) return make_error("{}: {:?} is not a string", key, json::serialize(value).substr(0, 40));
  *field = std::string_view(value.get_string());
  return field == &command.sdp || field->empty() ? Result<>() : api::validate_identifier(key, *field);
}

Result<> read_script_word(std::string_view word, Command& command) {
  std::string_view value = word;
  const std::string key = normalize_name(take_field(value, '='));
  if (key == "rtpp-flags") return make_error("rtpp-flags: the key rtpp-flags cannot be nested");
  command.media.is_directional |= key == "from-tag";
  // The value of via-branch only tells the proxy which header to read.
  const bool is_member = !value.empty() && key != "via-branch" && key.find('/') == std::string::npos;
  return is_member ? read_member(key, json::value(value), command) : read_flag(word, command);
}

// The key "rtpp-flags" holds the flags of a proxy's script, unparsed: words, KEY=VALUE and KEY=[MORE FLAGS].
Result<> read_script_flags(std::string_view text, Command& command) {
  command.media.has_script_flags = true;
  std::vector<std::string> prefixes = {""};
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find_first_of(" \t\r\n[]"));
    const char delimiter = word.size() < text.size() ? text[word.size()] : ' ';
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    const std::string flag = prefixes.back() + std::string(word == "flags=" ? "" : word);
    if (delimiter == '[') {
      if (prefixes.size() == kMaxNestingDepth) return make_error("rtpp-flags: over {} levels", kMaxNestingDepth);
      prefixes.push_back(flag);
      continue;
    }
    if (auto result = word.empty() ? Result<>() : read_script_word(flag, command); !result) return result;
    if (delimiter == ']' && prefixes.size() > 1) prefixes.pop_back();
  }
  return {};
}

std::optional<std::string_view> find_missing_key(const Command& command) {
  using enum Command::Type;
  if (command.type != ping && command.type != list && command.call_id.empty()) return "call-id";
  if (command.has_sdp() && command.keys.from_tag.empty()) return "from-tag";
  if (command.type == answer && command.keys.to_tag.empty()) return "to-tag";
  if (command.has_sdp() && command.sdp.empty()) return "sdp";
  if (command.type == play_media && command.media.file.empty()) return "file";
  if (command.type == play_dtmf && !command.media.digit_code) return "code";
  if (command.has_sip_keys() && !command.sip.cseq) return "cseq";
  if (command.options.expects_refusal && !command.has_sip_keys()) return "sip-method";
  if (command.has_sdp() && command.has_sip_keys() && command.sip.is_response && !command.sip.status_code)
    return "sip-code";
  return std::nullopt;
}

}  // namespace

DialogKeys Command::get_header_keys() const {
  const bool is_swapped = sip.is_response ? type == Type::offer || type == Type::query : type == Type::answer;
  return is_swapped ? DialogKeys{keys.to_tag, keys.from_tag, keys.via_branch} : keys;
}

Result<Command> parse_command(const json::object& dictionary) {
  const json::value* name = dictionary.if_contains("command");
  if (name == nullptr || !name->is_string()) return make_error("command: required string is missing");
  const auto type = find_value(kCommandTypes, normalize_name(name->get_string()));
  if (!type) return make_error("Unrecognized command {:?}", std::string_view(name->get_string()).substr(0, 40));
  Command command{.type = *type};
  for (const auto& member : dictionary) {
    const std::string key = normalize_name(member.key());
    const Result<> result = key == "rtpp-flags" && member.value().is_string()
                                ? read_script_flags(member.value().get_string(), command)
                                : read_member(key, member.value(), command);
    if (!result) return tl::make_unexpected(result.error());
  }
  if (const auto key = find_missing_key(command)) return make_error("{}: required string is missing", *key);
  if (type == Command::Type::stop_recording && command.options.asks_for_pause)
    command.type = Command::Type::pause_recording;
  if (command.type == Command::Type::start_recording) command.options.records = true;
  if (command.type == Command::Type::stop_recording) command.options.records = false;
  return command;
}

}  // namespace pomona::ng
