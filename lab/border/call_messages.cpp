#include "lab/border/call_messages.hpp"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "common/text.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

std::string format_codec(std::string_view name, std::uint8_t payload_type, std::uint32_t clock_rate) {
  return fmt::format(R"({{"name":"{}","payload_type":{},"clock_rate":{}}})", name, payload_type, clock_rate);
}

// Returns the members of a leg that list payload formats beyond the default ones, each after a comma.
std::string format_codec_lists(const CallProfile& profile) {
  const Irregularities& irregularities = profile.irregularities;
  const auto format_audio = [&](std::uint32_t codec_index, Direction direction, std::uint16_t packet_index) {
    const sdp::CodecInfo& codec = sdp::kCodecs[codec_index];
    return format_codec(codec.name, get_audio_format(profile, direction, packet_index).payload_type, codec.clock_rate);
  };
  const auto format_other_codec = [&](Direction direction) {
    return format_audio(irregularities.other_codec_index, direction, irregularities.packets_per_codec);
  };
  const bool has_other_codec = irregularities.packets_per_codec > 0;
  std::string text;
  if (has_other_codec) text = fmt::format(R"(,"other_codecs":[{}])", format_other_codec(Direction::to_border));
  if (irregularities.asymmetric_payload_types == 0) return text;
  return text + fmt::format(R"(,"sent_codecs":[{}{},{}])", format_audio(profile.codec_index, Direction::to_engine, 0),
                            has_other_codec ? "," + format_other_codec(Direction::to_engine) : "",
                            format_codec("telephone-event", get_event_payload_type(profile, Direction::to_engine),
                                         sdp::kCodecs[profile.codec_index].clock_rate));
}

}  // namespace

std::string format_call_id(CallNumber call) { return fmt::format("load-{}", to_underlying(call)); }

std::string format_call_request(std::string_view method, std::string_view call_id, std::string_view token,
                                std::string_view body) {
  return fmt::format(
      "{} /v1/calls/{} HTTP/1.1\r\nHost: pomona\r\nAuthorization: Bearer {}\r\n{}Content-Length: {}\r\n\r\n{}", method,
      call_id, token, body.empty() ? "" : "Content-Type: application/json\r\n", body.size(), body);
}

std::string format_setup_body(const PlannedCall& call, std::span<const Endpoint> endpoints,
                              std::uint64_t request_order) {
  // No value contains a character that JSON escapes.
  const CallProfile& profile = call.profile;
  std::string legs;
  for (const Endpoint& endpoint : endpoints) {
    legs += fmt::format(R"({}{{"remote":"{}","codec":"{}","ptime_ms":{}{}}})", legs.empty() ? "" : ",",
                        pomona::to_string(endpoint),
                        sdp::kCodecs[get_leg_profile(profile, legs.empty() ? 0 : 1).codec_index].name, profile.ptime_ms,
                        format_codec_lists(profile));
  }
  // With engine_parameters, a call needs an engine.
  const std::string parameters = profile.is_direct
                                     ? ""
                                     : fmt::format(R"(,"engine_parameters":"{}")",
                                                   profile.is_forwarded ? "forwarded" : format_call_profile(profile));
  return fmt::format(R"({{"legs":[{}],"service":{{"type":"{}"{}{}}},"cost":{},"priority":"{}","request_order":{}}})",
                     legs, endpoints.size() == 1 ? "echo" : "bridge", parameters,
                     profile.is_recorded ? R"(,"record":true)" : "", profile.cost,
                     call.profile.is_emergency ? "emergency" : "normal", request_order);
}

std::uint16_t parse_engine_index(std::string_view name) {
  if (take_field(name, '-') != "engine") return CallRecord::kNoEngine;
  return parse_integer<std::uint16_t>(name).value_or(CallRecord::kNoEngine);
}

std::optional<CallAnswer> parse_call_answer(std::string_view body) try {
  std::array<unsigned char, 4096> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  const boost::json::value document = boost::json::parse(body, &memory);
  CallAnswer answer;
  if (const auto* engine = document.at("engine").if_string()) answer.engine_index = parse_engine_index(*engine);
  for (const boost::json::value& leg : document.at("legs").as_array()) {
    answer.legs.push_back(
        {parse_endpoint(leg.at("local").as_string()).value(), Ssrc{leg.at("ssrc").to_number<std::uint32_t>()}});
  }
  return answer;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace pomona::lab
