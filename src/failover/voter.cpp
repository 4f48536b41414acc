#include "failover/voter.hpp"

#include <utility>

#include "failover/proto_conversion.hpp"
#include "failover/witness_incarnation.hpp"

namespace pomona::failover {

Voter::Voter(const std::string& stored_state, Incarnation new_incarnation, TimePoint now)
    : vote_{.incarnation = new_incarnation}, has_changed_(true), grant_expiry_(now) {
  proto::VoterState state;
  if (!state.ParseFromString(stored_state) || state.incarnation() == 0) return;
  ProtoReader reader;
  VoteReply vote{.incarnation = Incarnation{state.incarnation()},
                 .promised = reader.read_ballot(state.promised()),
                 .accepted = reader.read_ballot(state.accepted()),
                 .waived_generation = state.waived_generation(),
                 .inherited_incarnation = Incarnation{state.inherited_incarnation()}};
  if (state.has_view()) vote.view = reader.read_view(state.view());
  auto record = state.has_record() ? std::optional(reader.read_record(state.record())) : std::nullopt;
  const Duration max_grant_duration(
      reader.read_integer("max_grant_duration_ns", state.max_grant_duration_ns(), 0, kMaxLeaseDuration.count()));
  if (!reader.get_result()) return;
  vote_ = std::move(vote);
  record_ = std::move(record);
  max_grant_duration_ = max_grant_duration;
  grant_expiry_ = now + max_grant_duration;
}

Heartbeat Voter::handle_request(const Heartbeat& request, TimePoint now) {
  if (const std::optional<Record>& record = request.record) {
    // The ballots of an ended history cannot be compared with those of another.
    if (record_ && record->id > record_->id && record->origin != record_->origin && !has_recent_grant(now))
      discard_vote();
    learn_record(*record);
  }
  const auto sender = static_cast<RelayId>(request.sender);
  if (is_new_request(request)) newest_requests_[sender] = {request.requester, request.timestamp, now};
  const RecordId record_id = record_ ? record_->id : RecordId{};
  const auto& body = std::get<VoteRequest>(request.body);
  bool is_accepted = false;
  // Whoever finds this ballot here needs its set to continue, and etcd may be down by then.
  if (body.ballot && body.ballot->generation <= record_id.generation && *body.ballot >= vote_.promised) {
    if (body.view) {
      // A lease counts from the sending of its request, which precedes the receipt of the newest one.
      is_accepted = handle_accept(body, request.echo, newest_requests_.at(sender).time, now);
    } else {
      handle_prepare(*body.ballot, now);
    }
  }

  if (is_accepted && body.new_incarnation == vote_.incarnation) {
    has_changed_ |= std::exchange(vote_.inherited_incarnation, body.lost_incarnation) != body.lost_incarnation;
    // The right to challenge is not inherited.
    waive_challenges(body.ballot->generation);
  }

  VoteReply reply = vote_;
  reply.grant_duration = is_accepted ? body.grant_duration : Duration::zero();
  reply.remaining_grant_duration = std::max(grant_expiry_ - now, Duration::zero());
  for (const auto& [relay, receipt] : newest_requests_) {
    if (now - receipt.time < kAbsenceTimeout && reply.relay_silences.size() < kMaxRelayCount) {
      reply.relay_silences[relay] = now - receipt.time;
    }
  }
  return {.group = request.group,
          .sender = request.destination,
          .destination = request.sender,
          .requester = request.requester,
          .timestamp = now,
          .echo = request.timestamp,
          .record_id = record_id,
          .record = request.record_id < record_id ? record_ : std::nullopt,
          .body = std::move(reply)};
}

bool Voter::is_new_request(const Heartbeat& request) const {
  const auto entry = newest_requests_.find(static_cast<RelayId>(request.sender));
  return entry == newest_requests_.end() || entry->second.requester != request.requester ||
         entry->second.timestamp < request.timestamp;
}

void Voter::discard_vote() {
  vote_ = {.incarnation =
               make_witness_incarnation(get_witness_host_id(vote_.incarnation), to_underlying(vote_.incarnation) + 1)};
}

void Voter::handle_prepare(const Ballot& ballot, TimePoint now) {
  const bool is_grant_holder = vote_.view && vote_.view->active.incarnation == ballot.proposer;
  if (now < grant_expiry_ && !is_grant_holder) return;
  has_changed_ |= std::exchange(vote_.promised, ballot) != ballot;
}

// The proposer has completed phase 1, so the leases of all lower ballots have ended, whatever this voter has granted.
bool Voter::handle_accept(const VoteRequest& request, TimePoint echo, TimePoint grant_start_time, TimePoint now) {
  const Ballot& ballot = *request.ballot;
  const bool is_same_ballot = vote_.view && ballot == vote_.accepted;
  if (is_same_ballot && request.view->sequence < vote_.view->sequence) return false;
  // Otherwise an active that cannot receive, and so has no lease, would block every takeover.
  if (echo > now || now - echo > request.grant_duration) return false;

  last_grant_time_ = now;
  grant_expiry_ = std::max({grant_expiry_, grant_start_time + request.grant_duration, now});
  const Duration remaining_duration = grant_expiry_ - now;
  if (is_same_ballot && request.view == vote_.view && remaining_duration <= max_grant_duration_) return true;
  vote_.promised = vote_.accepted = ballot;
  vote_.view = request.view;
  max_grant_duration_ = std::min(2 * remaining_duration, kMaxLeaseDuration);
  has_changed_ = true;
  return true;
}

void Voter::learn_record(const Record& record) {
  if (record_ && record.id <= record_->id) return;
  record_ = record;
  has_changed_ = true;
}

void Voter::waive_challenges(std::uint64_t generation) {
  if (generation <= vote_.waived_generation) return;
  vote_.waived_generation = generation;
  has_changed_ = true;
}

std::optional<std::string> Voter::take_changed_state() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  proto::VoterState state;
  state.set_incarnation(to_underlying(vote_.incarnation));
  if (record_) *state.mutable_record() = to_proto(*record_);
  *state.mutable_promised() = to_proto(vote_.promised);
  *state.mutable_accepted() = to_proto(vote_.accepted);
  if (vote_.view) *state.mutable_view() = to_proto(*vote_.view);
  state.set_max_grant_duration_ns(max_grant_duration_.count());
  state.set_waived_generation(vote_.waived_generation);
  state.set_inherited_incarnation(to_underlying(vote_.inherited_incarnation));
  return state.SerializeAsString();
}

}  // namespace pomona::failover
