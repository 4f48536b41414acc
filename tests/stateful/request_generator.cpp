#include "tests/stateful/request_generator.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;

constexpr auto kDynamicFormats = std::to_array<std::pair<std::string_view, int>>({{"telephone-event", 8000},
                                                                                  {"telephone-event", 8000},
                                                                                  {"telephone-event", 48000},
                                                                                  {"opus", 48000},
                                                                                  {"opus", 48000},
                                                                                  {"AMR", 8000},
                                                                                  {"AMR-WB", 16000},
                                                                                  {"EVS", 16000},
                                                                                  {"PCMU", 16000},
                                                                                  {"CN", 16000},
                                                                                  {"red", 8000},
                                                                                  {"X-NSE", 1000}});

}  // namespace

SipMessage RequestGenerator::make_message(const SipHistory& history) {
  if (history.empty()) return make_request(history);
  const SipMessage& previous = is_chosen(4) ? history[pick_index(history.size())] : history.back();
  if (is_chosen(8)) return previous;
  const bool is_open = previous.status_code < 200 && previous.method != "ACK";
  if (is_open && !is_chosen(6)) return make_response(history, previous);
  if (previous.method != "INVITE" || previous.status_code < 200 || is_chosen(4)) return make_request(history);
  return previous.make_ack(previous.status_code == 200 && !is_chosen(3) ? make_sdp(history, previous.sdp) : "");
}

SipMessage RequestGenerator::make_request(const SipHistory& history) {
  const auto cseq = static_cast<std::uint32_t>(history.size() + 1);
  SipMessage request{"INVITE", cseq, {"a", "", fmt::format("branch-{}", cseq)}};
  if (!history.empty() && !is_chosen(15)) {
    request.method = is_chosen(25) ? "BYE" : pick_value({"INVITE", "INVITE", "INVITE", "UPDATE", "PRACK"});
    request.keys.to_tag = is_chosen(8) ? pick_value({"c", "a"}) : "b";
    if (is_chosen(2)) std::swap(request.keys.from_tag, request.keys.to_tag);
  }
  if (request.method != "BYE" && !is_chosen(5)) request.sdp = make_sdp(history);
  return request;
}

SipMessage RequestGenerator::make_response(const SipHistory& history, const SipMessage& request) {
  const int status_code = pick_value({180, 183, 183, 200, 200, 200, 200, 200, 488});
  const bool has_sdp = status_code == 183 || (status_code == 200 && !is_chosen(8));
  const char* const to_tag = is_chosen(6) ? "c" : request.keys.to_tag.empty() ? "b" : "";
  return request.make_response(status_code, has_sdp ? make_sdp(history, request.sdp) : "", to_tag);
}

std::string RequestGenerator::make_sdp(const SipHistory& history, std::string_view offer) {
  if (!history.empty() && is_chosen(5)) {
    const std::string& earlier = history[pick_index(history.size())].sdp;
    if (!earlier.empty()) return earlier;
  }
  std::string text = fmt::format("v=0\no=- 1 {} IN IP4 198.18.0.10\ns=-\nc=IN IP4 198.18.0.10\nt=0 0\n", pick_index(4));
  if (const auto offered = sdp::parse_description(offer); offered && !is_chosen(10)) {
    for (std::uint32_t index = 0; index < offered->get_line_count(); ++index)
      text += make_section(offered->get_media_line(index).type);
    return text;
  }
  for (int count = is_chosen(30) ? 0 : pick_value({1, 1, 1, 1, 1, 2, 2, 3, 5}); count > 0; --count)
    text += make_section(pick_value({"audio", "audio", "audio", "audio", "image", "video"}));
  return text;
}

std::string RequestGenerator::make_section(std::string_view media_type) {
  const std::uint32_t port = is_chosen(10) ? 0 : is_chosen(60) ? 65535 : pick_port();
  std::string text = fmt::format("m={} {} ", media_type, port);
  if (media_type == "image") {
    text += "udptl t38\n";
  } else {
    const bool is_secure = is_chosen(10);
    text += is_secure ? "RTP/SAVP" : is_chosen(20) ? "RTP/AVPF" : "RTP/AVP";
    text += make_formats();
    if (is_secure || is_chosen(10)) text += "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:key\n";
  }
  for (const char* line : {"c=IN IP4 0.0.0.0", "a=sendonly", "a=recvonly", "a=inactive", "a=rtcp-mux", "a=rtcp:4010",
                           "a=ptime:5", "a=ptime:30", "a=ptime:120", "a=maxptime:20", "a=label:1"}) {
    if (is_chosen(16)) text += fmt::format("{}\n", line);
  }
  return text;
}

