#include "failover/witness.hpp"

namespace pomona::failover {
namespace {

Result<> check_virtual_endpoints(const Heartbeat& request, const Vote& vote) {
  const std::optional<VirtualEndpointSpace>& endpoints = std::get<VoteRequest>(request.body).virtual_endpoints;
  if (!endpoints || !vote.virtual_endpoints || endpoints == vote.virtual_endpoints) return {};
  return make_error(
      "[virtual_endpoints] of {} has {}, but this witness serves group {} with {}; check group, or stop this witness "
      "and delete that group's vote file if the values have changed",
      format_voter_name(request.sender), format_endpoint_space(*endpoints), to_underlying(request.group),
      format_endpoint_space(*vote.virtual_endpoints));
}

}  // namespace

Result<std::string> Witness::handle_datagram(Bytes datagram, TimePoint now) {
  const Result<Heartbeat> request = codec_.decode_heartbeat(datagram);
  if (!request) return tl::make_unexpected(request.error());
  return find_voter(*request, now).and_then([&](Voter* voter) {
    return check_virtual_endpoints(*request, voter->get_vote())
        .and_then([&] { return check_feature_level(*request, voter->get_vote().view); })
        .map([&] {
          const Heartbeat reply = voter->handle_request(*request, now);
          write_changed_vote(request->group, request->destination, now);
          follow_log(*request, voter->get_vote());
          return codec_.encode_heartbeat(reply);
        });
  });
}

Result<Voter*> Witness::find_voter(const Heartbeat& request, TimePoint now) {
  const GroupId group = request.group;
  const VoterId id = request.destination;
  if (!is_witness(id) || !std::holds_alternative<VoteRequest>(request.body)) {
    return make_error("heartbeat from {} to {} of group {} is not a request to a witness",
                      format_voter_name(request.sender), format_voter_name(id), to_underlying(group));
  }
  if (const auto entry = voters_.find({group, id}); entry != voters_.end()) return &entry->second;
  if (voters_.size() == kMaxGroupCount) {
    return make_error("group {} exceeds the limit of {} groups", to_underlying(group), kMaxGroupCount);
  }
  return storage_.load_vote(group, id).map([&](const Vote& vote) {
    return &voters_.try_emplace({group, id}, vote, incarnation_, now).first->second;
  });
}

void Witness::follow_log(const Heartbeat& request, const Vote& vote) {
  const auto& body = std::get<VoteRequest>(request.body);
  if (vote.virtual_endpoints && body.tombstone_lifetime != 0s &&
      following_voters_.emplace(request.group, request.destination).second) {
    storage_.follow_log(
        {request.group, request.destination, *vote.virtual_endpoints, body.port_quarantine, body.tombstone_lifetime});
  }
}

void Witness::handle_write_result(GroupId group, VoterId voter, Result<> result, TimePoint now) {
  voters_.at({group, voter}).handle_write_result(std::move(result), now);
  write_changed_vote(group, voter, now);
}

void Witness::write_changed_vote(GroupId group, VoterId voter, TimePoint now) {
  if (const auto vote = voters_.at({group, voter}).start_write(now)) storage_.start_write(group, voter, *vote);
}

}  // namespace pomona::failover
