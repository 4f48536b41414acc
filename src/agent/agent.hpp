#pragma once

#include "agent/config.hpp"
#include "engine/runtime.hpp"
#include "engine/socket_transport.hpp"

namespace pomona::agent {

// The engine protocol on kernel sockets, in front of an rtpengine.
class Agent {
 public:
  // `loop` must not run after this object is destroyed. Throws std::exception if a socket cannot be opened.
  Agent(net::EventLoop& loop, const Config& config);

  engine::Runtime& get_runtime() { return runtime_; }
  bool has_kernel_forwarding() const { return kernel_forwarder_ != nullptr; }

 private:
  // The tunnel ports are bound first, so that a second agent with the same address fails before it replaces the
  // filters.
  Agent(net::EventLoop& loop, const Config& config, std::unique_ptr<engine::SocketTransport> transport);

  // Returns a function for any thread that sets one of the two limits below.
  std::function<void(std::uint32_t)> bind_limit(net::EventLoop& loop, std::uint32_t& limit);

  std::uint32_t port_capacity_ = UINT32_MAX;
  std::uint32_t forwarding_capacity_ = UINT32_MAX;
  std::unique_ptr<KernelForwarder> kernel_forwarder_;
  LoadMonitor load_monitor_;
  Adapter adapter_;
  engine::Runtime runtime_;
};

}  // namespace pomona::agent
