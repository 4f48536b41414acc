#pragma once

#include "agent/config.hpp"
#include "engine/runtime.hpp"

namespace pomona::agent {

// The engine protocol on kernel sockets, in front of an rtpengine.
class Agent {
 public:
  // `loop` must not run after this object is destroyed. Throws std::exception if a socket cannot be opened.
  Agent(net::EventLoop& loop, const Config& config);

  engine::Runtime& get_runtime() { return runtime_; }

 private:
  Adapter adapter_;
  engine::Runtime runtime_;
};

}  // namespace pomona::agent
