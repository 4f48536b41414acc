// Polls the relays, borders and supervisors, and keeps their last answers.
#pragma once

#include <algorithm>
#include <set>

#include "lab/channel/messages.hpp"
#include "lab/orchestrator/group_view.hpp"
#include "lab/orchestrator/lab_client.hpp"
#include "lab/orchestrator/statistics.hpp"

namespace pomona::lab {

class Monitor {
 public:
  Monitor(const ClusterPlan& plan, LabClient& client);

  // Asks the relays for their roles now, ahead of the periodic poll.
  void poll_relays();
  // Returns once get_processes() reflects every process command that the supervisors have confirmed.
  void refresh_processes();

  GroupView get_view(std::uint32_t group) const { return resolve_view(groups_[group].statuses, Clock::now()); }
  const RelayStatus& get_relay_status(std::uint32_t group, std::size_t relay_index) const {
    return groups_[group].statuses[relay_index];
  }
  const RelayStatus& get_group_status(std::uint32_t group) const {
    return get_relay_status(group, get_view(group).source);
  }
  const std::vector<Progress>& get_border_progress() const { return border_progress_; }
  // Returns the age of the oldest entry of get_border_progress().
  Duration get_border_progress_age() const { return Clock::now() - std::ranges::min(border_progress_times_); }
  const std::map<std::string, ProcessStatus>& get_processes() const { return processes_; }
  std::uint64_t get_engine_load(const EnginePlan& engine) const;

  // Returns what is missing unless every group has a serving active and all its standbys, and every engine is up.
  Result<> check_readiness() const;

  void start_measurement();
  ClusterStatistics get_statistics(const std::vector<AppliedFault>& faults) const;

  const std::vector<UnlistedPeriod>& get_unlisted_periods() const { return unlisted_periods_; }

 private:
  struct Group {
    std::vector<RelayStatus> statuses;
    std::uint32_t epoch = 0;
    std::string active_name;
    TimePoint update_time;
    Duration time_without_standby{};
    double active_cpu_time_s = 0;
    double poll_time_s = 0;
  };

  void update_unlisted_periods(const RelayPlan& relay);
  void poll_processes();
  void handle_relay_status(const RelayPlan& relay, RelayStatus status);
  void handle_process_list(const std::string& result);
  void handle_process_status(const ProcessStatus& status);

  const ClusterPlan& plan_;
  LabClient& client_;
  std::vector<Group> groups_;
  std::vector<Progress> border_progress_;
  std::vector<TimePoint> border_progress_times_;
  std::map<std::string, ProcessStatus> processes_;
  std::set<const NodePlan*> pending_polls_;

  TimePoint measurement_start_;
  std::map<std::string, double> cpu_times_s_;
  double active_rss_mib_ = 0;
  std::vector<ObservedFailover> takeovers_;
  std::vector<ObservedFailover> repins_;
  std::vector<UnlistedPeriod> unlisted_periods_;
  // The index of each unlisted relay's current period.
  std::map<const NodePlan*, std::size_t> open_period_indexes_;

  net::Timer relay_timer_;
  net::Timer process_timer_;
};

}  // namespace pomona::lab
