#pragma once

#include <optional>

#include "failover/running_clock.hpp"
#include "failover/status.hpp"
#include "proto/heartbeat.pb.h"

namespace pomona::failover {

// What heartbeats prove about one other relay: its current incarnation, its state, and when it last answered.
//
// Incarnations are random, so only an echo can order them. The runs of one relay do not overlap: a process that echoes
// a timestamp from after another one was known to exist is the later of the two.
class Peer {
 public:
  explicit Peer(RelayId relay) : member_{.relay = relay} {}

  // Returns true if `heartbeat` is the newest from the current incarnation, and false for a duplicate, an overtaken
  // heartbeat, a replay, or an incarnation that has not yet echoed a timestamp of `own_incarnation`.
  bool accept_heartbeat(const proto::Heartbeat& heartbeat, Incarnation own_incarnation, RunningTime running_time);
  // Returns true if `keepalive` is from the current incarnation and newer than all of its earlier messages.
  bool accept_keepalive(const proto::Heartbeat& keepalive, RunningTime running_time);
  // Sets the destination, timestamp and echoes of a heartbeat to this peer.
  void address_heartbeat(proto::Heartbeat& heartbeat, TimePoint now);
  void record_round_trip(Duration sample);

  // Makes the next heartbeat due at once.
  void request_heartbeat() { is_heartbeat_requested_ = true; }
  TimePoint get_heartbeat_deadline(Duration interval) const {
    return is_heartbeat_requested_ ? TimePoint::min() : sent_at_ + interval;
  }

  // The incarnation is 0 until a heartbeat has been accepted.
  Member get_member() const { return member_; }
  bool is_known() const { return member_.incarnation != Incarnation{}; }
  // True if `incarnation`, which existed at `known_at`, is proven to have ended.
  bool has_replaced(Incarnation incarnation, TimePoint known_at) const {
    return member_.incarnation != incarnation && newest_echo_ > known_at;
  }
  // When the peer last echoed a new timestamp, which takes a working path in both directions.
  RunningTime get_answer_time() const { return answered_at_; }
  RunningTime get_keepalive_time() const { return keepalive_received_at_; }
  RunningTime get_message_time() const { return std::max(heartbeat_received_at_, keepalive_received_at_); }
  // The newest heartbeat was sent after this local time.
  TimePoint get_newest_echo() const { return newest_echo_; }
  Duration get_round_trip() const { return round_trip_; }
  Health get_health() const { return static_cast<Health>(newest_heartbeat_.health()); }
  bool is_leaving() const { return newest_heartbeat_.is_leaving(); }
  MacAddress get_media_mac() const;

 private:
  TimePoint find_echo(const proto::Heartbeat& heartbeat, Incarnation own_incarnation) const;

  Member member_;
  proto::Heartbeat newest_heartbeat_;
  // Lets an incarnation that is not accepted yet accept this relay.
  std::optional<proto::Heartbeat::Echo> candidate_echo_;
  TimePoint sent_at_ = TimePoint::min();
  // The value of sent_at_ when the current incarnation was accepted.
  TimePoint accepted_after_ = TimePoint::min();
  TimePoint newest_echo_ = TimePoint::min();
  RunningTime answered_at_;
  RunningTime heartbeat_received_at_;
  RunningTime keepalive_received_at_;
  std::int64_t keepalive_timestamp_ = INT64_MIN;
  Duration round_trip_{};
  bool is_heartbeat_requested_ = true;
};

}  // namespace pomona::failover
