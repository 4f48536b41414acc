#include "control/table/prefetch.hpp"

#include <array>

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

void prefetch_indexes(const rules::RuleTable& table, const ResponseQueue& responses, const RequestKeys& keys) {
  if (keys.tombstone_key) table.prefetch_tombstone(*keys.tombstone_key);
  if (keys.new_call == nullptr) return table.prefetch_id(keys.id);
  table.prefetch_insertion(*keys.new_call);
  for (const rules::LegDescription& leg : keys.new_call->legs) responses.prefetch_endpoint(leg.remote);
}

void prefetch_erasure(const rules::RuleTable& table, const ResponseQueue& responses, std::string_view id) {
  const rules::Rule* rule = table.find_rule(id);
  if (rule == nullptr) return;
  table.prefetch_erasure(*rule);
  for (const rules::Leg& leg : rule->legs) responses.prefetch_endpoint(leg.remote);
}

}  // namespace

// Each stage reads what the previous one has loaded. A CPU drops the prefetches beyond about 24 in flight, so a loop
// over the whole batch would load little.
void process_requests_with_prefetch(const rules::RuleTable& table, const ResponseQueue& responses,
                                    std::span<std::pair<RequestId, Request>> requests,
                                    absl::FunctionRef<void(RequestId, Request&)> handle_request) {
  constexpr std::ptrdiff_t kStageCount = 3;
  std::array<RequestKeys, kStageCount + 1> keys;
  const auto find_keys = [&](std::ptrdiff_t index) {
    return index >= 0 && index < std::ssize(requests) ? &keys[index % keys.size()] : nullptr;
  };
  for (std::ptrdiff_t index = -kStageCount; index < std::ssize(requests); ++index) {
    if (RequestKeys* next = find_keys(index + 3))
      prefetch_indexes(table, responses, *next = get_keys(requests[index + 3].second));
    if (const RequestKeys* next = find_keys(index + 2); next != nullptr && next->new_call == nullptr)
      table.prefetch_rule(next->id);
    if (const RequestKeys* next = find_keys(index + 1); next != nullptr && next->erases_rule)
      prefetch_erasure(table, responses, next->id);
    if (index >= 0) handle_request(requests[index].first, requests[index].second);
  }
}

void prefetch_events(const rules::RuleTable& table, std::span<const dataplane::Event> events) {
  for (const dataplane::Event& event : events) {
    if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event)) table.prefetch_rule(proposal->slot);
  }
}

}  // namespace pomona::control
