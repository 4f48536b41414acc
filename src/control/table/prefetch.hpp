// Lookups in the rule table miss the cache. These functions start them ahead, so that the misses overlap with other
// work.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "control/calls/response_queue.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Calls `handle_request` with each of `requests`, in order. The table may change, but must not be replaced.
void process_requests_with_prefetch(const rules::RuleTable& table, const ResponseQueue& responses,
                                    std::span<std::pair<RequestId, Request>> requests,
                                    absl::FunctionRef<void(RequestId, Request&)> handle_request);
void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events);

}  // namespace pomona::control
