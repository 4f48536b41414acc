#include "dataplane/load_meter.hpp"

#include <algorithm>
#include <utility>

namespace pomona::dataplane {
namespace {

// A poll below both of these mostly shows its fixed cost, which more load would amortize.
constexpr std::size_t kMinFrameCount = 32;
constexpr Duration kMinPollDuration = 100us;
// Below both of these, more load would make the batches larger and each frame cheaper.
constexpr Duration kMinFullPollDuration = 300us;
constexpr Duration kMinBacklogAge = 1ms;
// The median of fewer polls could be one that was preempted.
constexpr std::size_t kMinPollCount = 8;
// Timers, position reports and system calls count only up to this multiple of the frames' own time.
constexpr double kMaxWorkerOverheadFactor = 1.5;
// The work of the driver and the bulk queue precedes and follows the timed program. See
// journal/kernel-bulk-forwarding.md.
constexpr double kDriverOverheadFactor = 1.5;
constexpr std::uint64_t kMinTimedPacketCount = 32;
// A leg's first packets are expensive, and need a worker even if the kernel forwards. This many packets per command
// belong to setups, and not to the load of established calls.
constexpr std::uint64_t kPacketsPerCommand = 8;
// A packet of a direct call is handled by the workers of both legs.
constexpr std::uint64_t kMaxFramesPerPacket = 2;

// Includes those that a saturated worker has found too old.
std::uint64_t count_media_packets(const Counters& counters) {
  return counters.to_engine_packet_count + counters.to_remote_packet_count +
         counters.get_drop_count(DropReason::queued_during_stall);
}

std::uint64_t count_forwarded_packets(const port::KernelCounters& counters) {
  return counters.to_engine_packet_count + counters.to_remote_packet_count;
}

}  // namespace

void WorkerLoadMeter::record_commands(std::size_t command_count, Duration duration) {
  command_count_ += command_count;
  command_time_ += duration;
}

bool WorkerLoadMeter::has_backlog() const {
  std::uint64_t frame_count = 0;
  std::uint64_t delayed_count = 0;
  for (const Poll& poll : polls_) {
    frame_count += poll.frame_count;
    if (poll.duration >= kMinFullPollDuration || poll.queue_age >= kMinBacklogAge) delayed_count += poll.frame_count;
  }
  return 2 * delayed_count > frame_count;
}

double WorkerLoadMeter::estimate_frame_time_s(std::uint64_t max_frame_count) {
  if (polls_.size() < kMinPollCount) return 0;
  std::ranges::sort(polls_, {}, &Poll::get_frame_cost_s);
  std::uint64_t frame_count = 0;
  for (const Poll& poll : polls_) frame_count += poll.frame_count;
  auto median = polls_.begin();
  for (std::uint64_t count = median->frame_count; 2 * count < frame_count;) count += (++median)->frame_count;
  if (median->frame_count < kMinFrameCount && median->duration < kMinPollDuration) return 0;
  return median->get_frame_cost_s() * std::min(frame_count, max_frame_count);
}

double WorkerLoadMeter::finish_window(TimePoint now, Duration cpu_time, const Counters& counters) {
  const Duration elapsed_time = now - std::exchange(start_time_, now);
  const Duration busy_time = cpu_time - std::exchange(cpu_time_, cpu_time) - std::exchange(command_time_, {});
  const std::uint64_t total_count = count_media_packets(counters);
  const std::uint64_t packet_count = total_count - std::exchange(media_count_, total_count);
  const std::uint64_t setup_count = std::min(kPacketsPerCommand * std::exchange(command_count_, 0), packet_count);
  const double frame_time_s = estimate_frame_time_s(kMaxFramesPerPacket * (packet_count - setup_count));
  polls_.clear();
  const double packet_time_s = std::min(to_seconds(busy_time), kMaxWorkerOverheadFactor * frame_time_s);
  return std::clamp(packet_time_s / to_seconds(elapsed_time), 0.0, 1.0);
}

double KernelLoadMeter::finish_window(TimePoint now, std::vector<port::KernelCounters> counters) {
  const Duration elapsed_time = now - std::exchange(start_time_, now);
  double max_time_ns = 0;
  for (std::size_t cpu = 0; cpu < counters_.size(); ++cpu) {
    const port::KernelCounters& previous = counters_[cpu];
    const port::KernelCounters& current = counters.at(cpu);
    const std::uint64_t sample_count = current.timed_packet_count - previous.timed_packet_count;
    if (sample_count < kMinTimedPacketCount) continue;
    const double cost_ns = static_cast<double>(current.timed_duration_ns - previous.timed_duration_ns) / sample_count;
    max_time_ns =
        std::max(max_time_ns, cost_ns * (count_forwarded_packets(current) - count_forwarded_packets(previous)));
  }
  counters_ = std::move(counters);
  return max_time_ns == 0 ? 0 : std::min(kDriverOverheadFactor * max_time_ns / (elapsed_time / 1ns), 1.0);
}

}  // namespace pomona::dataplane
