#include "lab/orchestrator/progress_display.hpp"

#include <cmath>

namespace pomona::lab {

std::string format_count(double value) {
  return fmt::format("{}", fmt::group_digits(std::llround(std::max(value, 0.0))));
}

ProgressDisplay::ProgressDisplay(const ClusterPlan& plan, LabClient& client, const Monitor& monitor)
    : plan_(plan), monitor_(monitor), timer_(client.get_loop(), [this] { print_progress(); }) {
  timer_.schedule_every(1s);
}

void ProgressDisplay::print_event(const std::string& text) const {
  const TimePoint now = Clock::now();
  fmt::print("{:>9}  {}\n", now < start_time_ ? "start-up" : fmt::format("{:.2f} s", to_seconds(now - start_time_)),
             text);
}

void ProgressDisplay::print_progress() {
  Progress total;
  for (const Progress& progress : monitor_.get_border_progress()) {
    total.call_count += progress.call_count;
    total.acknowledged_setup_count += progress.acknowledged_setup_count;
    total.refused_setup_count += progress.refused_setup_count;
    total.received_packet_count += progress.received_packet_count;
  }
  const auto format_rate = [&](std::uint64_t Progress::*counter) {
    return format_count(static_cast<double>(total.*counter) - previous_total_.*counter);
  };
  print_event(fmt::format("{:>9} calls {:>7} setups/s {:>5} refused/s {:>10} packets/s to SBCs   {}",
                          format_count(total.call_count), format_rate(&Progress::acknowledged_setup_count),
                          format_rate(&Progress::refused_setup_count), format_rate(&Progress::received_packet_count),
                          describe_groups()));
  previous_total_ = total;
}

std::string ProgressDisplay::describe_groups() const {
  std::vector<std::uint32_t> epochs;
  std::size_t standby_count = 0;
  for (std::uint32_t group = 0; group < plan_.groups.size(); ++group) {
    epochs.push_back(monitor_.get_group_status(group).epoch);
    standby_count += monitor_.get_group_status(group).standbys.size();
  }
  return fmt::format("epoch {}, standbys {}", fmt::join(epochs, "/"), standby_count);
}

}  // namespace pomona::lab
