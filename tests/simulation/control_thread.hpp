#pragma once

#include "relay/control_iteration.hpp"
#include "tests/simulation/network.hpp"

namespace pomona::ng {
class FrontEnd;
}

namespace pomona::simulation {

class WitnessProcess;

using ResponseHandler = std::function<void(const control::Response&)>;

// Runs the daemon's control iteration on simulated connections. It also runs the ng front end, as the daemon's control
// thread does while few commands are in flight. It can be preempted, and so killed, before each flush.
class ControlThread final : public Thread, private relay::ControlIo {
 public:
  struct Outputs {
    // Without deliver_datagram.
    relay::ControlOutputs iteration;
    std::function<void(const dataplane::Command&)> observe_command;
    Task wake_workers;
    Task finish_iteration;
  };

  ControlThread(Process& process, Network& network, const control::Config& config, dataplane::Dataplane& dataplane,
                Outputs outputs);
  ~ControlThread() override;

  relay::ControlIteration& get_iteration() { return iteration_; }
  control::Controller& get_controller() { return iteration_.get_controller(); }
  void wake_thread() override { Thread::wake_thread(); }
  void submit_request(const control::Request& request, ResponseHandler handle_response);

  // These return the new connection, which this side learns of in order with its messages.
  std::shared_ptr<Connection> connect_to_peer(ControlThread& peer, Plane plane);
  std::shared_ptr<Connection> connect_to_witness(WitnessProcess& witness, failover::VoterId voter);
  std::shared_ptr<Connection> accept_engine(Connection::End engine_end, Plane plane);

 private:
  // Messages that the next flush sends.
  using Outbox = std::vector<std::pair<net::ConnectionId, std::string>>;

  struct Socket {
    std::shared_ptr<Connection> connection;
    Connection::Side side{};
    Outbox* outbox = nullptr;
  };

  relay::ControlOutputs add_front_end(relay::ControlOutputs outputs);
  // Returns the end of the next connection to be added.
  Connection::End make_end();
  net::ConnectionId add_socket(Socket socket);
  void flush_outbox(Outbox& outbox);

  TimePoint read_clock() const override { return get_process().read_clock(); }
  void send_frame(net::ConnectionId id, std::string frame) override;
  void close_connection(net::ConnectionId id) override;
  void report_invalid_message(const std::string& reason) override;
  void send_to_dataplane(const dataplane::Command& command) override;
  void flush_peer_messages(TimePoint /*now*/) override { flush_outbox(peer_outbox_); }
  void flush_engine_messages() override { flush_outbox(engine_outbox_); }
  void flush_dataplane_commands() override;

  Network& network_;
  dataplane::Dataplane& dataplane_;
  Outputs outputs_;
  RelayId relay_id_;
  relay::ControlIteration iteration_;
  std::unique_ptr<ng::FrontEnd> front_end_;
  std::map<net::ConnectionId, Socket> sockets_;
  Outbox peer_outbox_;
  Outbox engine_outbox_;
  bool has_unflushed_commands_ = false;
};

}  // namespace pomona::simulation
