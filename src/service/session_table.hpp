#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "service/session.hpp"
#include "service/session_log.hpp"

namespace pomona::service {

// The sessions of one media thread.
class SessionTable final : public engine::Application {
 public:
  // What `resources` refers to must outlive this object.
  explicit SessionTable(const Resources& resources) : resources_(resources) {
    if (resources.logs_sessions) log_.emplace(resources.file_writer);
  }

  bool can_refuse(const proto::Call& call) const override;
  std::uint32_t compute_work(const proto::Call& call) const override;
  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) override;
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                      TimePoint now) override;
  void stop_session(engine::SessionIndex index, TimePoint now) override;
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                      engine::MediaOutput& output) override;
  void handle_group_state(const engine::GroupState& group, TimePoint /*now*/) override {
    epochs_[group.id] = group.epoch;
  }
  void handle_tick(TimePoint now, engine::MediaOutput& output) override;
  bool is_healthy(TimePoint /*now*/) const override { return true; }

  // Returns the share of the last second that the thread has been running. Any thread may call it.
  double get_utilization() const { return utilization_; }

 private:
  struct Entry {
    std::unique_ptr<Session> session;
    // That of its valid entry in `timers_`.
    TimePoint timer_time = TimePoint::max();
  };

  using Timer = std::pair<TimePoint, engine::SessionIndex>;

  // Has no effect if the session has an earlier timer.
  void schedule_timer(engine::SessionIndex index, TimePoint time);
  void measure_utilization(TimePoint now);

  Resources resources_;
  std::optional<SessionLog> log_;
  std::vector<Entry> entries_;
  absl::flat_hash_map<GroupId, Epoch> epochs_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  TimePoint measurement_time_;
  Duration cpu_time_{};
  std::atomic<double> utilization_ = 0;
};

}  // namespace pomona::service
