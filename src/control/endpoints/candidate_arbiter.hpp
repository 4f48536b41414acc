// On the active: lets media decide between endpoints that signaling has named but could not order (docs/media.md).
#pragma once

#include "control/table/replicated_table.hpp"

namespace pomona::control {

class ClaimService;

// Sets the sources that the data plane watches for leg `index` of `rule`.
void set_candidates(const rules::Rule& rule, int index, dataplane::SetLeg& command);

// If `request` would move a leg of `rule` to an endpoint that it has to wait for, and keep its present one as the
// candidate, returns the request with the two swapped. The holder shows that the request is probably a copy.
std::optional<UpdateCall> prefer_held_endpoint(const rules::RuleTable& table, const rules::Rule& rule,
                                               const UpdateCall& request);

// Gives the leg of `report` its candidate, unless another call holds that endpoint. It then returns the command that
// asks whether the holder is silent. It may leave `claims` waiting.
std::optional<dataplane::CheckHolder> select_candidate(const dataplane::CandidateHeard& report, const Config& config,
                                                       ReplicatedTable& state, ClaimService& claims);

void report_wrong_source(const dataplane::WrongSource& report, ReplicatedTable& state);

}  // namespace pomona::control
