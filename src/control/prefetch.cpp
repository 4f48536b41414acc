#include "control/prefetch.hpp"

namespace pomona::control {
namespace {

void prefetch_tombstone(const rules::RuleTable& table, std::string_view id, Fingerprint fingerprint) {
  table.prefetch_tombstone(fingerprint == Fingerprint::none ? rules::compute_tombstone_key(id)
                                                            : to_underlying(fingerprint));
}

void prefetch_setup(const rules::RuleTable& table, const CreateCall& setup) {
  prefetch_tombstone(table, setup.call.get_id(), setup.fingerprint);
  table.prefetch_insertion(setup.call);
}

// Each depth reads what the previous one has loaded.
void prefetch_teardown(const rules::RuleTable& table, const DeleteCall& teardown, int depth) {
  if (depth == 0) {
    prefetch_tombstone(table, teardown.id, teardown.fingerprint);
    table.prefetch_id(teardown.id);
  } else if (depth == 1) {
    table.prefetch_rule(teardown.id);
  } else if (const rules::Rule* rule = table.find_rule(teardown.id)) {
    table.prefetch_erasure(*rule);
  }
}

}  // namespace

void prefetch_requests(const rules::RuleTable& table, std::span<const std::pair<RequestId, Request>> requests) {
  for (int depth = 0; depth < 3; ++depth) {
    for (const auto& [id, request] : requests) {
      const auto* setup = std::get_if<CreateCall>(&request);
      if (setup != nullptr && depth == 0) prefetch_setup(table, *setup);
      if (const auto* teardown = std::get_if<DeleteCall>(&request)) prefetch_teardown(table, *teardown, depth);
    }
  }
}

void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events) {
  for (const dataplane::Event& event : events) {
    if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event)) table.prefetch_rule(proposal->slot);
  }
}

}  // namespace pomona::control
