#include "tests/simulation/network.hpp"

#include <utility>

namespace pomona::simulation {
namespace {

constexpr Duration kLinkDelay = 50us;
constexpr Duration kRetransmissionDelay = 20ms;

}  // namespace

bool Network::is_reachable(Plane plane, HostIndex source, HostIndex destination) const {
  return !cuts.contains({plane, source, destination}) && !cuts.contains({plane, source, kAnyHost}) &&
         !cuts.contains({plane, kAnyHost, destination});
}

Impairment Network::get_impairment(HostIndex source, HostIndex destination) const {
  for (const HostIndex host : {source, destination}) {
    if (const auto entry = impairments.find(host); entry != impairments.end()) return entry->second;
  }
  return {};
}

void Network::send_packet(Plane plane, HostIndex source, HostIndex destination, Task deliver) {
  const Impairment impairment = get_impairment(source, destination);
  if (!is_reachable(plane, source, destination) || scheduler_.draw_event(impairment.loss)) return;
  const Duration delay = kLinkDelay + impairment.delay;
  if (scheduler_.draw_event(impairment.duplication)) scheduler_.schedule_task(delay, deliver);
  scheduler_.schedule_task(delay + (scheduler_.draw_event(impairment.reordering) ? 40ms : 0ms), std::move(deliver));
}

void Connection::send_message(Side sender, std::string message) {
  if (!is_open_) return;
  queues_[sender].emplace_back(ends_[sender].thread->get_process().scheduler.get_time(), std::move(message));
  if (queues_[sender].size() == 1) schedule_delivery(sender, kLinkDelay);
}

void Connection::reset_connection() {
  if (!std::exchange(is_open_, false)) return;
  for (const End& end : ends_) end.thread->post_task(end.handle_close);
}

bool Connection::check_keepalive(Duration elapsed) {
  const Process& first = ends_[client].thread->get_process();
  const Process& second = ends_[server].thread->get_process();
  const bool is_heard = first.is_running() && second.is_running() && network_.is_connected(first.host, second.host);
  silence_ = is_heard ? Duration{} : silence_ + elapsed;
  if (silence_ >= 1s) reset_connection();
  return is_open_;
}

void Connection::schedule_delivery(Side sender, Duration delay) {
  Scheduler& scheduler = ends_[sender].thread->get_process().scheduler;
  scheduler.schedule_task(delay, [this, self = shared_from_this(), sender, &scheduler] {
    const Process& source = ends_[sender].thread->get_process();
    const End& receiver = ends_[1 - sender];
    const HostIndex destination = receiver.thread->get_process().host;
    if (!is_open_ || !source.is_alive) return;
    const Impairment impairment = network_.get_impairment(source.host, destination);
    if (!network_.is_connected(source.host, destination) || scheduler.draw_event(impairment.loss)) {
      return schedule_delivery(sender, kRetransmissionDelay);
    }
    for (auto& queue = queues_[sender]; !queue.empty(); queue.pop_front()) {
      const Duration remaining = queue.front().first + kLinkDelay + impairment.delay - scheduler.get_time();
      if (remaining > 0s) return schedule_delivery(sender, remaining);
      receiver.thread->post_task(
          [self, &receiver, message = std::move(queue.front().second)] { receiver.handle_message(message); });
    }
  });
}

}  // namespace pomona::simulation
