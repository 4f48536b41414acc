#pragma once

#include "failover/witness.hpp"
#include "tests/simulation/environment.hpp"
#include "tests/support/memory_port.hpp"
#include "witness/frame_responder.hpp"

namespace pomona::simulation {

// A witness of every group, on both networks.
class WitnessProcess final : public Process, private failover::Witness::Storage {
 public:
  WitnessProcess(Environment& environment, HostIndex witness_host);

  Thread& get_thread() { return thread_; }

 private:
  Duration poll_port();
  Result<std::string> answer_request(Bytes request);
  Result<failover::Vote> load_vote(GroupId group, failover::VoterId voter) override;
  void start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) override;

  Environment& environment_;
  port::MemoryPort port_{get_host_mac(host), 1};
  witness::FrameResponder responder_{port_, get_heartbeat_endpoint(host), [this](Bytes request, Endpoint) {
                                       return std::optional(*answer_request(request));
                                     }};
  failover::Witness witness_{kClusterSecret, Incarnation{scheduler.draw_number() | 1}, *this};
  Thread thread_{*this, [this] { return poll_port(); }};
};

}  // namespace pomona::simulation
