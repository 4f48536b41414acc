#include "control/table/prefetch.hpp"

#include <absl/container/inlined_vector.h>

namespace pomona::control {
namespace {

// What a request looks up.
struct RequestKeys {
  std::string_view id;
  std::optional<std::uint64_t> tombstone_key;
  const rules::CallDescription* new_call = nullptr;
  bool erases_rule = false;
};

std::uint64_t get_tombstone_key(std::string_view id, Fingerprint fingerprint) {
  return fingerprint == Fingerprint::none ? rules::compute_tombstone_key(id) : to_underlying(fingerprint);
}

RequestKeys get_keys(const Request& request) {
  if (const auto* setup = std::get_if<CreateCall>(&request)) {
    return {setup->call.get_id(), get_tombstone_key(setup->call.get_id(), setup->fingerprint), &setup->call};
  }
  if (const auto* teardown = std::get_if<DeleteCall>(&request)) {
    return {teardown->id, get_tombstone_key(teardown->id, teardown->fingerprint), nullptr, true};
  }
  if (const auto* update = std::get_if<UpdateCall>(&request)) {
    return {update->call.get_id(), to_underlying(update->fingerprint)};
  }
  const auto* read = std::get_if<GetCall>(&request);
  return read != nullptr ? RequestKeys{read->id} : RequestKeys{};
}

}  // namespace

// Each loop reads what an earlier one has loaded. They are short, because only adjacent prefetches walk the page table
// in parallel.
void prefetch_requests(const rules::RuleTable& table, const ResponseQueue& responses,
                       std::span<const std::pair<RequestId, Request>> requests) {
  absl::InlinedVector<RequestKeys, 64> batch;
  for (const auto& [id, request] : requests) batch.push_back(get_keys(request));
  for (const RequestKeys& keys : batch) {
    if (keys.tombstone_key) table.prefetch_tombstone(*keys.tombstone_key);
  }
  for (const RequestKeys& keys : batch) {
    keys.new_call != nullptr ? table.prefetch_insertion(*keys.new_call) : table.prefetch_id(keys.id);
  }
  for (std::uint32_t leg_count = 0; const RequestKeys& keys : batch) {
    if (keys.new_call == nullptr) continue;
    for (const rules::LegDescription& leg : keys.new_call->legs) {
      responses.prefetch_endpoint(leg.remote);
      if (const auto slot = table.get_slots().find_free_slot(leg_count++, GroupTime::max())) table.prefetch_slot(*slot);
    }
  }
  for (const RequestKeys& keys : batch) {
    if (keys.new_call == nullptr) table.prefetch_rule(keys.id);
  }
  for (const RequestKeys& keys : batch) {
    const rules::Rule* rule = keys.erases_rule ? table.find_rule(keys.id) : nullptr;
    if (rule == nullptr) continue;
    table.prefetch_erasure(*rule);
    for (const rules::Leg& leg : rule->legs) responses.prefetch_endpoint(leg.remote);
  }
}

void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events) {
  for (const dataplane::Event& event : events) {
    if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event)) table.prefetch_rule(proposal->slot);
  }
}

}  // namespace pomona::control
