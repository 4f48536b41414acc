// The random calls of one border: Poisson arrivals, hold times and the traffic mix.
#pragma once

#include <random>

#include "lab/node/plan.hpp"
#include "lab/traffic/records.hpp"

namespace pomona::lab {

struct PlannedCall {
  CallProfile profile;
  // Unset: the call never ends.
  std::optional<Duration> hold_time;
  std::uint32_t group_index = 0;
  Signaling signaling = Signaling::http;
};

class Workload {
 public:
  // Both arguments outlive the object.
  Workload(const ClusterPlan& plan, const BorderPlan& border);

  // Returns a call with a residual hold time. `expected_start_time` estimates the scenario's t = 0.
  PlannedCall draw_initial_call(TimePoint expected_start_time);

  // Starts the base rate and the bursts, with t = 0 at `start_time`.
  void start_arrivals(TimePoint start_time);
  // Returns kNever if no call will arrive.
  TimePoint get_next_arrival_time() const;
  // Returns the call of get_next_arrival_time().
  PlannedCall take_arrival();

 private:
  struct ArrivalProcess {
    double setups_per_s = 0;
    std::optional<double> mean_hold_time_s;
    TimePoint next_time;
    TimePoint end_time;
  };

  PlannedCall draw_call(TimePoint wrap_origin, std::optional<double> mean_hold_time_s, bool is_residual);
  double draw_hold_time_s(double mean_s, bool is_residual);
  void advance_process(ArrivalProcess& process);
  std::optional<double> get_base_hold_time_s() const;

  const ClusterPlan& plan_;
  const BorderPlan& border_;
  const Traffic& traffic_;
  std::mt19937_64 generator_;
  std::discrete_distribution<std::size_t> mix_distribution_;
  std::vector<ArrivalProcess> processes_;
  std::uint64_t call_count_ = 0;
};

}  // namespace pomona::lab
