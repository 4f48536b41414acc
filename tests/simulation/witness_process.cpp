#include "tests/simulation/witness_process.hpp"

namespace pomona::simulation {

WitnessProcess::WitnessProcess(Environment& environment, HostIndex witness_host)
    : Process(environment.scheduler, witness_host), environment_(environment) {
  environment.frame_receivers[host] = [this](const Frame& frame) {
    if (!is_alive) return;
    port_.inject_frame(frame);
    thread_.wake_thread();
  };
  const Endpoint local = get_heartbeat_endpoint(host);
  environment.heartbeat_receivers[local] = [this, local](Endpoint source, const std::string& request) {
    thread_.post_task([=, this] { environment_.send_heartbeat(local, source, *answer_request(to_bytes(request))); });
  };
}

Duration WitnessProcess::poll_port() {
  const bool had_frames = responder_.answer_frames();
  for (Frame& frame : port_.take_transmitted_frames()) environment_.send_frame(host, std::move(frame));
  return had_frames ? 0s : 1s;
}

Result<std::string> WitnessProcess::answer_request(Bytes request) {
  Result<std::string> reply = witness_.handle_datagram(request, read_clock());
  check_accepted(reply.map([](const std::string&) {}));
  return reply;
}

Result<failover::Vote> WitnessProcess::load_vote(GroupId group, failover::VoterId /*voter*/) {
  return environment_.disks[host][group].load_vote();
}

void WitnessProcess::start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) {
  environment_.write_vote(thread_, group, vote, [=, this](const Result<>& result) {
    witness_.handle_write_result(group, voter, result, read_clock());
  });
}

}  // namespace pomona::simulation
