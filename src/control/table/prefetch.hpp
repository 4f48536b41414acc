// Lookups in the rule table miss the cache. These functions start those of a whole batch, so that the misses overlap.
#pragma once

#include <span>

#include "control/calls/response_queue.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

void prefetch_requests(const rules::RuleTable& table, const ResponseQueue& responses,
                       std::span<const std::pair<RequestId, Request>> requests);
void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events);

}  // namespace pomona::control