std::string RequestGenerator::make_formats() {
  std::string types;
  std::string attributes;
  for (int count = pick_value({1, 2, 2, 3, 4, 6}); count > 0; --count) {
    const int type = pick_value({0, 0, 0, 8, 8, 9, 18, 13, 95, 96, 96, 96, 97, 101, 101, 101});
    types += fmt::format(" {}", type);
    if (type < 95 || is_chosen(12)) continue;
    const auto& [name, clock_rate] = kDynamicFormats[pick_index(kDynamicFormats.size())];
    attributes += fmt::format("a=rtpmap:{} {}/{}\n", type, name, clock_rate);
    if (is_chosen(5))
      attributes += fmt::format("a=fmtp:{} {}\n", type, pick_value({"octet-align=1", "mode-set=9", "0/0", "96/101"}));
  }
  return types + '\n' + attributes;
}

json::array RequestGenerator::make_flags() {
  json::array flags;
  while (is_chosen(3)) {
    flags.emplace_back(
        is_chosen(2)
            ? fmt::format("codec-{}-{}",
                          pick_value({"transcode", "transcode", "mask", "strip", "accept", "consume", "offer"}),
                          pick_value({"PCMU", "PCMA", "G722", "G729", "opus", "AMR", "CN", "telephone-event", "all"}))
            : pick_value({"record-call", "record-call=off", "route=engine", "route=auto", "ptime=40",
                          "ptime-reverse=10", "rtcp-mux-offer", "rtcp-mux-demux", "SDES=off", "single-codec",
                          "always-transcode", "shares-endpoint", "replace-origin", "tentative", "expect-refusal",
                          "fatal"}));
  }
  return flags;
}

json::object RequestGenerator::make_media_command() {
  json::object command{
      {"command", pick_value({"start recording", "stop recording", "pause recording", "block DTMF", "unblock DTMF",
                              "block media", "unblock media", "play media", "stop media", "play DTMF", "query"})},
      {"file", "missing.wav"},
      {"code", "5"}};
  if (is_chosen(4)) command["address"] = "198.18.0.10";
  if (!is_chosen(4)) command["from-tag"] = pick_value({"a", "b", "c"});
  return command;
}

json::array RequestGenerator::make_codec_list() {
  json::array codecs;
  while (!is_chosen(2)) {
    const auto& [name, clock_rate] = kDynamicFormats[pick_index(kDynamicFormats.size())];
    codecs.push_back({{"name", name}, {"clock_rate", clock_rate}, {"payload_type", pick_value({0, 72, 96, 97, 102})}});
  }
  return codecs;
}

json::object RequestGenerator::make_leg_patch() {
  json::object leg;
  while (is_chosen(2)) {
    const json::object fields{{"remote", pick_remote()},
                              {"remote_rtcp", is_chosen(2) ? json::value(pick_remote()) : nullptr},
                              {"codec", pick_value({"PCMU", "PCMA", "G722", "G729", "AMR-WB", "opus"})},
                              {"payload_type", pick_value({0, 96, 101})},
                              {"dtmf_payload_type", pick_value({0, 95, 96, 101})},
                              {"other_codecs", make_codec_list()},
                              {"sent_codecs", make_codec_list()},
                              {"ptime_ms", pick_value({5, 25, 120})},
                              {"direction", pick_value({"sendrecv", "sendonly", "recvonly", "inactive"})},
                              {"rtcp_mux", is_chosen(2)},
                              {"shares_endpoint", is_chosen(2)},
                              {"block_dtmf", is_chosen(2)},
                              {"block_media", is_chosen(2)},
                              {"playback", is_chosen(2) ? json::value{{"file", "missing.wav"}} : nullptr},
                              {"digits", {{"keys", "1#"}}}};
    const json::key_value_pair& field = fields.begin()[pick_index(fields.size())];
    leg[field.key()] = field.value();
  }
  return leg;
}

json::object RequestGenerator::make_patch() {
  json::array legs{make_leg_patch(), make_leg_patch()};
  if (is_chosen(2)) {
    const json::value media_type = is_chosen(2) ? json::value(pick_value({"image", "audio"})) : nullptr;
    for (json::value& leg : legs) leg.get_object()["opaque"] = media_type;
  }
  while (legs.size() < kMaxTotalLegCount && is_chosen(6)) {
    const char* const media_type = pick_value({"", "audio", "video"});
    for (int index = 0; index < 2; ++index)
      legs.push_back(*media_type == 0 ? nullptr : json::value{{"opaque", media_type}, {"remote", pick_remote()}});
  }
  if (is_chosen(8)) legs.pop_back();
  json::object patch{{"legs", legs}};
  if (is_chosen(4)) patch["service"] = {{pick_value({"record", "recording_paused"}), is_chosen(2)}};
  if (is_chosen(10)) patch["service"] = {{"type", pick_value({"echo", "prompt", "bridge"})}};
  if (is_chosen(6)) patch["route"] = pick_value({"auto", "engine"});
  return patch;
}

json::object RequestGenerator::make_setup() {
  const std::string_view type = pick_value({"bridge", "bridge", "echo", "prompt"});
  json::array legs;
  while (legs.size() < (type == "bridge" ? 2 : 1)) {
    json::object leg = make_leg_patch();
    leg.emplace("remote", pick_remote());
    leg.emplace("codec", "PCMU");
    legs.push_back(std::move(leg));
  }
  return {{"legs", legs}, {"service", {{"type", type}}}};
}

}  // namespace pomona::test
