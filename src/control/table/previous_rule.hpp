// While an update is tentative, the data plane keeps the call's previous description, so that a refusal costs no audio.
#pragma once

#include "rules/rule_table.hpp"

namespace pomona::control {

// Returns whether the tentative update from `previous` to `rule` would change the media before an engine accepts it.
bool changes_forwarding(const rules::Rule& rule, const rules::CallDescription& previous);

// Returns `rule` as the data plane should have it until the decision. A leg has its previous endpoint only if no other
// call can get that meanwhile, and otherwise none.
rules::Rule make_previous_rule(const rules::RuleTable& table, const rules::Rule& rule, const proto::UndoRecord& undo);

}  // namespace pomona::control
