#pragma once

#include <optional>

#include "common/address.hpp"
#include "engine/capacity_estimator.hpp"
#include "net/event_loop.hpp"

namespace pomona::agent {

using engine::CapacityEstimator;
using engine::LoadSample;

// Reads the CPU-time clock of a thread or process.
class CpuMeter {
 public:
  explicit CpuMeter(clockid_t clock) : clock_(clock) {}

  // Returns the mean number of cores in use since the last call, 0 the first time, or nothing if the process has ended.
  std::optional<double> measure_cores();

 private:
  clockid_t clock_;
  Duration cpu_time_{};
  std::optional<TimePoint> time_;
};

// Adds rtpengine's use of its threads to the media thread's samples, and reports the capacity that follows. It reads
// /proc on a thread of its own.
class LoadMonitor {
 public:
  LoadMonitor(std::uint32_t max_capacity, Endpoint ng_endpoint,
              std::function<void(std::uint32_t)> handle_capacity_change);

  // Any thread may call it.
  void submit_sample(const LoadSample& sample);

 private:
  // Returns 0 while the process is unknown.
  double measure_engine_utilization();
  void find_engine_process();

  Endpoint ng_endpoint_;
  std::function<void(std::uint32_t)> handle_capacity_change_;
  CapacityEstimator estimator_;
  std::uint32_t capacity_;
  std::optional<CpuMeter> engine_meter_;
  // How many cores rtpengine can use for packets.
  int engine_core_count_ = 1;
  TimePoint next_search_time_;
  net::EventLoop loop_;
  std::jthread thread_ = loop_.start_thread("load");
};

}  // namespace pomona::agent
