#include "tests/simulation/network.hpp"

#include <utility>

#include "net/connection_id.hpp"

namespace pomona::simulation {
namespace {

constexpr Duration kLinkDelay = 50us;
constexpr Duration kRetransmissionDelay = 20ms;

}  // namespace

bool Network::is_reachable(Plane plane, HostIndex source, HostIndex destination) const {
  if (cuts.empty()) return true;
  return !cuts.contains({plane, source, destination}) && !cuts.contains({plane, source, kAnyHost}) &&
         !cuts.contains({plane, kAnyHost, destination}) && !cuts.contains({plane, kAnyHost, kAnyHost});
}

Impairment Network::get_impairment(Plane plane, HostIndex source, HostIndex destination) const {
  Impairment impairment;
  if (impairments.empty() && losses.empty()) return impairment;
  for (const HostIndex host : {destination, source}) {
    if (const auto entry = impairments.find(host); entry != impairments.end()) impairment = entry->second;
  }
  for (const HostIndex host : {source, destination, kAnyHost}) {
    if (const auto entry = losses.find({plane, host}); entry != losses.end()) {
      impairment.loss = std::max(impairment.loss, entry->second);
    }
  }
  return impairment;
}

void Network::send_packet(Plane plane, HostIndex source, HostIndex destination, Task deliver) {
  const Impairment impairment = get_impairment(plane, source, destination);
  if (!is_reachable(plane, source, destination) || scheduler_.draw_event(impairment.loss)) return;
  Duration delay = kLinkDelay + impairment.delay;
  if (const auto stall = stall_end_times.find(destination); stall != stall_end_times.end() && plane == Plane::media) {
    const Duration hold_duration = std::max<Duration>(stall->second - scheduler_.get_time() - delay, 0s);
    delay += hold_duration;
    deliver = [this, hold_duration, deliver = std::move(deliver)] {
      hold_duration_ = hold_duration;
      deliver();
      hold_duration_ = 0s;
    };
  }
  if (scheduler_.draw_event(impairment.duplication)) scheduler_.schedule_task(delay, deliver);
  scheduler_.schedule_task(delay + (scheduler_.draw_event(impairment.reordering) ? 40ms : 0ms), std::move(deliver));
}

void Connection::send_message(Side sender, std::string message) {
  if (!is_open_) return;
  queues_[sender].emplace_back(ends_[sender].thread->get_process().scheduler.get_time(), std::move(message));
  if (queues_[sender].size() == 1) schedule_delivery(sender, kLinkDelay);
}

void Connection::reset_connection(std::string_view reason) {
  if (!std::exchange(is_open_, false)) return;
  for (const End& end : ends_) end.thread->post_task(std::bind_front(end.handle_close, reason));
}

void Connection::close_connection(Side side) {
  is_half_closed_ = true;
  if (network_.is_reachable(plane_, ends_[side].thread->get_process().host,
                            ends_[1 - side].thread->get_process().host)) {
    reset_connection();
  }
}

bool Connection::check_keepalive(Duration elapsed) {
  const Process& first = ends_[client].thread->get_process();
  const Process& second = ends_[server].thread->get_process();
  const bool is_heard =
      first.is_running() && second.is_running() && network_.is_connected(plane_, first.host, second.host);
  silence_ = is_heard ? Duration{} : silence_ + elapsed;
  if (silence_ >= 1s) reset_connection(net::kKeepaliveTimeoutReason);
  if (is_heard && is_half_closed_) reset_connection();
  return is_open_;
}

void Connection::schedule_delivery(Side sender, Duration delay) {
  Scheduler& scheduler = ends_[sender].thread->get_process().scheduler;
  scheduler.schedule_task(delay, [this, self = shared_from_this(), sender, &scheduler] {
    const Process& source = ends_[sender].thread->get_process();
    const End& receiver = ends_[1 - sender];
    const HostIndex destination = receiver.thread->get_process().host;
    if (!is_open_ || !source.is_alive) return;
    const Impairment impairment = network_.get_impairment(plane_, source.host, destination);
    if (!network_.is_connected(plane_, source.host, destination) || scheduler.draw_event(impairment.loss)) {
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
