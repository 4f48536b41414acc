#include "rules/call_description.hpp"

#include "common/call_legs.hpp"
#include "common/endpoint_proto.hpp"
#include "common/media_controls.hpp"
#include "common/payload_formats.hpp"
#include "common/stack_message.hpp"
#include "rules/direct_route.hpp"

namespace pomona::rules {
namespace {

Endpoint decode_rtcp_endpoint(const proto::Leg& leg) {
  Endpoint endpoint = to_endpoint(leg.remote());
  if (leg.rtcp_mux()) return endpoint;
  if (leg.has_remote_rtcp()) return to_endpoint(leg.remote_rtcp());
  ++endpoint.port;
  return endpoint;
}

// Events come first, in case the table overflows: the relay corrects a wrong audio clock by itself.
PayloadTypeTable decode_payload_types(const proto::Leg& leg, LegDirection direction) {
  PayloadTypeTable table(leg.codec().clock_rate());
  const PayloadFormats formats(leg, direction);
  for (const bool is_event : {true, false}) {
    for (const PayloadFormat& format : formats) {
      if (is_telephone_event(format) == is_event)
        table.add_payload_type(format.payload_type, {format.clock_rate, is_event});
    }
  }
  return table;
}

LegDescription decode_opaque_leg(const proto::Leg& leg) {
  // Admission counts these intervals between packets.
  constexpr std::uint16_t kVideoIntervalMs = 3;
  constexpr std::uint16_t kOtherIntervalMs = 20;
  // For UDPTL, rtcp_mux only says that it has no second port. Its sequence number can look like the type of RTCP.
  const proto::OpaqueStream& stream = leg.opaque();
  const bool is_udptl = stream.protocol().empty() ? stream.media_type() == "image" : stream.protocol() == "UDPTL";
  return {.remote = to_endpoint(leg.remote()),
          .remote_rtcp = decode_rtcp_endpoint(leg),
          .ptime_ms = stream.media_type() == "video" ? kVideoIntervalMs : kOtherIntervalMs,
          .direction = static_cast<std::uint8_t>(leg.direction()),
          .shares_endpoint = leg.shares_endpoint(),
          .rtcp_mux = leg.rtcp_mux() && !is_udptl,
          .is_opaque = true,
          .may_be_silent = !is_opaque_audio(leg)};
}

LegDescription decode_leg(const proto::Leg& leg) {
  if (is_opaque(leg)) return decode_opaque_leg(leg);
  return {.remote = to_endpoint(leg.remote()),
          .remote_rtcp = decode_rtcp_endpoint(leg),
          .payload_types = decode_payload_types(leg, LegDirection::to_sbc),
          .remote_payload_types = decode_payload_types(leg, LegDirection::from_sbc),
          .ptime_ms = static_cast<std::uint16_t>(leg.ptime_ms()),
          .direction = static_cast<std::uint8_t>(leg.direction()),
          .shares_endpoint = leg.shares_endpoint(),
          .rtcp_mux = leg.rtcp_mux()};
}

}  // namespace

SerializedCall::SerializedCall(const proto::Call& call) : bytes_(call.ByteSizeLong()) {
  call.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(bytes_.data()));
  locate_id(call.id());
}

SerializedCall::SerializedCall(std::string_view bytes, std::string_view id) : bytes_(bytes.begin(), bytes.end()) {
  locate_id(id);
}

void SerializedCall::locate_id(std::string_view id) {
  id_offset_ = get_bytes().find(id);
  id_size_ = id.size();
}

CallDescription::CallDescription(const proto::Call& call, SerializedCall serialized_call)
    : cost(call.cost()),
      is_emergency(call.is_emergency()),
      is_ringing(call.is_ringing()),
      has_controls(call.has_controls()),
      liveness(call.liveness()),
      serialized(std::move(serialized_call)) {
  if (call.has_request_order()) request_order = call.request_order();
  for (const proto::Leg& leg : call.legs()) legs.push_back(decode_leg(leg));
  for (const proto::Leg& leg : call.extra_legs()) legs.push_back(is_opaque(leg) ? decode_leg(leg) : kUnusedLeg);
  needs_engine = rules::needs_engine(call);
  if (call.service().type() == proto::Service::TYPE_BRIDGE && call.legs_size() == 2 && !legs[0].is_opaque) {
    for (const int index : {0, 1})
      maps_payload_types |= !map_payload_types(call, index).value_or(PayloadTypeMap{}).is_empty();
  }
  for (int index = 0; has_controls && index < std::ssize(legs); ++index) {
    const proto::Blocks blocks = get_effective_blocks(call, index % 2);
    legs[index].has_blocks = legs[index].is_opaque ? blocks.media() : blocks_packets(blocks);
  }
  if (call.candidate_legs_size() != call.legs_size()) return;
  for (int index = 0; const proto::Leg& candidate : call.candidate_legs()) {
    legs[index].has_candidate = candidate.has_remote() && to_endpoint(candidate.remote()) != legs[index].remote;
    ++index;
  }
}

proto::Call parse_call(const SerializedCall& serialized) {
  proto::Call call;
  call.ParseFromArray(serialized.get_bytes().data(), static_cast<int>(serialized.get_bytes().size()));
  return call;
}

CallDescription parse_call_description(std::string_view bytes) {
  StackMessage<proto::Call> call;
  check_invariant(call->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "bytes is a serialized Call");
  return {*call, SerializedCall(bytes, call->id())};
}

}  // namespace pomona::rules
