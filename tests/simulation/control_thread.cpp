#include "tests/simulation/control_thread.hpp"

#include "ng/front_end.hpp"
#include "tests/simulation/violation.hpp"
#include "tests/simulation/witness_process.hpp"

namespace pomona::simulation {

ControlThread::ControlThread(Process& process, Network& network, const control::Config& config,
                             dataplane::Dataplane& dataplane, Outputs outputs)
    : Thread(process,
             [this] {
               const TimePoint next_time = iteration_.run_iteration();
               outputs_.finish_iteration();
               return next_time - read_clock();
             }),
      network_(network),
      dataplane_(dataplane),
      outputs_(std::move(outputs)),
      relay_id_(config.replication.self.relay),
      iteration_(config, dataplane, *this, add_front_end(outputs_.iteration), process.read_clock()),
      front_end_(std::make_unique<ng::FrontEnd>(
          iteration_, std::bind_front(&relay::ControlIteration::post_datagram, &iteration_))) {}

ControlThread::~ControlThread() = default;

relay::ControlOutputs ControlThread::add_front_end(relay::ControlOutputs outputs) {
  outputs.deliver_datagram = [this](const dataplane::ControlDatagram& datagram) {
    front_end_->receive_datagram(datagram, ng::WallTime(read_clock().time_since_epoch()));
  };
  return outputs;
}

void ControlThread::submit_request(const control::Request& request, ResponseHandler handle_response) {
  if (!get_process().is_alive) return;
  iteration_.submit_request(request, std::move(handle_response));
}

std::shared_ptr<Connection> ControlThread::connect_to_peer(ControlThread& peer, Plane plane) {
  auto connection = std::make_shared<Connection>(network_, plane, make_end(), peer.make_end());
  post_task([this, id = add_socket({connection, Connection::client, &peer_outbox_}), peer_id = peer.relay_id_] {
    iteration_.get_links().handle_peer_open(id, failover::to_voter_id(peer_id));
  });
  peer.post_task([&peer, id = peer.add_socket({connection, Connection::server, &peer.peer_outbox_})] {
    peer.iteration_.get_links().handle_peer_open(id, std::nullopt);
  });
  return connection;
}

std::shared_ptr<Connection> ControlThread::connect_to_witness(WitnessProcess& witness, failover::VoterId voter) {
  auto connection = witness.accept_relay(make_end());
  post_task([this, id = add_socket({connection, Connection::client, &peer_outbox_}), voter] {
    iteration_.get_links().handle_peer_open(id, voter);
  });
  return connection;
}

std::shared_ptr<Connection> ControlThread::accept_engine(Connection::End engine_end, Plane plane) {
  auto connection = std::make_shared<Connection>(network_, plane, std::move(engine_end), make_end());
  post_task([this, id = add_socket({connection, Connection::server, &engine_outbox_})] {
    iteration_.get_links().handle_engine_open(id);
  });
  return connection;
}

Connection::End ControlThread::make_end() {
  const net::ConnectionId id{sockets_.size() + 1};
  return {this, std::bind_front(&relay::ControlLinks::handle_frame, &iteration_.get_links(), id),
          std::bind_front(&relay::ControlLinks::handle_close, &iteration_.get_links(), id)};
}

net::ConnectionId ControlThread::add_socket(Socket socket) {
  return sockets_.emplace(net::ConnectionId{sockets_.size() + 1}, std::move(socket)).first->first;
}

void ControlThread::flush_outbox(Outbox& outbox) {
  if (outbox.empty()) return;
  reach_preemption_point();
  for (auto& [id, frame] : std::exchange(outbox, {})) {
    sockets_.at(id).connection->send_message(sockets_.at(id).side, std::move(frame));
  }
  reach_preemption_point();
}

void ControlThread::send_frame(net::ConnectionId id, std::string frame) {
  sockets_.at(id).outbox->emplace_back(id, std::move(frame));
}

void ControlThread::close_connection(net::ConnectionId id) {
  sockets_.at(id).connection->close_connection(sockets_.at(id).side);
}

void ControlThread::report_invalid_message(const std::string& reason) {
  // A message, even a registration, can be overtaken by the engine's registration on a new connection.
  if (reason == "the engine has registered on a newer connection") return;
  if (reason != "the connection has no current registration") check_accepted(tl::make_unexpected(reason));
}

void ControlThread::send_to_dataplane(const dataplane::Command& command) {
  outputs_.observe_command(command);
  dataplane_.submit_command(command);
  has_unflushed_commands_ = true;
}

void ControlThread::flush_dataplane_commands() {
  dataplane_.flush_commands();
  if (std::exchange(has_unflushed_commands_, false)) outputs_.wake_workers();
}

}  // namespace pomona::simulation
