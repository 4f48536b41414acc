#include "rules/direct_route.hpp"

#include "common/call_legs.hpp"
#include "common/media_controls.hpp"
#include "common/payload_formats.hpp"

namespace pomona::rules {

bool needs_engine(const proto::Call& call) {
  // The services are suspended until the audio returns.
  if (is_opaque(get_leg(call, 0))) return false;
  const proto::Service& service = call.service();
  return call.requires_engine() || call.may_need_conversion() || service.type() != proto::Service::TYPE_BRIDGE ||
         service.record() || has_engine_controls(call) || !service.engine_parameters().empty() ||
         call.legs_size() != 2 || !map_payload_types(call, 0) || !map_payload_types(call, 1);
}

std::optional<PayloadTypeMap> map_payload_types(const proto::Call& call, int index) {
  const proto::Leg& source = call.legs(index);
  const proto::Leg& destination = call.legs(index ^ 1);
  if (needs_repacketization(source, destination)) return std::nullopt;
  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  PayloadTypeMap map;
  bool has_redundancy = false;
  for (const PayloadFormat& format : PayloadFormats(source, LegDirection::from_sbc)) {
    const PayloadFormat* const match = accepted.find_same_encoding(format);
    if (match == nullptr || !map.add_payload_type(format.payload_type, match->payload_type)) return std::nullopt;
    has_redundancy |= has_name(format, {"red"});
  }
  // The blocks of a redundant packet name their payload types.
  return has_redundancy && !map.is_empty() ? std::nullopt : std::optional(map);
}

}  // namespace pomona::rules
