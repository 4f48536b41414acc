#include "agent/load_monitor.hpp"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

namespace pomona::agent {
namespace {

using std::filesystem::path;

constexpr Duration kSearchInterval = 5s;

std::string read_first_line(const path& file_path) {
  std::string line;
  std::getline(std::ifstream(file_path), line);
  return line;
}

// `directory` is /proc, or the task directory of a process.
std::vector<path> list_tasks_named(const path& directory, std::string_view name) {
  std::vector<path> tasks;
  std::error_code error;
  for (std::filesystem::directory_iterator task(directory, error); task != end(task); task.increment(error)) {
    if (read_first_line(task->path() / "comm") == name) tasks.push_back(task->path());
  }
  return tasks;
}

}  // namespace

std::optional<double> CpuMeter::measure_cores() {
  timespec value{};
  if (clock_gettime(clock_, &value) != 0) return std::nullopt;
  const Duration previous_cpu_time = std::exchange(cpu_time_, value.tv_sec * 1s + value.tv_nsec * 1ns);
  const std::optional<TimePoint> previous_time = std::exchange(time_, Clock::now());
  return previous_time ? to_seconds(cpu_time_ - previous_cpu_time) / to_seconds(*time_ - *previous_time) : 0;
}

LoadMonitor::LoadMonitor(std::uint32_t max_capacity, Endpoint ng_endpoint,
                         std::function<void(std::uint32_t)> handle_capacity_change)
    : ng_endpoint_(ng_endpoint),
      handle_capacity_change_(std::move(handle_capacity_change)),
      estimator_(max_capacity),
      capacity_(max_capacity) {}

void LoadMonitor::submit_sample(const LoadSample& sample) {
  loop_.post_task([this, sample] {
    const double engine_utilization = measure_engine_utilization();
    const std::uint32_t capacity =
        estimator_.add_sample({sample.load, std::max(sample.utilization, engine_utilization), sample.is_delayed});
    if (std::exchange(capacity_, capacity) == capacity) return;
    spdlog::warn(
        "event=forwarding_capacity capacity={} load={} agent_utilization={:.2f} engine_utilization={:.2f} delayed={}",
        capacity, sample.load, sample.utilization, engine_utilization, sample.is_delayed);
    handle_capacity_change_(capacity);
  });
}

double LoadMonitor::measure_engine_utilization() {
  if (!engine_meter_ && Clock::now() >= next_search_time_) find_engine_process();
  const std::optional<double> core_count = engine_meter_ ? engine_meter_->measure_cores() : std::nullopt;
  if (!core_count) engine_meter_.reset();
  return core_count.value_or(0) / engine_core_count_;
}

// Of several rtpengine processes on the host, it is the one whose command line names the ng endpoint.
void LoadMonitor::find_engine_process() {
  next_search_time_ = Clock::now() + kSearchInterval;
  std::vector<path> processes = list_tasks_named("/proc", "rtpengine");
  if (processes.size() > 1) {
    std::erase_if(processes, [argument = to_string(ng_endpoint_) + '\0'](const path& process) {
      return read_first_line(process / "cmdline").find(argument) == std::string::npos;
    });
  }
  if (processes.size() != 1) return;
  const pid_t pid = std::stoi(processes[0].filename());
  const auto thread_count = static_cast<int>(list_tasks_named(processes[0] / "task", "poller").size());
  cpu_set_t cpus;
  clockid_t clock{};
  if (thread_count == 0 || sched_getaffinity(pid, sizeof(cpus), &cpus) != 0 || clock_getcpuclockid(pid, &clock) != 0)
    return;
  engine_core_count_ = std::min(thread_count, CPU_COUNT(&cpus));
  engine_meter_.emplace(clock);
}

}  // namespace pomona::agent
