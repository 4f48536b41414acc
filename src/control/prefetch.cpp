#include "control/prefetch.hpp"

#include "common/prefetch.hpp"

namespace pomona::control {
namespace {

// The parts of a call are separate allocations, last written by a front end's thread. Each is found through the
// previous one.
void prefetch_setup(const rules::RuleTable& table, const proto::Call& call, int depth) {
  if (depth == 0) {
    __builtin_prefetch(&call.id());
    __builtin_prefetch(&call.service());
    __builtin_prefetch(call.legs().data());
  } else if (depth == 1) {
    table.prefetch_id(call.id());
    __builtin_prefetch(&call.service().engine_parameters());
    for (const proto::Leg& leg : call.legs()) prefetch_bytes(&leg, sizeof(leg));
  } else if (depth == 2) {
    __builtin_prefetch(call.service().engine_parameters().data());
    for (const proto::Leg& leg : call.legs()) {
      __builtin_prefetch(&leg.remote());
      __builtin_prefetch(&leg.codec());
    }
  } else {
    for (const proto::Leg& leg : call.legs()) {
      __builtin_prefetch(&leg.codec().name());
      Endpoint remote = rules::decode_endpoint(leg.remote());
      table.prefetch_endpoint(remote);
      ++remote.port;
      table.prefetch_endpoint(remote);
    }
  }
}

void prefetch_teardown(const rules::RuleTable& table, const std::string& id, int depth) {
  if (depth == 0) table.prefetch_id(id);
  if (depth % 2 == 0) return;
  const rules::Rule* rule = table.find_rule(id);
  if (rule == nullptr) return;
  if (depth == 1) return prefetch_bytes(rule, sizeof(*rule));
  prefetch_bytes(rule->description.data(), rule->description.size());
  for (const rules::Leg& leg : rule->legs) {
    table.prefetch_slot(leg.slot);
    table.prefetch_endpoint(leg.remote);
    table.prefetch_endpoint(leg.remote_rtcp);
  }
}

}  // namespace

void prefetch_requests(const rules::RuleTable& table, std::span<const std::pair<RequestId, Request>> requests) {
  for (int depth = 0; depth < 4; ++depth) {
    for (const auto& [id, request] : requests) {
      if (const auto* setup = std::get_if<CreateCall>(&request)) prefetch_setup(table, setup->call, depth);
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
