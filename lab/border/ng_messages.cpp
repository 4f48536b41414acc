#include "lab/border/ng_messages.hpp"

#include <boost/json/monotonic_resource.hpp>

#include "common/text.hpp"
#include "ng/bencode.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

struct Format {
  std::uint8_t payload_type = 0;
  std::string_view encoding;
  std::string_view parameters;
};

// What an offer lists after the call's codec, and no answer accepts. No load call has these dynamic payload types.
constexpr std::array<Format, 3> kTrunkFormats{{{0, "PCMU/8000"}, {8, "PCMA/8000"}, {18, "G729/8000", "annexb=no"}}};
constexpr std::array<Format, 9> kVolteFormats{{
    {110, "EVS/16000", "br=5.9-24.4;bw=nb-swb;ch-aw-recv=-1"},
    {116, "AMR-WB/16000/1", "mode-change-capability=2;max-red=220"},
    {107, "AMR-WB/16000/1", "octet-align=1;mode-change-capability=2;max-red=220"},
    {118, "AMR/8000/1", "mode-change-capability=2;max-red=220"},
    {117, "AMR/8000/1", "octet-align=1;mode-change-capability=2;max-red=220"},
    {9, "G722/8000"},
    {0, "PCMU/8000"},
    {8, "PCMA/8000"},
    {112, "telephone-event/16000", "0-15"},
}};

std::uint64_t compute_token(const CallProfile& profile, std::uint64_t purpose) {
  return (std::uint64_t{to_underlying(profile.call)} * 8 + purpose + 1) * 0x9e3779b97f4a7c15U;
}

std::string format_sdp(const CallProfile& call, std::uint32_t leg_index, Signaling signaling, Endpoint endpoint) {
  const CallProfile profile = get_leg_profile(call, leg_index);
  std::string payload_types;
  std::string attributes;
  std::vector<std::string_view> used_names;
  const auto add_format = [&](const Format& format) {
    fmt::format_to(std::back_inserter(payload_types), " {}", format.payload_type);
    fmt::format_to(std::back_inserter(attributes), "a=rtpmap:{} {}\r\n", format.payload_type, format.encoding);
    if (format.parameters.empty()) return;
    fmt::format_to(std::back_inserter(attributes), "a=fmtp:{} {}\r\n", format.payload_type, format.parameters);
  };
  const auto add_codec = [&](const sdp::CodecInfo& codec) {
    used_names.push_back(codec.name);
    add_format({codec.payload_type,
                fmt::format("{}/{}{}", codec.name, codec.clock_rate, codec.channel_count == 2 ? "/2" : ""),
                codec.name == "AMR-WB" ? "octet-align=1" : ""});
  };
  const sdp::CodecInfo& codec = sdp::kCodecs[profile.codec_index];
  add_codec(codec);
  if (profile.irregularities.packets_per_codec > 0) add_codec(sdp::kCodecs[profile.irregularities.other_codec_index]);
  add_format({sdp::kDefaultDtmfPayloadType, fmt::format("telephone-event/{}", codec.clock_rate), "0-15"});
  if (profile.peer_codec_index) used_names.push_back(sdp::kCodecs[*profile.peer_codec_index].name);
  if (codec.clock_rate == 16000) used_names.emplace_back("telephone-event");
  if (leg_index == 0) {
    using Formats = std::span<const Format>;
    for (const Format& format : signaling == Signaling::ng_volte ? Formats(kVolteFormats) : Formats(kTrunkFormats)) {
      if (std::ranges::count(used_names, format.encoding.substr(0, format.encoding.find('/'))) == 0) add_format(format);
    }
  }
  return fmt::format(
      "v=0\r\no=- {0} 1 IN IP4 {1}\r\ns=-\r\nc=IN IP4 {1}\r\nt=0 0\r\nm=audio {2} RTP/AVP{3}\r\n{4}a=ptime:{5}\r\n"
      "a=sendrecv\r\n",
      compute_token(profile, 4 + leg_index) >> 32, pomona::to_string(endpoint.address), endpoint.port, payload_types,
      attributes, profile.ptime_ms);
}

std::vector<std::string> list_offer_flags(const CallProfile& profile) {
  std::vector<std::string> flags{"tentative"};
  if (!profile.is_direct) flags.emplace_back("route=engine");
  if (profile.cost != 1) flags.push_back(fmt::format("cost={}", profile.cost));
  if (profile.is_emergency) flags.emplace_back("emergency");
  if (profile.is_recorded) flags.emplace_back("record-call");
  if (profile.peer_codec_index)
    flags.push_back(fmt::format("codec-transcode-{}", sdp::kCodecs[*profile.peer_codec_index].name));
  return flags;
}

std::optional<Endpoint> find_sdp_endpoint(std::string_view sdp) {
  const auto find_value = [sdp](std::string_view prefix) {
    const std::size_t position = sdp.find(prefix);
    const std::string_view text = position == std::string_view::npos ? "" : sdp.substr(position + prefix.size());
    return text.substr(0, text.find_first_of(" \r"));
  };
  const auto endpoint = parse_endpoint(fmt::format("{}:{}", find_value("\nc=IN IP4 "), find_value("\nm=audio ")));
  return endpoint && endpoint->port != 0 ? std::optional(*endpoint) : std::nullopt;
}

