#include "control/prefetch.hpp"

#include "common/prefetch.hpp"

namespace pomona::control {
namespace {

void prefetch_setup(const rules::RuleTable& table, const rules::CallDescription& call) {
  table.prefetch_id(call.get_id());
  for (const rules::LegDescription& leg : call.legs) {
    table.prefetch_endpoint(leg.remote);
    table.prefetch_endpoint(leg.remote_rtcp);
  }
}

// Each depth reads what the previous one has loaded.
void prefetch_teardown(const rules::RuleTable& table, const std::string& id, int depth) {
  if (depth == 0) return table.prefetch_id(id);
  if (depth == 1) return table.prefetch_rule(id);
  const rules::Rule* rule = table.find_rule(id);
  if (rule == nullptr) return;
  if (rule->pin.is_set()) __builtin_prefetch(&table.get_engine(rule->pin.engine).calls.rules[rule->call_set_index]);
  for (const rules::Leg& leg : rule->legs) {
    table.prefetch_slot(leg.slot);
    table.prefetch_endpoint(leg.remote);
    table.prefetch_endpoint(leg.remote_rtcp);
  }
}

}  // namespace

void prefetch_requests(const rules::RuleTable& table, std::span<const std::pair<RequestId, Request>> requests) {
  for (int depth = 0; depth < 3; ++depth) {
    for (const auto& [id, request] : requests) {
      const auto* setup = std::get_if<CreateCall>(&request);
      if (setup != nullptr && depth == 0) prefetch_setup(table, setup->call);
      if (const auto* teardown = std::get_if<DeleteCall>(&request)) prefetch_teardown(table, teardown->id, depth);
    }
  }
}

void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events) {
  for (const dataplane::Event& event : events) {
    if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event)) table.prefetch_rule(proposal->slot);
  }
}

}  // namespace pomona::control
