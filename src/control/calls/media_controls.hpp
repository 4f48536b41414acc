// The active's part in Call.controls (docs/media-commands.md).
#pragma once

#include "common/feature_level.hpp"
#include "control/packet_filter.hpp"
#include "control/requests.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// In these two, `rule` is the present state of `call`, if any.
// Returns the response to a `call` whose controls the group cannot serve.
std::optional<Response> check_controls(const rules::CallDescription& call, const rules::Rule* rule,
                                       const rules::RuleTable& table, FeatureLevel level);
// Returns whether `call` adds a playback or digits that its present engine would ignore.
bool needs_playing_engine(const rules::CallDescription& call, const rules::Rule& rule, const rules::RuleTable& table);

// Returns null unless the call blocks packets of that leg.
std::shared_ptr<const dataplane::PacketFilter> create_packet_filter(const rules::Rule& rule, int leg_index);

}  // namespace pomona::control
