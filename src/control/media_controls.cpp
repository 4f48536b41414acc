#include "control/media_controls.hpp"

#include "common/media_controls.hpp"
#include "common/payload_formats.hpp"

namespace pomona::control {

std::shared_ptr<const dataplane::PacketFilter> create_packet_filter(const rules::Rule& rule, int leg_index) {
  if (!rule.legs[leg_index].has_blocks) return nullptr;
  const proto::Call call = rules::parse_call(rule.call);
  const proto::Blocks blocks = get_effective_blocks(call, leg_index);
  auto filter = std::make_shared<dataplane::PacketFilter>();
  // A payload type that was not negotiated may carry either digits or media.
  filter->blocked_types.set();
  for (const PayloadFormat& format : PayloadFormats(call.legs(leg_index), LegDirection::from_sbc)) {
    const std::size_t type = format.payload_type % filter->blocked_types.size();
    filter->redundancy_types[type] = has_name(format, {"red"});
    // The format "tone" of RFC 4733 describes a digit by its frequencies.
    const bool has_digits = is_telephone_event(format) || has_name(format, {"tone"});
    filter->blocked_types[type] = !filter->redundancy_types[type] && (has_digits ? blocks.dtmf() : blocks.media());
  }
  return filter;
}

}  // namespace pomona::control
