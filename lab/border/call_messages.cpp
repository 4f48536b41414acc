#include "lab/border/call_messages.hpp"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <charconv>

#include "sdp/codecs.hpp"

namespace pomona::lab {

std::string format_call_request(std::string_view method, CallNumber call, std::string_view token,
                                std::string_view body) {
  return fmt::format(
      "{} /v1/calls/load-{} HTTP/1.1\r\nHost: pomona\r\nAuthorization: Bearer {}\r\n{}Content-Length: {}\r\n\r\n{}",
      method, to_underlying(call), token, body.empty() ? "" : "Content-Type: application/json\r\n", body.size(), body);
}

std::string format_setup_body(const PlannedCall& call, std::span<const Endpoint> endpoints,
                              std::uint64_t request_order) {
  // No value contains a character that JSON escapes.
  const CallProfile& profile = call.profile;
  std::string legs;
  for (const Endpoint& endpoint : endpoints) {
    legs += fmt::format(R"({}{{"remote":"{}","codec":"{}","ptime_ms":{}}})", legs.empty() ? "" : ",",
                        pomona::to_string(endpoint), sdp::kCodecs[profile.codec_index].name, profile.ptime_ms);
  }
  return fmt::format(
      R"({{"legs":[{}],"service":{{"type":"{}","engine_parameters":"{}"}},"cost":{},"priority":"{}","request_order":{}}})",
      legs, endpoints.size() == 1 ? "echo" : "bridge", format_call_profile(profile), profile.cost,
      call.is_emergency ? "emergency" : "normal", request_order);
}

std::optional<CallAnswer> parse_call_answer(std::string_view body) try {
  constexpr std::string_view kEnginePrefix = "engine-";
  std::array<unsigned char, 4096> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  const boost::json::value document = boost::json::parse(body, &memory);
  CallAnswer answer;
  if (const auto* engine = document.at("engine").if_string(); engine != nullptr && engine->starts_with(kEnginePrefix)) {
    std::from_chars(engine->begin() + kEnginePrefix.size(), engine->end(), answer.engine_index);
  }
  for (const boost::json::value& leg : document.at("legs").as_array()) {
    answer.legs.push_back(
        {parse_endpoint(leg.at("local").as_string()).value(), Ssrc{leg.at("ssrc").to_number<std::uint32_t>()}});
  }
  return answer;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace pomona::lab
