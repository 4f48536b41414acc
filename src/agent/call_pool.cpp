#include "agent/call_pool.hpp"

namespace pomona::agent {
namespace {

std::array<std::string, kPartyCount> serialize_parties(const CallRequest& request) {
  return {extract_media_settings(request.parties[0].media).SerializeAsString(),
          extract_media_settings(request.parties[1].media).SerializeAsString()};
}

}  // namespace

proto::Leg extract_media_settings(proto::Leg leg) {
  leg.clear_remote();
  leg.clear_remote_rtcp();
  leg.clear_rtcp_mux();
  leg.clear_direction();
  leg.clear_shares_endpoint();
  return leg;
}

std::unique_ptr<BackendCall> CallPool::take_call(const CallRequest& request) {
  // The engine names a recording after its call.
  if (entries_.empty() || request.is_recorded) return nullptr;
  const auto entry = std::ranges::find_if(entries_, [settings = serialize_parties(request)](const Entry& candidate) {
    return candidate.media_settings == settings && !candidate.call->is_defunct();
  });
  if (entry == entries_.end()) return nullptr;
  std::unique_ptr<BackendCall> call = std::move(entry->call);
  entries_.erase(entry);
  return call;
}

void CallPool::prepare_call(CallRequest request) {
  if (request.is_recorded ||
      (!entries_.empty() && entries_.back().call->get_status() == BackendCall::Status::pending)) {
    return;
  }
  request.name = "pomona-prepared";
  entries_.push_back({serialize_parties(request), std::make_unique<BackendCall>(driver_, request, [](auto, auto) {})});
}

void CallPool::limit_size(std::size_t max_size) {
  while (entries_.size() > max_size) entries_.pop_front();
}

void CallPool::check_calls() {
  entries_.remove_if([](const Entry& entry) { return entry.call->is_defunct(); });
  for (const Entry& entry : entries_) entry.call->check_existence();
}

}  // namespace pomona::agent
