#include "lab/bridge/feeder_node.hpp"

#include <deque>
#include <thread>

#include "lab/bridge/queue_link.hpp"
#include "lab/bridge/veth_feeder.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/segment/segment_node.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {
namespace {

// Like interrupt moderation. A partial batch costs nearly as much to feed as a full one.
constexpr Duration kPollInterval = 700us;
// A real-time thread that never sleeps stops its CPU's kernel workers for up to 1 s, and with them the voters' syncs.
constexpr Duration kMinSleep = 50us;
constexpr std::uint32_t kTimingInterval = 8;

// Connects a relay's veth to its port on the segment.
struct RelayLink {
  RelayLink(const ClusterPlan& plan, const GroupPlan& group, const RelayPlan& relay)
      : feeder(open_veth_feeder(get_bridge_port_name(relay.mac_address), group.feeder_thread_count,
                                group.virtual_endpoints, kTimingInterval)),
        port(get_value_or_throw(port::open_port({.name = relay.name,
                                                 .queue_count = group.feeder_thread_count,
                                                 .segment = group.segment.endpoint,
                                                 .mac_address = relay.mac_address,
                                                 .transport = plan.settings.transport}))) {
    for (std::size_t index = 0; index < group.feeder_thread_count; ++index) {
      queues.emplace_back(port->get_queue(index), feeder->get_queue(index));
    }
  }

  std::unique_ptr<VethFeeder> feeder;
  std::unique_ptr<port::Port> port;
  std::deque<QueueLink> queues;
  Duration reported_poll_time{};
};

class FeederNode final : public Node {
 public:
  FeederNode(const ClusterPlan& plan, std::uint32_t group)
      : segment_(make_segment_node(plan, group, [this] { flush_links(); })) {
    const std::scoped_lock lock(links_mutex_);
    for (const RelayPlan& relay : plan.groups.at(group).relays) links_.emplace_back(plan, plan.groups[group], relay);
    for (std::size_t index = 0; index < plan.groups[group].feeder_thread_count; ++index) {
      threads_.emplace_back([this, index](const std::stop_token& stop_token) { carry_frames(index, stop_token); });
    }
  }

  // Counts the poll time of the busiest relay since the previous call, which is the active.
  Progress get_progress() override {
    Duration max_time{};
    for (RelayLink& link : links_) {
      const Duration time = link.feeder->get_poll_time();
      max_time = std::max(max_time, time - std::exchange(link.reported_poll_time, time));
    }
    progress_.relay_poll_time_s += to_seconds(max_time);
    return progress_;
  }

  void set_link_rules(const std::vector<LinkRule>& rules) override { segment_->set_link_rules(rules); }

 private:
  // One thread serves this queue of all relays. In a switchover two relays handle every frame, and a real-time thread
  // for each would leave no CPU to the kernel's threads, which the voters' syncs need.
  void carry_frames(std::size_t queue_index, const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "feeder");
    while (!stop_token.stop_requested()) {
      const TimePoint start_time = Clock::now();
      for (RelayLink& link : links_) {
        const TimePoint end_time = Clock::now() + kPollInterval;
        QueueLink& queue = link.queues[queue_index];
        while (queue.feed_frames() > 0 && Clock::now() < end_time) {
        }
        queue.flush_frames();
      }
      std::this_thread::sleep_until(std::max(start_time + kPollInterval, Clock::now() + kMinSleep));
    }
  }

  // A cable has no queue, but a thread that waits for a core would delay one relay's frames past another's.
  void flush_links() {
    const std::scoped_lock lock(links_mutex_);
    for (RelayLink& link : links_) std::ranges::for_each(link.queues, &QueueLink::flush_frames);
  }

  Progress progress_;
  std::mutex links_mutex_;
  std::deque<RelayLink> links_;
  std::unique_ptr<Node> segment_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Node> make_feeder_node(const ClusterPlan& plan, std::uint32_t group) {
  return std::make_unique<FeederNode>(plan, group);
}

}  // namespace pomona::lab
