#include "failover/lease_renewer.hpp"

#include <utility>

namespace pomona::failover {

LeaseRenewer::LeaseRenewer(Config config, std::function<void(Epoch, TimePoint)> publish_lease)
    : config_(std::move(config)), publish_lease_(std::move(publish_lease)) {}

void LeaseRenewer::set_lease(Epoch epoch, TimePoint deadline, std::optional<RenewalOrder> order) {
  auto shared_order = order ? std::make_shared<const RenewalOrder>(std::move(*order)) : nullptr;
  const std::scoped_lock lock(mutex_);
  if (!shared_order || !order_ || shared_order->get_term() != order_->get_term() ||
      shared_order->required_voters != order_->required_voters) {
    renewed_deadline_ = TimePoint::min();
  }
  // The only voter of a group needs no renewal.
  const auto is_own_voter = [&](VoterMember voter) { return voter == shared_order->own_voter; };
  if (shared_order && shared_order->required_voters.has_quorum(is_own_voter))
    renewed_deadline_ = shared_order->end_time;
  epoch_ = epoch;
  deadline_ = deadline;
  order_.swap(shared_order);
  publish_lease_(epoch_, std::max(deadline_, renewed_deadline_));
}

std::shared_ptr<const RenewalOrder> LeaseRenewer::get_order() {
  const std::scoped_lock lock(mutex_);
  return order_;
}

void LeaseRenewer::handle_datagram(Bytes datagram) {
  const std::shared_ptr<const RenewalOrder> order = get_order();
  const Result<Heartbeat> reply = codec_.decode_heartbeat(datagram);
  const VoteReply* vote = reply ? std::get_if<VoteReply>(&reply->body) : nullptr;
  if (!order || vote == nullptr || reply->requester != config_.self.incarnation || reply->echo > send_time_ ||
      !vote->view || std::pair(vote->accepted, vote->view->epoch) != order->get_term()) {
    return;
  }
  const VoterMember voter{reply->sender, vote->incarnation};
  if (std::ranges::count(order->targets, voter, &RenewalOrder::Target::voter) == 0) return;
  if (std::exchange(term_, order->get_term()) != order->get_term()) {
    echoes_.clear();
    grant_deadlines_.clear();
  }
  echoes_[voter.id] = reply->timestamp;
  if (vote->grant_duration == Duration::zero()) return;
  grant_deadlines_[voter] = reply->echo + subtract_clock_drift(vote->grant_duration);
  if (order->own_voter) grant_deadlines_[*order->own_voter] = TimePoint::max();

  const TimePoint deadline = std::min(order->required_voters.find_quorum_deadline(grant_deadlines_), order->end_time);
  const std::scoped_lock lock(mutex_);
  if (order_ != order || deadline <= renewed_deadline_) return;
  renewed_deadline_ = deadline;
  publish_lease_(epoch_, std::max(deadline_, renewed_deadline_));
}

TimePoint LeaseRenewer::send_requests(TimePoint now, const std::function<void(const Datagram&)>& send_datagram) {
  const std::shared_ptr<const RenewalOrder> order = get_order();
  const Duration interval = config_.timers.heartbeat_interval;
  if (!order || now + config_.timers.lease_duration >= order->end_time) return now + kIdleIntervalCount * interval;
  const TimePoint due_time = std::max(order->start_time + interval / 2, send_time_ + interval);
  if (now < due_time) return due_time;
  send_time_ = now;
  for (const auto& [voter, endpoint, echo, grant_duration] : order->targets) {
    const auto own_echo = term_ == order->get_term() ? echoes_.find(voter.id) : echoes_.end();
    const Heartbeat request{.group = config_.group,
                            .sender = to_voter_id(config_.self.relay),
                            .destination = voter.id,
                            .requester = config_.self.incarnation,
                            .timestamp = now,
                            .echo = own_echo != echoes_.end() ? std::max(own_echo->second, echo) : echo,
                            .body = VoteRequest{.ballot = order->ballot,
                                                .view = order->view,
                                                .grant_duration = grant_duration,
                                                .virtual_endpoints = config_.virtual_endpoints},
                            .feature_level = config_.feature_level};
    send_datagram({{Network::control, endpoint}, codec_.encode_heartbeat(request)});
  }
  return now + interval;
}

}  // namespace pomona::failover
