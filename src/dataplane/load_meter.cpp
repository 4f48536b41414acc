#include "dataplane/load_meter.hpp"

#include <algorithm>
#include <utility>

namespace pomona::dataplane {
namespace {

// A smaller poll mostly shows the fixed cost of a poll, which more load would amortize.
constexpr std::size_t kMinFrameCount = 32;
// The median of fewer polls could be one that was preempted.
constexpr std::size_t kMinPollCount = 8;
// Timers, position reports and system calls count only up to this multiple of the frames' own time.
constexpr double kMaxWorkerOverheadFactor = 1.5;
// The driver's work precedes and follows the XDP program. See journal/overload.md.
constexpr double kDriverOverheadFactor = 1.25;

// Returns how many frames belonged to no call.
std::uint64_t count_junk_frames(const Counters& counters) {
  using enum DropReason;
  std::uint64_t count = 0;
  for (const DropReason reason : {malformed_frame, bad_checksum, other_destination, unknown_leg, wrong_source}) {
    count += counters.get_drop_count(reason);
  }
  return count;
}

std::uint64_t count_forwarded_packets(const port::KernelCounters& counters) {
  return counters.to_engine_packet_count + counters.to_remote_packet_count;
}

}  // namespace

void WorkerLoadMeter::record_frames(std::size_t frame_count, Duration duration) {
  frame_count_ += frame_count;
  if (frame_count >= kMinFrameCount) frame_costs_.push_back(to_seconds(duration) / frame_count);
}

double WorkerLoadMeter::finish_window(TimePoint now, Duration cpu_time, const Counters& counters) {
  const Duration elapsed_time = now - std::exchange(start_time_, now);
  const Duration busy_time = cpu_time - std::exchange(cpu_time_, cpu_time) - std::exchange(command_time_, {});
  const std::uint64_t junk_count = count_junk_frames(counters);
  const double frame_count =
      static_cast<double>(std::exchange(frame_count_, 0)) - (junk_count - std::exchange(junk_count_, junk_count));
  double frame_cost = 0;
  if (frame_costs_.size() >= kMinPollCount) {
    const auto median = frame_costs_.begin() + (std::ssize(frame_costs_) - 1) / 2;
    std::ranges::nth_element(frame_costs_, median);
    frame_cost = *median;
  }
  frame_costs_.clear();
  const double packet_time_s = std::min(to_seconds(busy_time), kMaxWorkerOverheadFactor * frame_count * frame_cost);
  return std::clamp(packet_time_s / to_seconds(elapsed_time), 0.0, 1.0);
}

double KernelLoadMeter::finish_window(TimePoint now, std::vector<port::KernelCounters> counters) {
  const Duration elapsed_time = now - std::exchange(start_time_, now);
  double max_time_ns = 0;
  for (std::size_t cpu = 0; cpu < counters_.size(); ++cpu) {
    const port::KernelCounters& previous = counters_[cpu];
    const port::KernelCounters& current = counters.at(cpu);
    const std::uint64_t sample_count = current.timed_packet_count - previous.timed_packet_count;
    if (sample_count < kMinFrameCount) continue;
    const double cost_ns = static_cast<double>(current.timed_duration_ns - previous.timed_duration_ns) / sample_count;
    max_time_ns =
        std::max(max_time_ns, cost_ns * (count_forwarded_packets(current) - count_forwarded_packets(previous)));
  }
  counters_ = std::move(counters);
  return max_time_ns == 0 ? 0 : std::min(kDriverOverheadFactor * max_time_ns / (elapsed_time / 1ns), 1.0);
}

}  // namespace pomona::dataplane
