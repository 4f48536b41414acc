#include "api/call_validation.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "api/media_commands.hpp"
#include "common/call_legs.hpp"
#include "common/payload_formats.hpp"
#include "proto/signaling.pb.h"
#include "rules/call_description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::api {
namespace {

// The data plane divides by the clock rate and the ptime, and the negotiation of a later SDP starts from these formats.
Result<> validate_audio(const proto::Leg& leg, int index) {
  if (!leg.has_codec() || !is_voice_codec(leg.codec()) || leg.codec().clock_rate() == 0)
    return make_error("legs[{}].codec: a leg that is not opaque requires a voice codec", index);
  if (leg.ptime_ms() < sdp::kMinPtimeMs || leg.ptime_ms() > sdp::kMaxPtimeMs) {
    return make_error("legs[{}].ptime_ms: {} is not from {} to {}", index, leg.ptime_ms(), sdp::kMinPtimeMs,
                      sdp::kMaxPtimeMs);
  }
  if (!leg.sent_codecs().empty() && std::ranges::none_of(leg.sent_codecs(), is_voice_codec))
    return make_error("legs[{}].sent_codecs: the list has no voice codec", index);
  return {};
}

Result<> validate_leg(const proto::Leg& leg, int index) {
  if (leg.remote().port() == UINT16_MAX && !leg.rtcp_mux() && !leg.has_remote_rtcp()) {
    return make_error("legs[{}].remote: port 65535 leaves no port for RTCP", index);
  }
  for (const std::uint32_t payload_type : {leg.codec().payload_type(), leg.dtmf_payload_type()}) {
    if (payload_type == 95 && payload_type == leg.dtmf_payload_type() && !leg.rtcp_mux()) continue;
    if (payload_type >= 64 && payload_type < sdp::kFirstDynamicPayloadType) {
      return make_error("legs[{}]: payload type {} is in the range 64 to 95, which conflicts with RTCP (RFC 5761)",
                        index, payload_type);
    }
  }
  if (leg.dtmf_payload_type() != 0 && leg.dtmf_payload_type() == leg.codec().payload_type()) {
    return make_error("legs[{}].dtmf_payload_type: {} is also the codec's payload type", index,
                      leg.dtmf_payload_type());
  }
  for (const auto& [direction, field_name] :
       {std::pair{LegDirection::to_sbc, "other_codecs"}, std::pair{LegDirection::from_sbc, "sent_codecs"}}) {
    const PayloadFormats formats(leg, direction);
    for (const PayloadFormat& format : formats) {
      if (formats.find_payload_type(format.payload_type) == &format) continue;
      return make_error("legs[{}].{}: payload type {} is used twice", index, field_name, format.payload_type);
    }
  }
  return {};
}

Result<> validate_opaque_leg(const proto::Call& call, int index) {
  const proto::Leg& leg = get_leg(call, index);
  if (call.service().type() != proto::Service::TYPE_BRIDGE)
    return make_error("legs[{}].opaque: requires service.type bridge", index);
  if (get_leg(call, index ^ 1).opaque().media_type() != leg.opaque().media_type())
    return make_error("legs[{}].opaque: legs[{}] must be opaque too, with the same media type", index, index ^ 1);
  if (plays_media(call) && is_first_stream_opaque(call))
    return make_error("legs[{}]: playback and digits are impossible while the first stream is opaque", index);
  if (const std::string_view service = is_opaque_audio(leg) ? find_payload_service(call) : ""; !service.empty())
    return make_error("legs[{}]: {} is impossible for opaque audio, such as SRTP or a second stream", index, service);
  return {};
}

Result<> validate_distinct_remote(const proto::Call& call, int index) {
  const proto::Leg& leg = get_leg(call, index);
  for (int other_index = 0; leg.has_remote() && other_index < index; ++other_index) {
    const proto::Leg& other = get_leg(call, other_index);
    if (to_endpoint(other.remote()) != to_endpoint(leg.remote()) || (leg.shares_endpoint() && other.shares_endpoint()))
      continue;
    return make_error("legs[{}].remote: {:?} is also the remote of legs[{}], and the legs do not set shares_endpoint",
                      index, to_string(to_endpoint(leg.remote())), other_index);
  }
  return {};
}

Result<> validate_service(const proto::Service& service, int leg_count) {
  if (leg_count != (service.type() == proto::Service::TYPE_BRIDGE ? 2 : 1)) {
    return make_error("legs: the leg count is {}, but service.type bridge takes 2, and echo and prompt take 1",
                      leg_count);
  }
  const std::string& prompt = service.prompt();
  if (service.type() != proto::Service::TYPE_PROMPT) {
    if (!prompt.empty()) return make_error("service.prompt: {:?} requires service.type prompt", prompt);
  } else if (prompt.starts_with('.') || prompt.find('/') != std::string::npos ||
             std::ranges::any_of(prompt, absl::ascii_iscntrl)) {
    return make_error("service.prompt: {:?} is not the name of a file in the engines' prompt directory", prompt);
  }
  return {};
}

}  // namespace

