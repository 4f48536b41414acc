#pragma once

#include "failover/config.hpp"
#include "failover/heartbeat.hpp"
#include "failover/stall_history.hpp"

namespace pomona::failover {

// A relay's exchanges with one voter: when and on which networks to send a request, and what the replies prove.
//
// Incarnations are random, so only an echo can order them. The runs of one voter do not overlap: a process that answers
// a request from after another one was known to exist is the later of the two.
class VoterLink {
 public:
  VoterLink(const VoterAddress& initial_address, Duration heartbeat_interval, RunningTime running_time)
      : address(initial_address), heartbeat_interval_(heartbeat_interval), unanswered_request_time_(running_time) {}

  // Returns false for a duplicate, an overtaken reply or a replay.
  bool accept_reply(const Heartbeat& reply, Network network, TimePoint now, RunningTime running_time);
  // Returns false unless the RelayState of `heartbeat` is the newest from the process that answers the requests.
  bool accept_relay_state(const Heartbeat& heartbeat);

  // The next request is due at `time`, unless it is due earlier.
  void request_heartbeat(TimePoint time = TimePoint::min()) { requested_time_ = std::min(requested_time_, time); }
  // `is_urgent` selects the heartbeat interval even while the voter answers.
  TimePoint get_heartbeat_deadline(bool is_urgent, RunningTime running_time) const;
  // Sets the destination, timestamp and echo of `request`. Returns whether a copy must go over the media network.
  bool address_request(Heartbeat& request, TimePoint now, RunningTime running_time);

  bool is_known() const { return vote_.incarnation != Incarnation{}; }
  VoterMember get_voter() const { return {address.id, vote_.incarnation}; }
  // The process of a relay. The incarnation is 0 for a witness, and until the relay has answered.
  Member get_member() const { return {static_cast<RelayId>(address.id), relay_state_.incarnation}; }
  // The incarnation of a witness is 0 until it has loaded its journal.
  VoterProcess get_process() const {
    return {address.id, is_witness(address.id) ? vote_.journal.process : relay_state_.incarnation};
  }
  const JournalReport& get_journal() const { return vote_.journal; }
  const RelayState& get_relay_state() const { return relay_state_; }

  // The next five describe the newest reply.
  FeatureLevel get_feature_level() const { return feature_level_; }
  const VoteReply& get_vote() const { return vote_; }
  TimePoint get_request_time() const { return answered_request_time_; }
  TimePoint get_reply_time() const { return reply_time_; }
  TimePoint get_reply_timestamp() const { return reply_timestamp_; }
  // Every earlier incarnation of the voter had ended by this time.
  TimePoint get_first_reply_time() const { return first_reply_time_; }
  // When the current process first answered. A restart can preserve the voter's incarnation.
  TimePoint get_process_reply_time() const { return process_reply_time_; }

  // Returns for how much longer than the round trip a request has been unanswered.
  Duration get_silence(RunningTime running_time) const;
  // Of those that a reply has recently ended.
  Duration get_longest_silence(RunningTime running_time) const {
    return silence_history_.get_longest_interval(running_time);
  }
  // While only the media network answers, requests pass through workers, which have no real-time priority and no second
  // thread. Returns for how long they may then be held up, and otherwise zero.
  Duration estimate_worker_stall(RunningTime running_time) const;
  // When the last silence ended. Short ones count only once per kNoiseLimit.
  RunningTime get_reconnection_time() const { return reconnection_time_; }
  // Over the faster network.
  Duration get_round_trip() const { return round_trip_; }
  // Over the network that normally carries the log.
  Duration get_control_round_trip() const { return control_round_trip_; }
  // The recent fraction of requests that the control network has left unanswered, apart from outages of the voter.
  double get_control_loss() const { return control_loss_; }
  bool is_reachable_on(Network network, RunningTime running_time) const;

  VoterAddress address;
  // False if the configuration omits the voter at `address`. Its link remains while a view names it.
  bool is_configured = true;

 private:
  Duration heartbeat_interval_;
  VoteReply vote_;
  FeatureLevel feature_level_{};
  RelayState relay_state_;
  // On the voter's clock.
  TimePoint reply_timestamp_;
  TimePoint relay_state_timestamp_ = TimePoint::min();

  TimePoint send_time_ = TimePoint::min();
  TimePoint answered_request_time_ = TimePoint::min();
  // The value of send_time_ when the current process first answered.
  TimePoint incarnation_send_time_ = TimePoint::min();
  TimePoint reply_time_;
  TimePoint first_reply_time_;
  TimePoint process_reply_time_;
  TimePoint media_send_time_ = TimePoint::min();
  std::optional<RunningTime> unanswered_request_time_;
  RunningTime reconnection_time_;
  // By Network.
  std::array<std::optional<RunningTime>, 2> network_reply_times_;
  Duration round_trip_{};
  Duration control_round_trip_{};
  double control_loss_ = 0;
  StallHistory silence_history_;
  StallHistory media_round_trip_history_;
  // Since the last request.
  int control_reply_count_ = 0;
  int media_copy_count_ = 0;
  TimePoint requested_time_ = TimePoint::min();
};

}  // namespace pomona::failover
