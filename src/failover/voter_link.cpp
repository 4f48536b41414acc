#include "failover/voter_link.hpp"

#include <utility>

namespace pomona::failover {
namespace {

// How often the media network is tried while the control network answers.
constexpr Duration kMediaProbeInterval = 100ms;
// One late reply puts this many requests on both networks.
constexpr int kMediaCopyCount = 10;
constexpr double kLossSampleWeight = 1.0 / 16;
// On a busy host, a thread's rare waits for a core are this many times longer than those of the last seconds.
constexpr int kWorkerStallFactor = 16;

}  // namespace

bool VoterLink::accept_reply(const Heartbeat& reply, Network network, TimePoint now, RunningTime running_time) {
  if (reply.echo > send_time_ || (!is_witness(address.id) && !reply.relay)) return false;
  // An estimate rises slowly and falls at once, so that one stall does not lengthen the lease.
  const auto update_estimate = [&](Duration& round_trip) {
    round_trip = std::clamp(now - reply.echo, Duration::zero(), round_trip + heartbeat_interval_);
  };
  if (network == Network::control) update_estimate(control_round_trip_);
  if (network == Network::media) media_round_trip_history_.record_interval(now - reply.echo, running_time);
  if (now - reply.echo < kMaxLeaseDuration) {
    network_reply_times_.at(to_underlying(network)) = running_time;
    control_reply_count_ += network == Network::control ? 1 : 0;
  }
  if (reply.echo <= answered_request_time_) return false;

  const auto& vote = std::get<VoteReply>(reply.body);
  const bool is_new_voter = vote.incarnation != vote_.incarnation;
  const bool is_new_process = is_new_voter || (reply.relay && reply.relay->incarnation != relay_state_.incarnation);
  if (is_new_process) {
    if (reply.echo <= incarnation_send_time_) return false;
    incarnation_send_time_ = send_time_;
    relay_state_ = reply.relay.value_or(RelayState{});
    relay_state_timestamp_ = TimePoint::min();
    process_reply_time_ = now;
    if (is_new_voter) first_reply_time_ = now;
  }
  feature_level_ = reply.feature_level;
  const Duration silence = get_silence(running_time);
  if (is_new_process || silence > kNoiseLimit) {
    reconnection_time_ = running_time;
    control_loss_ = 0;
  } else if (silence > 2 * heartbeat_interval_ && running_time - reconnection_time_ > kNoiseLimit) {
    reconnection_time_ = running_time;
  }
  if (!is_new_process) silence_history_.record_interval(silence, running_time);
  vote_ = vote;
  reply_timestamp_ = reply.timestamp;
  answered_request_time_ = reply.echo;
  reply_time_ = now;
  unanswered_request_time_.reset();
  update_estimate(round_trip_);
  return true;
}

bool VoterLink::accept_relay_state(const Heartbeat& heartbeat) {
  if (heartbeat.relay->incarnation != relay_state_.incarnation) {
    // It is a new process or a replay. Only a reply can tell.
    request_heartbeat();
    return false;
  }
  if (heartbeat.timestamp <= relay_state_timestamp_) return false;
  relay_state_timestamp_ = heartbeat.timestamp;
  relay_state_ = *heartbeat.relay;
  return true;
}

TimePoint VoterLink::get_heartbeat_deadline(bool is_urgent, RunningTime running_time) const {
  const bool is_idle = (!is_urgent && control_reply_count_ > 0) || get_silence(running_time) >= kAbsenceTimeout;
  return std::min(requested_time_, send_time_ + (is_idle ? kIdleIntervalCount : 1) * heartbeat_interval_);
}

bool VoterLink::address_request(Heartbeat& request, TimePoint now, RunningTime running_time) {
  const int reply_count = std::exchange(control_reply_count_, 0);
  // Replies that arrive together cancel the intervals without one, so jitter does not count as loss.
  control_loss_ = std::max(control_loss_ + kLossSampleWeight * (1 - reply_count - control_loss_), 0.0);
  const bool is_reply_late = reply_count == 0 && now >= send_time_ + heartbeat_interval_;
  media_copy_count_ = is_reply_late ? kMediaCopyCount : std::max(media_copy_count_ - 1, 0);
  send_time_ = std::max(now, send_time_ + 1ns);
  requested_time_ = TimePoint::max();
  unanswered_request_time_ = unanswered_request_time_.value_or(running_time);
  request.destination = address.id;
  request.timestamp = send_time_;
  request.echo = reply_timestamp_;

  const bool is_control_impaired = media_copy_count_ > 0 || control_round_trip_ > round_trip_ + heartbeat_interval_;
  const bool uses_media = address.media && (is_control_impaired || now >= media_send_time_ + kMediaProbeInterval);
  if (uses_media) media_send_time_ = now;
  return uses_media;
}

Duration VoterLink::get_silence(RunningTime running_time) const {
  return std::max(running_time - unanswered_request_time_.value_or(running_time) - round_trip_, Duration::zero());
}

Duration VoterLink::estimate_worker_stall(RunningTime running_time) const {
  const auto& [control_time, media_time] = network_reply_times_;
  const bool has_only_media = media_time > control_time.value_or(RunningTime{}) + 3 * heartbeat_interval_;
  return has_only_media ? kWorkerStallFactor * media_round_trip_history_.get_longest_interval(running_time) : 0ms;
}

bool VoterLink::is_reachable_on(Network network, RunningTime running_time) const {
  const std::optional<RunningTime>& reply_time = network_reply_times_.at(to_underlying(network));
  return reply_time && running_time - *reply_time < 3 * kMediaProbeInterval;
}

}  // namespace pomona::failover
