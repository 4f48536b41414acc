#include "relay/heartbeat_core.hpp"

namespace pomona::relay {

using failover::Network;
using failover::Notice;

HeartbeatCore::HeartbeatCore(const failover::Config& config, Duration stall_timeout, dataplane::Dataplane& dataplane,
                             std::function<TimePoint()> read_clock, Host& host)
    : dataplane_(dataplane),
      read_clock_(std::move(read_clock)),
      host_(host),
      coordinator_(config, read_clock_()),
      health_monitor_(stall_timeout),
      renewer_(config, std::bind_front(&dataplane::Dataplane::set_lease, &dataplane)) {}

void HeartbeatCore::handle_datagram(Bytes datagram, failover::Route source) {
  const Result<> result = coordinator_.handle_datagram(datagram, source, read_clock_());
  if (!result) host_.report_invalid_datagram(source.endpoint, result.error());
}

TimePoint HeartbeatCore::run_iteration() {
  dataplane::VoteChannel& media = dataplane_.get_vote_channel();
  media.receive_datagrams([&](Endpoint source, Bytes datagram) {
    handle_datagram(datagram, {Network::media, source});
  });
  const TimePoint now = read_clock_();
  update_health(now);

  failover::Effects effects = coordinator_.poll_effects(now);
  if (effects.vote) host_.start_vote_write(*effects.vote);
  if (effects.assignment) epoch_ = effects.assignment->epoch;
  renewer_.set_lease(epoch_, effects.lease_deadline, std::move(effects.renewal_order));
  for (failover::Datagram& datagram : effects.datagrams) {
    if (datagram.destination.network == Network::control) {
      host_.send_control_datagram(datagram);
    } else {
      media.queue_datagram(datagram.destination.endpoint, std::move(datagram.payload));
    }
  }
  media.flush_datagrams();
  if (effects.assignment) host_.post_assignment(std::move(*effects.assignment));
  for (const Notice& notice : effects.notices) host_.report_notice(notice);
  if (effects.recovery_result) host_.report_recovery_result(*effects.recovery_result);
  return effects.next_deadline;
}

void HeartbeatCore::update_health(TimePoint now) {
  const auto& [engines, gateway, link, is_lossy, loss_fraction, has_recent_loss, reachable_engine_count] =
      dataplane_.get_media_paths();
  coordinator_.set_media_loss(loss_fraction, has_recent_loss);
  coordinator_.set_carrier(dataplane_.has_carrier());
  coordinator_.set_reachable_engine_count(reachable_engine_count);
  coordinator_.set_media_paths({{{engines.get_unanswered_duration(), engines.get_reply_time()},
                                 {gateway.get_unanswered_duration(), gateway.get_reply_time()},
                                 {link.get_unanswered_duration(), link.get_reply_time()}}});
  const auto [health, is_control_stalled, is_worker_stalled] =
      health_monitor_.check_health(host_.get_control_progress_time(), dataplane_, now);
  if (std::exchange(health_, health) == health) return;
  coordinator_.set_health(health);
  host_.report_notice({health == failover::Health::healthy ? Notice::Severity::info : Notice::Severity::warning,
                       fmt::format("event=health_changed health={} control_stalled={} worker_stalled={}",
                                   to_string(health), is_control_stalled, is_worker_stalled)});
}

TimePoint HeartbeatCore::run_renewal_iteration() {
  return renewer_.send_requests(read_clock_(), std::bind_front(&Host::send_renewal_datagram, &host_));
}

}  // namespace pomona::relay
