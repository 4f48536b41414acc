#include "agent/agent.hpp"

namespace pomona::agent {
namespace {

std::vector<std::unique_ptr<engine::Transport>> make_transport_list(std::unique_ptr<engine::Transport> transport) {
  std::vector<std::unique_ptr<engine::Transport>> transports;
  transports.push_back(std::move(transport));
  return transports;
}

// An agent without privileges still works, with the capacity that its media thread can forward.
std::unique_ptr<KernelForwarder> make_kernel_forwarder(const Config& config) {
  if (!config.uses_kernel_forwarding) return nullptr;
  try {
    return std::make_unique<KernelForwarder>(config.engine.media_address, config.adapter.local_address,
                                             config.engine.capacity);
  } catch (const std::system_error& error) {
    spdlog::warn("event=kernel_forwarding_unavailable reason={:?} required=CAP_BPF,CAP_NET_ADMIN,CAP_PERFMON",
                 error.what());
    return nullptr;
  }
}

}  // namespace

Agent::Agent(net::EventLoop& loop, const Config& config)
    : Agent(loop, config, std::make_unique<engine::SocketTransport>(config.engine.media_address)) {}

Agent::Agent(net::EventLoop& loop, const Config& config, std::unique_ptr<engine::SocketTransport> transport)
    : kernel_forwarder_(make_kernel_forwarder(config)),
      load_monitor_(config.engine.capacity, config.rtpengine.ng_endpoint, bind_limit(loop, forwarding_capacity_)),
      adapter_(config.adapter, config.engine.capacity,
               std::bind_front(make_rtpengine_backend, config.rtpengine, config.engine.media_address),
               kernel_forwarder_.get(),
               {.handle_restart = [this, &loop] { loop.post_task([this] { runtime_.renew_incarnation(); }); },
                .handle_capacity_change = bind_limit(loop, port_capacity_),
                .handle_load_sample =
                    [this, &sockets = *transport](LoadSample sample) {
                      sample.is_delayed |= sockets.take_overflow_flag();
                      load_monitor_.submit_sample(sample);
                    }}),
      runtime_(loop, config.engine, {config.secret}, make_transport_list(std::move(transport)), adapter_) {}

std::function<void(std::uint32_t)> Agent::bind_limit(net::EventLoop& loop, std::uint32_t& limit) {
  return [this, &loop, &limit](std::uint32_t capacity) {
    loop.post_task([this, &limit, capacity] {
      limit = capacity;
      runtime_.limit_capacity(std::min(port_capacity_, forwarding_capacity_));
    });
  };
}

}  // namespace pomona::agent
