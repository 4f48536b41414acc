#include "lab/engine/engine_node.hpp"

#include "engine/frame_transport.hpp"
#include "engine/runtime.hpp"
#include "lab/engine/batching_transport.hpp"
#include "lab/engine/reference_engine.hpp"
#include "lab/node/scheduling.hpp"
#include "lab/segment/node_ports.hpp"

namespace pomona::lab {
namespace {

engine::Config make_config(const ClusterPlan& plan, const EnginePlan& node) {
  engine::Config config{
      .name = node.name, .media_address = node.media_address, .capacity = node.capacity, .min_timeout = 0ms};
  if (const std::uint32_t size = plan.scenario.cluster.engines_per_failure_domain; size > 1) {
    config.failure_domain = fmt::format("domain-{}", node.index / size);
  }
  for (const std::uint32_t group : node.groups) {
    engine::GroupConfig& group_config = config.groups[plan.groups[group].id];
    group_config.weight = plan.groups[group].get_engine_weight();
    for (const RelayPlan& relay : plan.groups[group].relays) {
      group_config.relays.push_back(plan.get_route(node, relay.engine_endpoint));
    }
  }
  return config;
}

engine::RuntimeOptions make_runtime_options(const ClusterPlan& plan, const EnginePlan& node) {
  const auto engine_count = std::ranges::count(plan.engines, node.host_index, &EnginePlan::host_index);
  const std::int64_t core_count = plan.settings.core_count;
  return {.secret = plan.settings.cluster_secret,
          .tick_interval =
              std::max<Duration>(select_tick_interval(plan, node), plan.scenario.cluster.engine_batch_ms * 100us),
          .runs_loop_on_media_thread = engine_count > 2 * core_count};
}

std::vector<std::unique_ptr<engine::Transport>> make_transports(const std::vector<std::unique_ptr<port::Port>>& ports,
                                                                Ipv4Address media_address,
                                                                const BatchSchedule& schedule) {
  std::vector<std::unique_ptr<engine::Transport>> transports;
  for (const auto& port : ports) {
    for (std::size_t queue_index = 0; queue_index < port->get_queue_count(); ++queue_index) {
      transports.push_back(std::make_unique<BatchingTransport>(
          std::make_unique<engine::FrameTransport>(*port, queue_index, media_address), schedule));
    }
  }
  return transports;
}

class EngineNode final : public Node {
 public:
  EngineNode(const ClusterPlan& plan, const EnginePlan& node, const engine::RuntimeOptions& options)
      : records_(plan.get_record_path(node)),
        // A restarted engine must not repeat its SSRCs, so the scenario's seed is not used.
        engine_({node.index,
                 std::random_device()(),
                 plan.get_prompt_directory(),
                 {.directory = plan.get_recording_directory(),
                  .runtime_directory = plan.get_runtime_directory(node),
                  .ring_capacity = 2 << 20},
                 node.media_address,
                 plan.scenario.cluster.engine_batch_ms * 1ms},
                records_),
        ports_(open_node_ports(plan, node)),
        runtime_(loop_, make_config(plan, node), options,
                 make_transports(ports_, node.media_address, engine_.get_batch_schedule()), engine_) {
    if (!options.runs_loop_on_media_thread) control_thread_ = loop_.start_thread("engine-control");
  }

  Progress get_progress() override {
    return {.call_count = engine_.get_session_count(),
            .cost_in_use = engine_.get_cost_in_use(),
            .received_packet_count = engine_.get_received_packet_count()};
  }

  void set_media_stalled(bool is_stalled) override { engine_.set_media_stalled(is_stalled); }

 private:
  RecordStore records_;
  ReferenceEngine engine_;
  std::vector<std::unique_ptr<port::Port>> ports_;
  net::EventLoop loop_;
  engine::Runtime runtime_;
  std::jthread control_thread_;
};

}  // namespace

std::unique_ptr<Node> make_engine_node(const ClusterPlan& plan, std::uint32_t index) {
  const EnginePlan& node = plan.engines.at(index);
  return std::make_unique<EngineNode>(plan, node, make_runtime_options(plan, node));
}

}  // namespace pomona::lab
