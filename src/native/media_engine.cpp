#include "native/media_engine.hpp"

#include "engine/frame_transport.hpp"
#include "engine/socket_transport.hpp"

namespace pomona::native {
namespace {

constexpr Duration kCapacityInterval = 1s;

}  // namespace

MediaEngine::MediaEngine(net::EventLoop& loop, const Config& config)
    : codecs_(config.codecs),
      prompts_(config.prompt_directory, disk_thread_),
      recorder_(config.recorder),
      load_account_(config.engine.capacity),
      estimator_(config.engine.capacity),
      measured_capacity_(config.engine.capacity),
      runtime_(loop, config.engine, {config.secret, config.tick_interval}, create_shards(config)),
      timer_(loop, [this] { update_capacity(); }) {
  timer_.schedule_every(kCapacityInterval);
}

std::vector<engine::Shard> MediaEngine::create_shards(const Config& config) {
  const Ipv4Address address = config.engine.media_address;
  for (const port::PortConfig& port : config.ports) ports_.push_back(get_value_or_throw(port::open_port(port)));
  std::vector<engine::Shard> shards;
  for (std::size_t index = 0; index < config.thread_count; ++index) {
    std::vector<std::unique_ptr<engine::Transport>> transports;
    for (const auto& port : ports_) {
      for (std::size_t queue_index = 0; queue_index < port->get_queue_count(); ++queue_index) {
        if (engine::get_shard_index(queue_index, config.thread_count) == index)
          transports.push_back(std::make_unique<engine::FrameTransport>(*port, queue_index, address));
      }
    }
    if (transports.empty()) {
      transports.push_back(std::make_unique<engine::SocketTransport>(
          address, engine::SocketOptions{index, config.thread_count, /*uses_receive_offload=*/true}));
    }
    shards.push_back({std::move(transports),
                      session_tables_.emplace_back(service::Resources{codecs_, prompts_, recorder_.get_writer(index),
                                                                      load_account_, address, config.logs_sessions})});
  }
  return shards;
}

void MediaEngine::update_capacity() {
  const double utilization =
      std::ranges::max_element(session_tables_, {}, &service::SessionTable::get_utilization)->get_utilization();
  const auto work = static_cast<std::uint32_t>(load_account_.get_load().work);
  const std::uint32_t capacity = estimator_.add_sample({work, utilization});
  if (std::exchange(measured_capacity_, capacity) == capacity) return;
  spdlog::info("event=forwarding_capacity capacity={} load={} utilization={:.2f}", capacity, work, utilization);
  runtime_.limit_capacity(capacity);
}

}  // namespace pomona::native
