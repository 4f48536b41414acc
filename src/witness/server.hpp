#pragma once

#include <memory>

#include "witness/config.hpp"

namespace pomona::witness {

// Runs failover::Witness on a real-time thread of its own, so that other work in the process delays no grant, and
// follows the groups' logs on another.
class Server {
 public:
  // Throws std::runtime_error if it cannot listen, or cannot write to the state directory.
  Server(const ServerConfig& config, const ClusterSecret& secret);
  ~Server();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace pomona::witness
