#include "relay/heartbeat_loop.hpp"

#include "relay/event_log.hpp"
#include "relay/status_report.hpp"

namespace pomona::relay {
namespace {

using control::Outcome;
using control::Response;

constexpr Duration kStatusInterval = 10ms;

constexpr std::chrono::sys_days kGroupTimeOrigin = 2020y / 1 / 1;

failover::Config complete_config(failover::Config config, MacAddress media_mac, const witness::VoteFile& vote_file) {
  config.media_mac = media_mac;
  config.stored_vote = vote_file.load_vote();
  config.initial_group_time =
      std::max(std::chrono::floor<GroupTime>(std::chrono::system_clock::now() - kGroupTimeOrigin), GroupTime::zero());
  return config;
}

}  // namespace

HeartbeatLoop::HeartbeatLoop(const RelayConfig& config, MacAddress media_mac, dataplane::Dataplane& dataplane,
                             ControlThread control_thread)
    : control_thread_(std::move(control_thread)),
      vote_file_({config.state_directory, config.runtime_directory}, config.failover.group,
                 failover::to_voter_id(config.failover.self.relay)),
      core_(complete_config(config.failover, media_mac, vote_file_), config.stall_timeout, dataplane, Clock::now,
            *this),
      listener_(loop_, config.heartbeat_listen, "listen.heartbeat", make_datagram_handler()),
      request_sockets_(loop_, config.heartbeat_listen.address, make_datagram_handler()),
      renewal_sockets_(renewal_loop_, config.heartbeat_listen.address,
                       [this](witness::VoteSocket&, Bytes reply, Endpoint) { core_.handle_renewal_datagram(reply); }),
      vote_writer_(std::move(vote_file_), [this](const Result<>& result) {
        loop_.post_task([this, result] { coordinator_.handle_write_result(result, Clock::now()); });
      }) {
  request_sockets_.add_voters(coordinator_.list_voters());
  renewal_sockets_.add_voters(coordinator_.list_voters());
  dataplane.get_vote_channel().set_wake_function([this] { loop_.post_task([] {}); });
}

witness::VoteSocket::Handler HeartbeatLoop::make_datagram_handler() {
  return [this](witness::VoteSocket&, Bytes datagram, Endpoint source) {
    core_.handle_datagram(datagram, {failover::Network::control, source});
  };
}

void HeartbeatLoop::run(const std::stop_token& stop_token) {
  net::run_poll_loop(loop_, stop_token, [this] { return run_iteration(); });
}

void HeartbeatLoop::run_renewals(const std::stop_token& stop_token) {
  net::run_poll_loop(renewal_loop_, stop_token, [this] { return core_.run_renewal_iteration(); });
}

void HeartbeatLoop::post_progress(failover::Progress progress) {
  log_progress_.store(progress);
  // The lag changes with every log entry and can wait for the next heartbeat. Anything else wakes the thread.
  for (failover::FollowerProgress& follower : progress.followers) follower.lag = {};
  if (progress == posted_progress_) return;
  posted_progress_ = std::move(progress);
  loop_.post_task([] {});
}

void HeartbeatLoop::post_epoch_hint(Epoch epoch) {
  loop_.post_task([this, epoch] { coordinator_.handle_epoch_hint(epoch, Clock::now()); });
}

void HeartbeatLoop::post_config(const RelayConfig& config) {
  const std::vector<failover::VoterAddress>& voters = config.failover.voters;
  renewal_loop_.post_task([this, voters] { renewal_sockets_.add_voters(voters); });
  loop_.post_task([this, voters] {
    request_sockets_.add_voters(voters);
    check_invariant(coordinator_.set_voters(voters).has_value(), "the voters have been validated");
  });
}

void HeartbeatLoop::request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler) {
  loop_.post_task([this, successor, handler = std::move(handler)] {
    if (const std::optional<Response> refusal = start_switchover(successor)) return handler(*refusal);
    switchover_handler_ = handler;
    requested_successor_ = successor;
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
    if (!result) return handler({Outcome::conflict, result.error()});
    recovery_handler_ = handler;
  });
}

void HeartbeatLoop::report_recovery_result(const Result<>& result) {
  std::exchange(recovery_handler_, nullptr)(result ? Response{} : Response{Outcome::conflict, result.error()});
}

void HeartbeatLoop::leave_group(ExitCondition condition, std::function<void()> handler) {
  loop_.post_task([this, condition, handler = std::move(handler)] {
    coordinator_.leave_group(condition);
    leave_handler_ = handler;
  });
}

TimePoint HeartbeatLoop::run_iteration() {
  const TimePoint now = Clock::now();
  progress_time_.store(now, std::memory_order_relaxed);
  if (auto progress = log_progress_.try_load()) coordinator_.handle_progress(std::move(*progress));
  const TimePoint next_time = core_.run_iteration();
  if (now >= next_status_time_) publish_status(now);
  if (leave_handler_ && coordinator_.can_exit()) std::exchange(leave_handler_, nullptr)();
  return next_time;
}

void HeartbeatLoop::send_control_datagram(const failover::Datagram& datagram) {
  if (datagram.is_reply) return listener_.send_datagram(datagram.destination.endpoint, datagram.payload);
  request_sockets_.send_request(datagram);
}

void HeartbeatLoop::post_assignment(failover::Assignment assignment) {
  control_thread_.post_assignment(std::move(assignment));
  next_status_time_ = TimePoint::min();
}

void HeartbeatLoop::report_notice(const failover::Notice& notice) { log_notice(notice); }

void HeartbeatLoop::report_invalid_datagram(Endpoint source, const std::string& reason) {
  if (invalid_heartbeat_log_throttle_.try_acquire()) {
    spdlog::warn("event=invalid_heartbeat reason={:?} source={}", reason, to_string(source));
  }
}

void HeartbeatLoop::publish_status(TimePoint now) {
  const failover::Status status = coordinator_.get_status();
  if (status.has_lease || status.role != failover::Role::active) lease_time_ = now;
  if (!status_.try_store(status)) return;
  next_status_time_ = now + kStatusInterval;
  if (!switchover_handler_ || status.is_switchover_in_progress) return;
  std::exchange(switchover_handler_, nullptr)(describe_switchover_result(status, requested_successor_));
}

}  // namespace pomona::relay