// Only the first offer has a result of its own for a refusal, so that of another command shows only in its reason.
bool is_refusal(std::string_view reason) {
  constexpr auto kPhrases = std::to_array<std::string_view>(
      {"too many requests", "queue is full", "commands are in progress", "refused before", "does not have the log",
       "no confirmed standby", "journal cannot be saved", "outcome is unknown", "no free capacity", "no engine",
       "no other could take it", "would exceed", "claim"});
  return std::ranges::any_of(
      kPhrases, [reason](std::string_view phrase) { return reason.find(phrase) != std::string_view::npos; });
}

}  // namespace

std::string format_ng_call_id(const CallProfile& profile) {
  // ng has no engine_parameters, so the reference engine reads the profile from the identifier.
  return fmt::format("{}.{}", format_call_id(profile.call),
                     profile.is_forwarded ? fmt::format("{:016x}@sbc1.pocatel.example", compute_token(profile, 0))
                                          : format_call_profile(profile));
}

std::string format_ng_request(SipMessage message, const CallProfile& profile, Signaling signaling,
                              std::span<const Endpoint> endpoints) {
  std::string text = fmt::format("{} d8:supportsl10:load limite", to_underlying(make_cookie(profile.call, message)));
  const auto add_strings = [&](const auto&... values) {
    (fmt::format_to(std::back_inserter(text), "{}:{}", std::string_view(values).size(), values), ...);
  };
  const auto format_token = [&](std::uint64_t purpose) {
    return fmt::format("{:016x}", compute_token(profile, purpose));
  };
  const bool is_bye = message == SipMessage::bye;
  const bool is_response = message == SipMessage::ringing || message == SipMessage::success;
  add_strings("call-id", format_ng_call_id(profile), "sip-method", is_bye ? "BYE" : "INVITE", "cseq",
              is_bye ? "2" : "1");
  // The module swaps the tags in a query for a response.
  const bool swaps_tags = message == SipMessage::ringing;
  add_strings("from-tag", format_token(swaps_tags ? 2 : 1));
  if (is_bye || is_response) add_strings("to-tag", format_token(swaps_tags ? 1 : 2));
  if (!is_bye) add_strings("via-branch", "z9hG4bK" + format_token(3));
  if (is_response) add_strings("fork-branch", format_token(6) + format_token(7));
  fmt::format_to(std::back_inserter(text), "13:received-froml3:IP4");
  add_strings(pomona::to_string(endpoints[is_response ? 1 : 0].address));
  text += 'e';
  switch (message) {
    case SipMessage::invite:
      add_strings("command", "offer", "label", "caller", "sdp", format_sdp(profile, 0, signaling, endpoints[0]));
      text += "7:replacel6:origine5:flagsl";
      for (const std::string& flag : list_offer_flags(profile)) add_strings(flag);
      text += 'e';
      break;
    case SipMessage::ringing:
      add_strings("command", "query", "sip-code", "180");
      break;
    case SipMessage::success:
      add_strings("command", "answer", "sip-code", "200", "label", "callee", "sdp",
                  format_sdp(profile, 1, signaling, endpoints[1]));
      text += "7:replacel6:origine";
      break;
    case SipMessage::failure:
      add_strings("command", "delete", "sip-code", "500");
      break;
    case SipMessage::bye:
      add_strings("command", "delete");
      break;
  }
  return text += 'e';
}

std::optional<NgReply> parse_ng_reply(std::string_view datagram) {
  const std::optional<std::uint64_t> cookie = parse_integer<std::uint64_t>(take_field(datagram, ' '));
  if (!cookie) return std::nullopt;
  NgReply reply{.cookie = NgCookie{*cookie}, .status = 500};
  std::array<unsigned char, 16384> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  const Result<boost::json::value> document = ng::decode_bencode(datagram, &memory);
  if (!document || !document->is_object()) return reply;
  const auto get_string = [&](std::string_view key) {
    const boost::json::value* value = document->get_object().if_contains(key);
    return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : "";
  };
  const std::string_view result = get_string("result");
  const std::string_view problem = get_string(result == "ok" ? "warning" : "error-reason");
  if (problem == "Unknown call-id" || problem.starts_with("Call-ID not found")) {
    reply.status = 404;
  } else if (result == "ok") {
    reply.status = 200;
  } else if (result == "load limit" || (get_sip_message(reply.cookie) != SipMessage::invite && is_refusal(problem))) {
    reply.status = 503;
  }
  if (const std::string_view sdp = get_string("sdp"); !sdp.empty()) reply.virtual_endpoint = find_sdp_endpoint(sdp);
  reply.engine_index = parse_engine_index(get_string("engine"));
  return reply;
}

}  // namespace pomona::lab