Result<> validate_identifier(std::string_view field_name, std::string_view identifier) {
  if (identifier.empty() || identifier.size() > kMaxIdentifierLength ||
      !std::ranges::all_of(identifier, absl::ascii_isprint)) {
    return make_error("{}: {:?} is not 1 to {} printable ASCII characters", field_name,
                      identifier.substr(0, kMaxIdentifierLength + 1), kMaxIdentifierLength);
  }
  return {};
}

Result<> validate_remote(Endpoint remote) {
  const std::uint32_t first_octet = to_underlying(remote.address) >> 24;
  if (first_octet == 0 || first_octet == 127 || first_octet >= 224 || remote.port == 0) {
    return make_error("{:?} is not a unicast endpoint of another host", to_string(remote));
  }
  return {};
}

std::string_view find_payload_service(const proto::Call& call) {
  if (is_recording_on(call)) return "recording";
  if (call.requires_engine() || !call.service().engine_parameters().empty()) return "a route through an engine";
  const bool blocks_digits =
      call.has_controls() && (get_effective_blocks(call, 0).dtmf() || get_effective_blocks(call, 1).dtmf());
  return blocks_digits ? "blocking DTMF" : "";
}

Result<> validate_service_start(const proto::Call& call) {
  const std::string_view service = find_payload_service(call);
  proto::SignalingState state;
  if (service.empty() || !state.ParseFromString(call.signaling_state()) || !state.awaits_opaque_audio()) return {};
  return make_error("service: {} is impossible until the final answer to an offer with SRTP or further audio", service);
}

bool is_first_stream_opaque(const proto::Call& call) {
  return is_opaque(get_leg(call, 0)) || (std::ranges::none_of(call.legs(), &proto::Leg::has_remote) &&
                                         std::ranges::any_of(call.extra_legs(), &proto::Leg::has_remote));
}

void remove_mismatched_candidates(proto::Call& call) {
  for (int index = 0; index < call.candidate_legs_size(); ++index) {
    const proto::Leg& candidate = call.candidate_legs(index);
    if (candidate.has_remote() && !rules::is_offered_endpoint(candidate) &&
        candidate.opaque().media_type() != get_leg(call, index).opaque().media_type())
      return call.clear_candidate_legs();
  }
}

Result<> validate_call(const proto::Call& call) {
  if (auto result = validate_service(call.service(), call.legs_size()); !result) return result;
  for (int index = 0; index < get_leg_count(call); ++index) {
    const proto::Leg& leg = get_leg(call, index);
    if (auto result = validate_leg(leg, index); !result) return result;
    if (auto result = is_opaque(leg) ? validate_opaque_leg(call, index) : Result<>(); !result) return result;
    if (auto result = validate_distinct_remote(call, index); !result) return result;
  }
  for (int index = 0; const proto::Leg& leg : call.legs()) {
    if (auto result = is_opaque(leg) ? Result<>() : validate_audio(leg, index); !result) return result;
    ++index;
  }
  return validate_controls(call);
}

}  // namespace pomona::api
