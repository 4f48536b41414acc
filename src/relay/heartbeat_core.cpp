#include "relay/heartbeat_core.hpp"

namespace pomona::relay {

using failover::Network;
using failover::Notice;

namespace {

failover::MediaMeasurement read_media_paths(const dataplane::MediaPaths& paths, TimePoint now) {
  // The engine counts change only when the control thread has probes sent, which the engines then answer.
  constexpr Duration kMaxEngineCountAge = 15ms;
  const auto read_path = [](const dataplane::PathMonitor& path) {
    return failover::MediaPath{path.get_unanswered_duration(), path.get_reply_time()};
  };
  const auto to_fraction = [total = std::max<double>(paths.leg_count, 1)](int leg_count) {
    return std::clamp(leg_count / total, 0.0, 1.0);
  };
  const bool has_recent_reply = paths.engines.get_reply_time() > now - kMaxEngineCountAge;
  return {.check_time = paths.check_time.load(),
          .paths = {read_path(paths.engines), read_path(paths.gateway), read_path(paths.link)},
          .is_gateway_silent = paths.is_gateway_silent,
          .is_gateway_confirmed = paths.is_gateway_confirmed,
          .loss = {paths.recent_loss, paths.average_loss},
          .reachable_engine_count = paths.reachable_engine_count,
          .responsive_engine_count = paths.responsive_engine_count,
          .confirmed_engine_count = has_recent_reply ? paths.confirmed_engine_count.load() : 0,
          .probed_leg_fraction = to_fraction(paths.probed_leg_count),
          .silent_leg_fraction = to_fraction(paths.silent_leg_count),
          .unconfirmed_leg_fraction = to_fraction(paths.unconfirmed_leg_count)};
}

}  // namespace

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
  coordinator_.set_carrier(dataplane_.has_carrier());
  coordinator_.set_media_measurement(read_media_paths(dataplane_.get_media_paths(), now));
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
