#include "control/calls/media_controls.hpp"

#include "common/media_controls.hpp"
#include "common/payload_formats.hpp"

namespace pomona::control {
namespace {

bool can_play_media(const rules::Engine& engine) { return engine.record.capabilities().plays_media(); }

// Returns whether `call` adds a playback or digits, and has no engine that can play them.
bool lacks_player(const rules::CallDescription& call, const rules::Rule& rule, const rules::RuleTable& table) {
  if (!call.has_controls || (rule.pin.is_set() && can_play_media(table.get_engine(rule.pin.engine)))) return false;
  return adds_media(rules::parse_call(rule.call), rules::parse_call(call.serialized));
}

}  // namespace

std::optional<Response> check_controls(const rules::CallDescription& call, const rules::Rule* rule,
                                       const rules::RuleTable& table, FeatureLevel level) {
  if (call.has_controls && level < FeatureLevel::release_0_3) {
    return Response{
        Outcome::invalid,
        fmt::format("media commands require feature level {}, and the group has {} until all its relays and "
                    "witnesses are upgraded",
                    to_underlying(FeatureLevel::release_0_3), to_underlying(level))};
  }
  const auto is_available = [](const rules::Engine& engine) {
    return engine.accepts_calls() && can_play_media(engine);
  };
  if (rule == nullptr || !lacks_player(call, *rule, table) || std::ranges::any_of(table.get_engines(), is_available))
    return std::nullopt;
  return Response{Outcome::engine_refused,
                  "no engine can play media or DTMF: that requires pomona-engine, and not the rtpengine agent"};
}

bool needs_playing_engine(const rules::CallDescription& call, const rules::Rule& rule, const rules::RuleTable& table) {
  return rule.pin.is_set() && lacks_player(call, rule, table);
}

std::shared_ptr<const dataplane::PacketFilter> create_packet_filter(const rules::Rule& rule, int leg_index) {
  if (!rule.legs[leg_index].has_blocks || rule.legs[leg_index].is_opaque) return nullptr;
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
