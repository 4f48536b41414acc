#include "agent/agent.hpp"

#include "engine/socket_transport.hpp"

namespace pomona::agent {
namespace {

std::vector<std::unique_ptr<engine::Transport>> open_transports(Ipv4Address media_address) {
  std::vector<std::unique_ptr<engine::Transport>> transports;
  transports.push_back(std::make_unique<engine::SocketTransport>(media_address));
  return transports;
}

}  // namespace

Agent::Agent(net::EventLoop& loop, const Config& config)
    : adapter_(config.adapter, config.engine.capacity, std::bind_front(make_rtpengine_backend, config.rtpengine),
               {.handle_restart = [this, &loop] { loop.post_task([this] { runtime_.renew_incarnation(); }); },
                .handle_failure =
                    [this, &loop](const engine::SessionAddress& address, const std::string& reason) {
                      loop.post_task([=, this] { runtime_.report_session_failure(address, reason); });
                    },
                .handle_capacity_change =
                    [this, &loop](std::uint32_t capacity) {
                      loop.post_task([=, this] { runtime_.limit_capacity(capacity); });
                    }}),
      runtime_(loop, config.engine, {config.secret}, open_transports(config.engine.media_address), adapter_) {}

}  // namespace pomona::agent
