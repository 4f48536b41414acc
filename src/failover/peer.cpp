#include "failover/peer.hpp"

#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {
namespace {

// The estimate rises slowly and falls at once, so that one stall does not lengthen the lease.
constexpr Duration kMaxRoundTripIncrease = 1ms;

proto::Heartbeat::Echo make_echo(const proto::Heartbeat& heartbeat) {
  proto::Heartbeat::Echo echo;
  echo.set_incarnation(heartbeat.sender_incarnation());
  echo.set_timestamp(heartbeat.timestamp());
  return echo;
}

}  // namespace

bool Peer::accept_heartbeat(const proto::Heartbeat& heartbeat, Incarnation own_incarnation, RunningTime running_time) {
  const TimePoint echo = find_echo(heartbeat, own_incarnation);
  const Incarnation incarnation{heartbeat.sender_incarnation()};
  if (incarnation != member_.incarnation) {
    if (echo <= accepted_after_) {
      candidate_echo_ = make_echo(heartbeat);
      return false;
    }
    member_.incarnation = incarnation;
    accepted_after_ = sent_at_;
    newest_echo_ = TimePoint::min();
    keepalive_timestamp_ = INT64_MIN;
    candidate_echo_.reset();
  } else if (heartbeat.timestamp() <= newest_heartbeat_.timestamp()) {
    return false;
  }
  newest_heartbeat_ = heartbeat;
  heartbeat_received_at_ = running_time;
  if (echo > newest_echo_) {
    newest_echo_ = echo;
    answered_at_ = running_time;
  }
  return true;
}

bool Peer::accept_keepalive(const proto::Heartbeat& keepalive, RunningTime running_time) {
  if (Incarnation{keepalive.sender_incarnation()} != member_.incarnation ||
      keepalive.keepalive_timestamp() <= std::max(keepalive_timestamp_, newest_heartbeat_.timestamp())) {
    return false;
  }
  keepalive_timestamp_ = keepalive.keepalive_timestamp();
  keepalive_received_at_ = running_time;
  return true;
}

TimePoint Peer::find_echo(const proto::Heartbeat& heartbeat, Incarnation own_incarnation) const {
  for (const proto::Heartbeat::Echo& echo : heartbeat.echoes()) {
    if (Incarnation{echo.incarnation()} == own_incarnation && from_timestamp(echo.timestamp()) <= sent_at_) {
      return from_timestamp(echo.timestamp());
    }
  }
  return TimePoint::min();
}

void Peer::address_heartbeat(proto::Heartbeat& heartbeat, TimePoint now) {
  sent_at_ = std::max(now, sent_at_ + 1ns);
  is_heartbeat_requested_ = false;
  heartbeat.set_destination_relay(to_underlying(member_.relay));
  heartbeat.set_timestamp(to_timestamp(sent_at_));
  if (is_known()) {
    *heartbeat.add_echoes() = make_echo(newest_heartbeat_);
  }
  if (candidate_echo_) {
    *heartbeat.add_echoes() = *candidate_echo_;
  }
}

void Peer::record_round_trip(Duration sample) {
  round_trip_ = std::clamp(sample, Duration::zero(), round_trip_ + kMaxRoundTripIncrease);
}

MacAddress Peer::get_media_mac() const {
  MacAddress address{};
  newest_heartbeat_.media_mac().copy(reinterpret_cast<char*>(address.data()), address.size());
  return address;
}

}  // namespace pomona::failover
