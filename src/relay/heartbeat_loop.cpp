#include "relay/heartbeat_loop.hpp"

#include "relay/event_log.hpp"

namespace pomona::relay {
namespace {

using control::Outcome;
using control::Response;
using failover::Health;

constexpr Duration kStatusInterval = 10ms;
// Keepalives start when the heartbeat thread is this late, and repeat at the same interval.
constexpr Duration kKeepaliveInterval = 1ms;

failover::Config add_media_mac(failover::Config config, MacAddress media_mac) {
  config.media_mac = media_mac;
  return config;
}

}  // namespace

HeartbeatLoop::HeartbeatLoop(const RelayConfig& config, MacAddress media_mac, dataplane::Dataplane& dataplane,
                             ControlThread control_thread)
    : dataplane_(dataplane),
      control_thread_(std::move(control_thread)),
      config_(add_media_mac(config.failover, media_mac)),
      coordinator_(config_, Clock::now()),
      sockets_(loop_, config.heartbeat_listen, [this](Bytes datagram) { handle_datagram(datagram); }),
      view_store_(
          loop_, config.etcd,
          [this](const failover::StoreResult& result) { coordinator_.handle_store_result(result, Clock::now()); }),
      health_monitor_(config.stall_timeout) {
  sockets_.set_peers(config.peers);
}

void HeartbeatLoop::run(const std::stop_token& stop_token) {
  run_poll_loop(loop_, stop_token, [this] { return run_iteration(); });
}

void HeartbeatLoop::post_progress(failover::Progress progress) {
  log_progress_.store(progress);
  // The lag changes with every log entry and can wait for the next heartbeat. Anything else wakes the thread.
  for (failover::FollowerProgress& follower : progress.followers) follower.lag = {};
  if (progress == posted_progress_) return;
  posted_progress_ = std::move(progress);
  loop_.post_task([] {});
}

void HeartbeatLoop::send_due_keepalives() {
  const TimePoint now = Clock::now();
  TimePoint due_time = keepalive_time_.load(std::memory_order_relaxed);
  if (now < due_time || !keepalive_time_.compare_exchange_strong(due_time, now + kKeepaliveInterval)) return;
  sockets_.send_to_all_peers([&](RelayId peer) { return keepalive_codec_.encode_keepalive(config_, peer, now); });
}

void HeartbeatLoop::post_epoch_hint(Epoch epoch) {
  loop_.post_task([this, epoch] { coordinator_.handle_epoch_hint(epoch, Clock::now()); });
}

void HeartbeatLoop::post_config(const RelayConfig& config) {
  loop_.post_task([this, peers = config.peers, peer_ids = config.failover.peers] {
    sockets_.set_peers(peers);
    check_invariant(coordinator_.set_peers(peer_ids).has_value(), "the peers have been validated");
  });
}

void HeartbeatLoop::request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler) {
  loop_.post_task([this, successor, handler = std::move(handler)] {
    if (const std::optional<Response> refusal = start_switchover(successor)) return handler(*refusal);
    switchover_handler_ = handler;
  });
}

std::optional<Response> HeartbeatLoop::start_switchover(std::optional<RelayId> successor) {
  const failover::Status status = coordinator_.get_status();
  if (status.role != failover::Role::active) {
    Response redirect{Outcome::not_active, "this relay is not the active"};
    for (const failover::PeerStatus& peer : status.peers) {
      if (status.view && peer.member.relay == status.view->active.relay) redirect.active_relay = peer.member.relay;
    }
    return redirect;
  }
  if (switchover_handler_) return Response{Outcome::conflict, "a switchover is in progress"};
  const Result<> result = coordinator_.start_switchover(successor, Clock::now());
  if (result) return std::nullopt;
  const bool is_unlisted =
      successor && std::ranges::count(status.view->standbys, *successor, &failover::Member::relay) == 0;
  return Response{is_unlisted ? Outcome::invalid : Outcome::no_standby, result.error()};
}

void HeartbeatLoop::recover_group(api::ResponseHandler handler) {
  loop_.post_task([this, handler = std::move(handler)] {
    const Result<> result = coordinator_.recover_group(Clock::now());
    handler(result ? Response{} : Response{Outcome::conflict, result.error()});
  });
}

void HeartbeatLoop::leave_group(ExitCondition condition, std::function<void()> handler) {
  loop_.post_task([this, condition, handler = std::move(handler)] {
    coordinator_.leave_group();
    exit_condition_ = condition;
    leave_handler_ = handler;
  });
}

bool HeartbeatLoop::can_exit() const {
  if (!coordinator_.can_exit()) return false;
  if (exit_condition_ == ExitCondition::no_dependent_peer) return true;
  const std::optional<failover::View> view = coordinator_.get_status().view;
  return !view || (view->active != config_.self && !view->has_standby(config_.self));
}

TimePoint HeartbeatLoop::run_iteration() {
  const TimePoint now = Clock::now();
  progress_time_.store(now, std::memory_order_relaxed);
  if (auto progress = log_progress_.try_load()) coordinator_.handle_progress(std::move(*progress));
  update_health(now);

  failover::Effects effects = coordinator_.poll_effects(now);
  if (effects.assignment) epoch_ = effects.assignment->epoch;
  dataplane_.set_lease(epoch_, effects.lease_deadline);
  for (const failover::Datagram& datagram : effects.datagrams) {
    sockets_.send_datagram(datagram.destination, datagram.payload);
  }
  keepalive_time_.store(effects.next_deadline + kKeepaliveInterval, std::memory_order_relaxed);
  if (effects.assignment) {
    control_thread_.post_assignment(std::move(*effects.assignment));
    next_status_time_ = now;
  }
  for (failover::StoreRequest& request : effects.store_requests) view_store_.send_request(std::move(request));
  for (const failover::Notice& notice : effects.notices) log_notice(notice);

  if (now >= next_status_time_) publish_status(now);
  if (leave_handler_ && can_exit()) std::exchange(leave_handler_, nullptr)();
  return effects.next_deadline;
}

void HeartbeatLoop::handle_datagram(Bytes datagram) {
  const Result<> result = coordinator_.handle_datagram(datagram, Clock::now());
  if (!result && invalid_heartbeat_log_throttle_.try_acquire()) {
    spdlog::warn("event=invalid_heartbeat reason={:?}", result.error());
  }
}

void HeartbeatLoop::update_health(TimePoint now) {
  const auto [health, is_control_stalled, is_worker_stalled] =
      health_monitor_.check_health(control_thread_.get_progress_time(), dataplane_, now);
  if (std::exchange(health_, health) == health) return;
  coordinator_.set_health(health);
  spdlog::log(health == Health::healthy ? spdlog::level::info : spdlog::level::warn,
              "event=health_changed health={} control_stalled={} worker_stalled={}", to_string(health),
              is_control_stalled, is_worker_stalled);
}

void HeartbeatLoop::publish_status(TimePoint now) {
  const failover::Status status = coordinator_.get_status();
  if (!status_.try_store(status)) return;
  next_status_time_ = now + kStatusInterval;
  if (!switchover_handler_ || status.is_switchover_in_progress) return;
  const bool was_cancelled = status.role == failover::Role::active;
  std::exchange(switchover_handler_, nullptr)(
      was_cancelled ? Response{Outcome::no_standby, "the successor did not become ready"} : Response{});
}

}  // namespace pomona::relay
