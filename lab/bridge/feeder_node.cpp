#include "lab/bridge/feeder_node.hpp"

#include <sys/epoll.h>

#include <cstring>
#include <deque>
#include <thread>

#include "lab/bridge/veth_feeder.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/segment/fair_mutex.hpp"
#include "lab/segment/segment_node.hpp"
#include "port/descriptor.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kMaxSleep = 100ms;
constexpr std::uint32_t kTimingInterval = 8;

// The thread that carries the frames of one queue, in both directions.
class QueueLink {
 public:
  QueueLink(port::Queue& segment, port::Queue& veth) : segment_(segment), veth_(veth) {}

  // Passes on all frames that the relay has transmitted. May be called from any thread.
  void flush_frames() {
    const std::scoped_lock lock(mutex_);
    exchange_batch();
    segment_.transmit_frames();
  }

 private:
  // Like interrupt moderation. A partial batch costs as much to feed as a full one.
  static constexpr Duration kBatchInterval = 700us;

  void exchange_batch() {
    veth_.transmit_frames();
    for (auto frames = veth_.receive_frames(); !frames.empty(); frames = veth_.receive_frames()) {
      for (const Bytes frame : frames) {
        std::memcpy(port::allocate_frame_or_transmit(segment_, frame.size()), frame.data(), frame.size());
      }
    }
  }

  // Returns the number of frames that it took from the segment.
  std::size_t feed_frames() {
    const std::scoped_lock lock(mutex_);
    const auto frames = segment_.receive_frames();
    for (const Bytes frame : frames) {
      std::uint8_t* buffer = veth_.allocate_frame(frame.size());
      if (buffer == nullptr) {
        exchange_batch();
        buffer = veth_.allocate_frame(frame.size());
      }
      std::memcpy(buffer, frame.data(), frame.size());
    }
    return frames.size();
  }

  void carry_frames(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "feeder");
    while (!stop_token.stop_requested()) {
      const TimePoint start_time = Clock::now();
      std::size_t frame_count = 0;
      while (const std::size_t count = feed_frames()) {
        frame_count += count;
        // All threads of the lab have one real-time priority, so the relay's own would wait for a whole time slice.
        if (Clock::now() > start_time + kBatchInterval) std::this_thread::yield();
      }
      flush_frames();
      if (frame_count < 2 * kFeederBufferCount) {
        // Enables the wake-ups, and takes the frames that came without one.
        veth_.wait_for_frames({});
        flush_frames();
        segment_.wait_for_frames(kMaxSleep);
      } else {
        std::this_thread::sleep_until(start_time + kBatchInterval);
      }
    }
  }

  port::Queue& segment_;
  port::Queue& veth_;
  // Held for every call of the two queues, except wait_for_frames.
  FairMutex mutex_;
  std::jthread thread_{std::bind_front(&QueueLink::carry_frames, this)};
};

// Carries frames between a relay's veth and its port on the segment.
class RelayLink {
 public:
  RelayLink(const ClusterPlan& plan, const GroupPlan& group, const RelayPlan& relay)
      : feeder_(open_veth_feeder(get_bridge_port_name(relay.mac_address), group.feeder_thread_count,
                                 group.virtual_endpoints, kTimingInterval)),
        port_(get_value_or_throw(port::open_port({.name = relay.name,
                                                  .queue_count = group.feeder_thread_count,
                                                  .segment = group.segment.endpoint,
                                                  .mac_address = relay.mac_address,
                                                  .transport = plan.settings.transport}))) {
    for (std::size_t index = 0; index < group.feeder_thread_count; ++index) {
      epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = index}};
      port::check_system_call(
          epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, feeder_->get_queue(index).get_descriptor(), &event),
          "watch a feeder queue");
      queue_links_.emplace_back(port_->get_queue(index), feeder_->get_queue(index));
    }
  }

  Duration get_poll_time() const { return feeder_->get_poll_time(); }

  void flush_queues() { std::ranges::for_each(queue_links_, &QueueLink::flush_frames); }

 private:
  // A thread that waits for the segment must also wake for the frames of the relay's workers.
  void wake_queues(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      epoll_event event{};
      if (epoll_wait(epoll_.get(), &event, 1, kMaxSleep / 1ms) == 1) port_->get_queue(event.data.u64).wake();
    }
  }

  std::unique_ptr<VethFeeder> feeder_;
  std::unique_ptr<port::Port> port_;
  port::Descriptor epoll_ = port::create_epoll();
  std::deque<QueueLink> queue_links_;
  std::jthread wake_thread_{std::bind_front(&RelayLink::wake_queues, this)};
};

class FeederNode final : public Node {
 public:
  FeederNode(const ClusterPlan& plan, std::uint32_t group)
      : segment_(make_segment_node(plan, group, [this] { flush_links(); })) {
    const std::scoped_lock lock(links_mutex_);
    for (const RelayPlan& relay : plan.groups.at(group).relays) links_.emplace_back(plan, plan.groups[group], relay);
  }

  Progress get_progress() override {
    Progress progress;
    for (const RelayLink& link : links_) progress.relay_poll_time_s += to_seconds(link.get_poll_time());
    return progress;
  }

  void set_link_rules(const std::vector<LinkRule>& rules) override { segment_->set_link_rules(rules); }

 private:
  // A cable has no queue, but a thread that waits for a core would delay one relay's frames past another's.
  void flush_links() {
    const std::scoped_lock lock(links_mutex_);
    std::ranges::for_each(links_, &RelayLink::flush_queues);
  }

  std::mutex links_mutex_;
  std::deque<RelayLink> links_;
  std::unique_ptr<Node> segment_;
};

}  // namespace

std::unique_ptr<Node> make_feeder_node(const ClusterPlan& plan, std::uint32_t group) {
  return std::make_unique<FeederNode>(plan, group);
}

}  // namespace pomona::lab
