#include "failover/witness.hpp"

namespace pomona::failover {

Result<std::string> Witness::handle_datagram(Bytes datagram, TimePoint now) {
  const Result<Heartbeat> request = codec_.decode_heartbeat(datagram);
  if (!request) return tl::make_unexpected(request.error());
  const GroupId group = request->group;
  const VoterId id = request->destination;
  if (!is_witness(id) || !std::holds_alternative<VoteRequest>(request->body)) {
    return make_error("heartbeat from {} to {} of group {} is not a request to a witness",
                      format_voter_name(request->sender), format_voter_name(id), to_underlying(group));
  }
  const auto& body = std::get<VoteRequest>(request->body);
  const std::optional<VirtualEndpointSpace>& endpoints = body.virtual_endpoints;
  for (ExtraVoter& extra : extra_voters_) {
    if (extra.group == group && extra.id == id && extra.virtual_endpoints == endpoints) {
      return codec_.encode_heartbeat(extra.voter.handle_request(*request, now));
    }
  }
  auto entry = voters_.find({group, id});
  if (entry == voters_.end()) {
    if (voters_.size() == kMaxGroupCount) {
      return make_error("group {} exceeds the limit of {} groups", to_underlying(group), kMaxGroupCount);
    }
    entry =
        voters_.try_emplace({group, id}, GroupVoter{{storage_.load_state(group, id), incarnation_, now}, now}).first;
  }
  auto& [voter, owner_request_time, unstored_state] = entry->second;
  if (Result<> result = check_feature_level(*request, voter.get_accepted_view()); !result)
    return tl::make_unexpected(result.error());
  const std::optional<Record>& record = voter.get_record();
  if (record && endpoints && endpoints != record->virtual_endpoints && now < owner_request_time + kAbsenceTimeout) {
    if (body.view && extra_voters_.size() < kMaxGroupCount) {
      // The group may have had the stored voter before, so this one needs another incarnation.
      const Incarnation incarnation = make_witness_incarnation(get_witness_host_id(incarnation_),
                                                               to_underlying(incarnation_) - 1 - extra_voters_.size());
      extra_voters_.push_back({group, id, *endpoints, {"", incarnation, now}});
      return codec_.encode_heartbeat(extra_voters_.back().voter.handle_request(*request, now));
    }
    return make_error("[virtual_endpoints] of {} has {}, but this witness serves group {} with {}; check group",
                      format_voter_name(request->sender), format_endpoint_space(*endpoints), to_underlying(group),
                      format_endpoint_space(record->virtual_endpoints));
  }
  const Heartbeat reply = voter.handle_request(*request, now);
  if (record && endpoints == record->virtual_endpoints) owner_request_time = now;
  if (auto state = voter.take_changed_state()) unstored_state = std::move(state);
  if (unstored_state) storage_.store_state(group, id, *unstored_state);
  unstored_state.reset();
  return codec_.encode_heartbeat(reply);
}

}  // namespace pomona::failover
