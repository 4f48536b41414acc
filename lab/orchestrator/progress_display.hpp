// Prints one line of progress per second, and events as they occur, to standard output.
#pragma once

#include "lab/orchestrator/monitor.hpp"

namespace pomona::lab {

class ProgressDisplay {
 public:
  ProgressDisplay(const ClusterPlan& plan, LabClient& client, const Monitor& monitor);

  void set_start_time(TimePoint start_time) { start_time_ = start_time; }
  void print_event(const std::string& text) const;
  void stop_updates() { timer_.cancel(); }

 private:
  void print_progress();
  std::string describe_groups() const;

  const ClusterPlan& plan_;
  const Monitor& monitor_;
  TimePoint start_time_ = TimePoint::max();
  Progress previous_total_;
  net::Timer timer_;
};

// Returns `value` rounded, with thousands separators.
std::string format_count(double value);

}  // namespace pomona::lab
