#include "failover/voter.hpp"

#include <utility>

namespace pomona::failover {
namespace {

// Until then, an election waits for the disk.
constexpr Duration kMaxSyncDuration = 5s;
constexpr Duration kWriteRetryDelay = 100ms;

}  // namespace

Voter::Voter(Vote stored_vote, Incarnation new_incarnation, TimePoint now)
    : vote_(std::move(stored_vote)), grant_expiry_(now + vote_.max_grant_duration) {
  if (vote_.incarnation == Incarnation{}) vote_.incarnation = new_incarnation;
}

Heartbeat Voter::handle_request(const Heartbeat& request, TimePoint now) {
  const auto sender = static_cast<RelayId>(request.sender);
  const auto& body = std::get<VoteRequest>(request.body);
  if (is_new_request(request)) newest_requests_[sender] = {request.requester, request.timestamp, now, body.offer};
  Duration grant_duration{};
  if (body.ballot && *body.ballot >= vote_.promised) {
    // A lease counts from the sending of its request, which precedes the receipt of the newest one.
    const TimePoint grant_start_time = newest_requests_.at(sender).time;
    if (!body.view) {
      handle_prepare(body, now);
    } else if (handle_accept(body, request.echo, grant_start_time, now) && synced_vote_ &&
               synced_vote_->accepted == body.ballot) {
      grant_duration = std::min(body.grant_duration, synced_grant_limit_);
    }
  }
  return make_reply(request, grant_duration, now);
}

Heartbeat Voter::refuse_request(const Heartbeat& request, TimePoint now) const {
  Heartbeat reply = make_reply(request, Duration::zero(), now);
  std::get<VoteReply>(reply.body).is_refusal = true;
  return reply;
}

bool Voter::adopt_view(const VoteReply& other) {
  const bool is_newer = other.view && (!vote_.view || std::pair(other.accepted, other.view->sequence) >
                                                          std::pair(vote_.accepted, vote_.view->sequence));
  if (!is_newer || other.accepted < vote_.promised) return false;
  vote_.promised = vote_.accepted = other.accepted;
  vote_.view = other.view;
  return true;
}

Heartbeat Voter::make_reply(const Heartbeat& request, Duration grant_duration, TimePoint now) const {
  VoteReply reply{.incarnation = vote_.incarnation,
                  .grant_duration = grant_duration,
                  .remaining_grant_duration = std::max(grant_expiry_ - now, Duration::zero()),
                  .min_epoch = vote_.min_epoch,
                  .journal = journal_};
  if (synced_vote_) {
    reply.promised = synced_vote_->promised;
    reply.accepted = synced_vote_->accepted;
    reply.view = synced_vote_->view;
  }
  if (synced_vote_ != vote_) reply.disk_state = DiskState::syncing;
  if (!describe_disk_error(now).empty()) reply.disk_state = DiskState::failed;
  for (const auto& [relay, receipt] : newest_requests_) {
    if (now - receipt.time < kAbsenceTimeout && reply.relay_silences.size() < kMaxRelayCount) {
      reply.relay_silences[relay] = now - receipt.time;
      if (receipt.offer) reply.offers[relay] = *receipt.offer;
    }
  }
  return {.group = request.group,
          .sender = request.destination,
          .destination = request.sender,
          .requester = request.requester,
          .timestamp = now,
          .echo = request.timestamp,
          .body = std::move(reply)};
}

bool Voter::is_new_request(const Heartbeat& request) const {
  const auto entry = newest_requests_.find(static_cast<RelayId>(request.sender));
  return entry == newest_requests_.end() || entry->second.requester != request.requester ||
         entry->second.timestamp < request.timestamp;
}

void Voter::promise_ballot(const VoteRequest& request) {
  vote_.promised = *request.ballot;
  if (!vote_.virtual_endpoints) vote_.virtual_endpoints = request.virtual_endpoints;
}

void Voter::handle_prepare(const VoteRequest& request, TimePoint now) {
  const bool is_grant_holder = vote_.view && vote_.view->active.incarnation == request.ballot->proposer;
  if (now >= grant_expiry_ || is_grant_holder) promise_ballot(request);
}

// The proposer has completed phase 1, so the leases of all lower ballots have ended, whatever this voter has granted.
bool Voter::handle_accept(const VoteRequest& request, TimePoint echo, TimePoint grant_start_time, TimePoint now) {
  const bool is_same_ballot = vote_.view && request.ballot == vote_.accepted;
  if (is_same_ballot && request.view->sequence < vote_.view->sequence) return false;
  // A ballot has one view per sequence. The renewal thread of release 0.2.0 omits the voters, so it can only renew.
  const bool is_renewal = is_same_ballot && request.view->sequence == vote_.view->sequence;
  if (!is_renewal && request.view->voters.current.empty()) return false;
  // Otherwise an active that cannot receive, and so has no lease, would block every takeover.
  if (echo > now || now - echo > request.grant_duration) return false;

  ++grant_count_;
  grant_expiry_ = std::max({grant_expiry_, grant_start_time + request.grant_duration, now});
  const Duration remaining_duration = grant_expiry_ - now;
  if (is_renewal && remaining_duration <= vote_.max_grant_duration) return true;
  vote_.max_grant_duration = std::min(2 * remaining_duration, kMaxLeaseDuration);
  if (is_renewal) return true;
  promise_ballot(request);
  vote_.accepted = *request.ballot;
  vote_.view = request.view;
  return true;
}

std::optional<Vote> Voter::start_write(TimePoint now) {
  if (write_ || (write_result_ && synced_vote_ == vote_) || now < next_write_time_) return std::nullopt;
  write_ = {vote_, now};
  synced_grant_limit_ = std::min(synced_grant_limit_, vote_.max_grant_duration);
  return vote_;
}

void Voter::handle_write_result(Result<> result, TimePoint now) {
  check_invariant(write_.has_value(), "a write of the vote is in progress");
  Vote vote = std::move(std::exchange(write_, std::nullopt)->vote);
  write_result_ = std::move(result);
  if (!write_result_) {
    next_write_time_ = now + kWriteRetryDelay;
    return;
  }
  check_invariant(vote.accepted <= vote.promised && (!synced_vote_ || (vote.promised >= synced_vote_->promised &&
                                                                       vote.accepted >= synced_vote_->accepted)),
                  "a voter's ballots never decrease");
  synced_grant_limit_ = vote.max_grant_duration;
  synced_vote_ = std::move(vote);
}

std::string Voter::describe_disk_error(TimePoint now) const {
  if (!write_result_) return write_result_.error();
  if (!write_ || now - write_->start_time < kMaxSyncDuration) return {};
  return fmt::format("a sync of the vote file has not finished in {} s", kMaxSyncDuration / 1s);
}

}  // namespace pomona::failover
