#include "tests/simulation/witness_process.hpp"

namespace pomona::simulation {

WitnessProcess::WitnessProcess(Environment& environment, HostIndex witness_host)
    : Process(environment.scheduler, witness_host, environment.get_clocks(witness_host).monotonic_offset),
      environment_(environment),
      follower_(kClusterSecret, incarnation_, get_heartbeat_endpoint(host), *this,
                reduce_log_sizes({}, environment.disk_random)) {
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    vote_thread_.wake_thread();
  };
  const Endpoint local = get_heartbeat_endpoint(host);
  environment.heartbeat_receivers[local] = [this, local](Endpoint source, std::string request) {
    vote_thread_.post_task([this, local, source, request = std::move(request)] {
      environment_.send_heartbeat(local, source, handle_datagram(to_bytes(request)).value());
    });
  };
}

std::shared_ptr<Connection> WitnessProcess::accept_relay(Connection::End relay_end) {
  const net::ConnectionId id{connections_.size() + 1};
  const auto handle_frame = [this, id](const std::string& frame) { follower_.handle_frame(id, frame, read_clock()); };
  const auto handle_close = [this, id](std::string_view reason) { follower_.handle_close(id, reason, read_clock()); };
  log_thread_.post_task([this, id] { follower_.handle_open(id); });
  return connections_[id] = std::make_shared<Connection>(environment_.network, Plane::control, std::move(relay_end),
                                                         Connection::End{&log_thread_, handle_frame, handle_close});
}

Duration WitnessProcess::poll_port() {
  const bool had_frames = responder_.answer_frames();
  port_.get_queue(0).transmit_frames();
  for (Frame& frame : port_.take_transmitted_frames()) environment_.send_frame(host, std::move(frame));
  return had_frames ? 0s : 1s;
}

Duration WitnessProcess::poll_logs() {
  const TimePoint next_time = follower_.poll(read_clock());
  for (JournalSyncer& syncer : syncers_) syncer.observe_journal();
  return compute_sleep_duration(next_time);
}

std::optional<std::string> WitnessProcess::handle_datagram(Bytes datagram) {
  if (net::parse_link_id(to_string_view(datagram))) {
    log_thread_.post_task(
        [this, payload = std::string(to_string_view(datagram))] { follower_.handle_datagram(payload, read_clock()); });
    return std::nullopt;
  }
  Result<std::string> reply = witness_.handle_datagram(datagram, read_clock());
  check_accepted(reply.map([](const std::string&) {}));
  return std::move(*reply);
}

Result<failover::Vote> WitnessProcess::load_vote(GroupId group, failover::VoterId /*voter*/) {
  return environment_.voter_files[host][group].vote.load_vote();
}

void WitnessProcess::start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) {
  environment_.write_vote(vote_thread_, group, vote, [=, this](const Result<>& result) {
    witness_.handle_write_result(group, voter, result, read_clock());
  });
}

void WitnessProcess::follow_log(const failover::FollowOrder& order) {
  log_thread_.post_task([this, order] {
    follower_.add_group(order, &environment_.voter_files[host][order.group].journal);
    syncers_.emplace_back(environment_, log_thread_, order.group, order.voter,
                          *follower_.find_journal(order.group, order.voter));
  });
}

void WitnessProcess::flush_frames() {
  if (outbox_.empty()) return;
  log_thread_.reach_preemption_point();
  for (auto& [id, frame] : std::exchange(outbox_, {})) {
    connections_.at(id)->send_message(Connection::server, std::move(frame));
  }
  log_thread_.reach_preemption_point();
}

void WitnessProcess::send_datagram(Endpoint remote, std::string datagram) {
  vote_thread_.post_task([this, remote, payload = std::move(datagram)] { responder_.send_datagram(remote, payload); });
}

}  // namespace pomona::simulation
