#include "lab/border/border_node.hpp"

#include <algorithm>
#include <future>

#include "lab/border/call_scheduler.hpp"
#include "lab/border/media_worker.hpp"
#include "lab/segment/node_ports.hpp"

namespace pomona::lab {
namespace {

class BorderNode final : public Node {
 public:
  BorderNode(const ClusterPlan& plan, const BorderPlan& border)
      : store_(plan.get_record_path(border)),
        port_(std::move(open_node_ports(plan, border).at(0))),
        arp_cache_(plan.list_serving_groups(border)),
        ng_socket_([this](std::vector<std::string> replies) {
          loop_.post_task([this, replies = std::move(replies)] { ng_client_.handle_replies(replies); });
        }),
        ng_client_(loop_, ng_socket_, [this] { workers_.front().wake_for_ng_requests(); }),
        scheduler_(loop_, plan, border, store_, ng_client_, [this](const LegCommand& command) {
          workers_[get_steering_bucket(command.slot) % workers_.size()].post_command(command);
        }) {
    std::mt19937_64 draw_seed(plan.settings.seed << 16 | border.index);
    const bool uses_ng = std::ranges::any_of(plan.scenario.traffic.mix,
                                             [](const TrafficMix& mix) { return mix.signaling != Signaling::http; });
    for (std::size_t index = 0; index < port_->get_queue_count(); ++index) {
      workers_.emplace_back(border, port_->get_queue(index), arp_cache_, store_, draw_seed(),
                            index == 0 && uses_ng ? &ng_socket_ : nullptr);
    }
    signaling_thread_ = loop_.start_thread("border-calls");
  }

  Progress get_progress() override {
    const auto result = std::make_shared<std::promise<Progress>>();
    std::future<Progress> future = result->get_future();
    loop_.post_task([this, result] { result->set_value(scheduler_.get_progress()); });
    Progress progress = future.get();
    for (const MediaWorker& worker : workers_) progress.received_packet_count += worker.get_received_frame_count();
    return progress;
  }

  void establish_calls() override {
    loop_.post_task([this] { scheduler_.establish_calls(); });
  }

  void start_measurement(TimePoint start_time) override {
    loop_.post_task([this, start_time] { scheduler_.start_measurement(start_time); });
  }

  void stop_measurement(TimePoint end_time) override {
    loop_.post_task([this, end_time] { scheduler_.stop_measurement(end_time); });
  }

 private:
  RecordStore store_;
  std::unique_ptr<port::Port> port_;
  ArpCache arp_cache_;
  net::EventLoop loop_;
  NgSocket ng_socket_;
  NgClient ng_client_;
  std::deque<MediaWorker> workers_;
  CallScheduler scheduler_;
  std::jthread signaling_thread_;
};

}  // namespace

std::unique_ptr<Node> make_border_node(const ClusterPlan& plan, std::uint32_t index) {
  return std::make_unique<BorderNode>(plan, plan.borders.at(index));
}

}  // namespace pomona::lab
