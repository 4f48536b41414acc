#pragma once

#include "agent/load_monitor.hpp"
#include "agent/session.hpp"

namespace pomona::agent {

struct AdapterConfig {
  // The agent's address toward the engine.
  Ipv4Address local_address{0x7f000001};
  // Only covers the round trip of a health packet. The relays' own timeout then decides.
  Duration health_timeout = 3ms;
  std::filesystem::path prompt_directory;
  std::uint32_t max_prepared_call_count = UINT32_MAX;
  // See SessionContext::max_slow_setup_count.
  std::uint32_t max_slow_setup_count = 120;
};

// Serves the relay's sessions with a third-party engine.
class Adapter final : public engine::Application {
 public:
  // They are called on the media thread.
  struct Handlers {
    // The engine has lost its calls.
    std::function<void()> handle_restart;
    // The engine now has ports and sessions for `capacity` cost units, which is at most the configured capacity.
    std::function<void(std::uint32_t capacity)> handle_capacity_change;
    // Once per second while the engine is healthy.
    std::function<void(const LoadSample&)> handle_load_sample;
  };

  // `kernel_forwarder` may be null, and otherwise must outlive this object.
  Adapter(const AdapterConfig& config, std::uint32_t capacity, const BackendFactory& make_backend,
          KernelForwarder* kernel_forwarder, Handlers handlers);

  bool can_refuse(const proto::Call&) const override { return true; }
  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) override;
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                      TimePoint now) override;
  void stop_session(engine::SessionIndex index, TimePoint) override { sessions_[index].reset(); }
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now, engine::MediaOutput&) override;
  void handle_group_state(const engine::GroupState& group, TimePoint now) override;
  void handle_tick(TimePoint now, engine::MediaOutput& output) override;
  bool is_healthy(TimePoint) const override { return pool_.is_capacity_verified() && health_check_.is_alive(); }

 private:
  void handle_restart();
  void update_health(TimePoint now);
  void tick_sessions(TimePoint now);
  void sample_load(TimePoint now);

  Handlers handlers_;
  audio::DiskThread disk_thread_;
  audio::PromptLibrary prompts_;
  BackendDriver driver_;
  HealthCheck health_check_;
  CallPool pool_;
  SessionContext context_;
  // By index. Null where there is no session.
  std::vector<std::unique_ptr<Session>> sessions_;
  std::size_t tick_count_ = 0;
  std::uint32_t reported_capacity_;
  TimePoint last_healthy_time_;
  bool is_logged_as_healthy_ = false;
  TimePoint next_sample_time_;
  CpuMeter thread_meter_{CLOCK_THREAD_CPUTIME_ID};
};

}  // namespace pomona::agent
