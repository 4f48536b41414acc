#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/time.hpp"
#include "rules/rule.hpp"

namespace pomona::placement {

struct HealthConfig {
  Duration probe_interval = 3ms;
  // The timeout stays between these bounds, and follows the longest silence that engines recently recovered from.
  Duration min_timeout = 27ms;
  Duration max_timeout = 150ms;
  // How long a down engine must make progress to be up again. It doubles each time the engine flaps.
  Duration min_recovery_time = 100ms;
  Duration max_recovery_time = 3200ms;
};

struct HealthChange {
  EngineIndex engine{};
  bool is_up = false;
  std::string_view cause;
};

// Decides which engines are up, on the active. An engine makes progress when a probe reply shows that it has consumed
// more media; each probe is accompanied by a media packet, so this holds for an idle engine too.
//
// Silence is counted in probe rounds, not by the clock, and only in rounds in which other engines made progress. So a
// stall or a dead link of this relay declares no engine down.
class HealthMonitor {
 public:
  explicit HealthMonitor(const HealthConfig& config) : config_(config) {}

  void record_reply(const rules::Engine& engine, std::uint64_t consumed_packet_count, TimePoint now);

  // Called before finish_round with the number of rounds for which the engine has owed an answer on its control
  // connection, or nothing if it has none. New sessions do not reach such an engine, so after max_timeout it is down.
  void record_control_state(const rules::Engine& engine, std::optional<std::uint32_t> unanswered_round_count,
                            TimePoint now);

  // Called once per probe_interval. Returns the engines whose `is_up` should change.
  std::vector<HealthChange> finish_round(std::span<const rules::Engine> engines, TimePoint now);

  Duration get_timeout() const;
  // Requires a finish_round since the engine was added.
  TimePoint get_last_progress_time(const rules::Engine& engine) const {
    return engines_.at(engine.record.index()).last_progress_time;
  }

 private:
  struct EngineHealth {
    std::uint64_t incarnation = 0;
    std::optional<std::uint64_t> consumed_packet_count;
    bool has_progressed = false;
    bool is_connected = true;
    Duration control_silence{};
    std::uint32_t silent_round_count = 0;
    // Silence, weighted by how sure this relay was of itself.
    Duration suspicion{};
    Duration recovery_time{};
    TimePoint last_progress_time;
    TimePoint last_timeout_time;
  };

  EngineHealth& get_health(const rules::Engine& engine, TimePoint now);
  // Returns the suspicion that a silent engine gains in this round.
  Duration weigh_round(std::span<const rules::Engine> engines, TimePoint now);
  // Returns whether the engine should be up.
  bool judge_engine(EngineHealth& health, bool is_up, Duration round_weight, TimePoint now);

  HealthConfig config_;
  std::vector<EngineHealth> engines_;
  // Decays toward 0.
  Duration longest_recovered_silence_{};
};

}  // namespace pomona::placement
