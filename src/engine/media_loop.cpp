#include "engine/media_loop.hpp"

#include <poll.h>
#include <pthread.h>

#include <thread>

namespace pomona::engine {
namespace {

// These bound the time for which one busy transport delays the others and the transmission of probe replies.
constexpr int kMaxBatchesPerTick = 8;
constexpr Duration kMaxReceiveDuration = 2ms;

// Returns whether packets may remain.
bool receive_batches(MediaPlane& plane, Transport& transport) {
  TimePoint now = Clock::now();
  const TimePoint deadline = now + kMaxReceiveDuration;
  for (int count = 0; count < kMaxBatchesPerTick && now < deadline; ++count, now = Clock::now()) {
    if (!plane.receive_packets(transport, now)) return false;
  }
  return true;
}

}  // namespace

MediaLoop::MediaLoop(MediaPlane& plane, std::vector<std::unique_ptr<Transport>> transports, Duration tick_interval)
    : plane_(plane), transports_(std::move(transports)), tick_interval_(tick_interval) {}

void MediaLoop::submit_commands(std::vector<MediaCommand>& commands) {
  const std::scoped_lock lock(mutex_);
  std::ranges::move(commands, std::back_inserter(commands_));
  commands.clear();
}

std::size_t MediaLoop::get_queued_command_count() {
  const std::scoped_lock lock(mutex_);
  return commands_.size();
}

void MediaLoop::run_ticks(const std::stop_token& stop_token, const std::function<void()>& poll_control,
                          const std::function<void(std::vector<SessionResult>)>& handle_results) {
  pthread_setname_np(pthread_self(), "engine-media");
  std::vector<pollfd> descriptors;
  descriptors.reserve(transports_.size());
  for (const auto& transport : transports_) descriptors.push_back({transport->get_descriptor(), POLLIN});

  while (!stop_token.stop_requested()) {
    const TimePoint start_time = Clock::now();
    bool has_backlog = false;
    // Packets come before commands: a packet that is early for its session is held, but a late one is lost.
    poll(descriptors.data(), descriptors.size(), 0);
    for (std::size_t index = 0; index < transports_.size(); ++index) {
      if (descriptors[index].fd >= 0 && descriptors[index].revents == 0) continue;
      has_backlog |= receive_batches(plane_, *transports_[index]);
    }
    if (!has_backlog) plane_.record_empty_transports();
    poll_control();
    // A control thread that is preempted inside submit_commands must not delay the probe replies.
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && !plane_.has_pending_commands()) {
      plane_.submit_commands(std::exchange(commands_, {}));
    }
    plane_.handle_tick(Clock::now());
    for (const auto& transport : transports_) transport->transmit_datagrams();
    if (std::vector<SessionResult> results = plane_.take_results(); !results.empty())
      handle_results(std::move(results));
    if (!has_backlog && !plane_.has_pending_commands()) std::this_thread::sleep_until(start_time + tick_interval_);
  }
}

}  // namespace pomona::engine
