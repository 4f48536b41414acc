// Decides when a border's calls start, end and are verified, through the phases of a run.
#pragma once

#include <queue>

#include "lab/border/call_agent.hpp"

namespace pomona::lab {

// The event loop's thread uses it. See Node for the commands.
class CallScheduler {
 public:
  CallScheduler(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, RecordStore& store,
                NgClient& ng_client, std::function<void(const LegCommand&)> post_command);

  void establish_calls();
  void start_measurement(TimePoint start_time);
  void stop_measurement(TimePoint end_time);
  Progress get_progress() const;

 private:
  enum class Phase : std::uint8_t { idle, establishing, established, measuring, draining, verifying, finished };
  template <typename Value>
  using TimeQueue =
      std::priority_queue<std::pair<TimePoint, Value>, std::vector<std::pair<TimePoint, Value>>, std::greater<>>;

  bool is_closed_loop() const { return plan_.scenario.traffic.max_outstanding_setups > 0; }
  void run_phase();
  bool may_busy_poll() const;
  // Calls run_phase again after the handlers that are ready.
  void post_poll();
  // Each returns when to run again, or kNever.
  TimePoint start_initial_calls(TimePoint now);
  TimePoint run_churn(TimePoint now);
  TimePoint run_closed_loop(TimePoint now);
  TimePoint verify_calls(TimePoint now);

  void schedule_teardown(CallNumber call, std::optional<Duration> hold_time);
  void end_random_calls(double fraction);

  net::EventLoop& loop_;
  const ClusterPlan& plan_;
  const BorderPlan& border_;
  Workload workload_;
  CallAgent agent_;
  std::mt19937_64 generator_;
  Phase phase_ = Phase::idle;
  TimePoint ramp_start_time_;
  Duration ramp_duration_;
  std::uint32_t initial_call_count_ = 0;
  // Residual hold times count from t = 0, which is not known yet.
  std::vector<std::pair<Duration, CallNumber>> initial_hold_times_;
  TimeQueue<CallNumber> teardowns_;
  TimeQueue<double> teardown_fractions_;
  TimePoint end_time_ = kNever;
  std::vector<CallNumber> unverified_calls_;
  TimePoint last_setup_time_;
  bool is_poll_posted_ = false;
  net::Timer timer_;
};

}  // namespace pomona::lab
