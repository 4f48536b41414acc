#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/time.hpp"
#include "rules/rule.hpp"

namespace pomona::placement {

struct HealthConfig {
  Duration probe_interval = 2ms;
  // The timeout stays between these bounds, and follows the longest silence that engines recently recovered from.
  Duration min_timeout = 12ms;
  Duration max_timeout = 150ms;
  // How long a down engine must make progress to be up again. It doubles each time the engine flaps.
  Duration min_recovery_time = 100ms;
  Duration max_recovery_time = 3200ms;

  // Returns `probe_interval`, lengthened to limit the total probe rate of a group with many engines.
  Duration compute_probe_interval(std::size_t engine_count) const;
  // The silence from which an engine is suspect.
  Duration get_suspicion_threshold() const { return min_timeout / 2; }
};

struct HealthChange {
  EngineIndex engine{};
  bool is_up = false;
  std::string_view cause;
};

// What one probe round showed of an engine's control connection.
struct ControlState {
  // For how long the engine has owed an answer, counted in rounds.
  Duration silence{};
  bool has_answered = false;
};

// Decides which engines are up. An engine makes progress when a probe reply shows that it has consumed
// more media; each probe is accompanied by a media packet, so this holds for an idle engine too.
//
// Silence is counted in probe rounds, not by the clock, and only in rounds in which other engines made progress. So a
// stall or a dead link of this relay declares no engine down.
//
// Two timeouts apply. The short one counts only the silence that looks like a crash. The long one counts all of it,
// including what a delay in the media path or the load of a re-pin may explain. See journal/engine-health.md.
class HealthMonitor {
 public:
  explicit HealthMonitor(const HealthConfig& config);

  void record_reply(const rules::Engine& engine, bool follows_lost_probe, std::uint64_t consumed_packet_count,
                    TimePoint now);

  // Continues from what `standby` has observed before this relay became active. An engine that was silent there is down
  // as soon as most others have answered this relay's new epoch, so an engine that fails together with the active
  // does not cost a second timeout.
  void inherit_observations(const HealthMonitor& standby);

  // Called before finish_round. `state` is empty if the engine has no control connection. New sessions do not reach an
  // engine that does not answer there, so after max_timeout it is down.
  void record_control_state(const rules::Engine& engine, std::optional<ControlState> state, TimePoint now);

  // Shortens the recovery time to min_timeout for the next round, because calls lack the capacity of the down engines.
  void record_capacity_shortage() { has_capacity_shortage_ = true; }

  // Called once per `probe_interval`. Returns the engines whose `is_up` should change.
  std::vector<HealthChange> finish_round(std::span<const rules::Engine> engines, Duration probe_interval,
                                         TimePoint now);

  Duration get_timeout() const { return crash_timeout_.get_value(); }

  // The rest require a finish_round since the engine was added.
  TimePoint get_last_progress_time(const rules::Engine& engine) const {
    return engines_.at(engine.record.index()).last_progress_time;
  }
  bool is_suspect(const rules::Engine& engine) const { return is_suspect(engines_.at(engine.record.index())); }
  // Returns whether it has answered a probe or a Keepalive since it became suspect, without making progress.
  bool has_answered_while_suspect(const rules::Engine& engine) const {
    return engines_.at(engine.record.index()).has_answered_while_suspect;
  }
  // Returns whether the engine is down only because its recovery time has not passed.
  bool is_recovering(const rules::Engine& engine) const;
  // Returns whether its full recovery time has yet to pass. Only a shortage of capacity brings such an engine up.
  bool is_unstable(const rules::Engine& engine, TimePoint now) const;

 private:
  // Follows the longest silence that engines recently recovered from.
  struct AdaptiveTimeout {
    Duration minimum;
    Duration maximum;
    // Decays toward 0.
    Duration longest_silence{};

    Duration get_value(Duration engine_minimum = {}) const {
      return std::clamp(std::max(longest_silence * 3 / 2, engine_minimum), minimum, maximum);
    }
    void record_silence(Duration silence) { longest_silence = std::max(longest_silence, silence); }
  };

  // How many of the engines that are up made progress in a round.
  enum class Quorum : std::uint8_t { none, minority, majority };

  struct Round {
    TimePoint time;
    Duration interval;
    Quorum quorum = Quorum::none;
    // Engines may be silent because of a path or a host that they share: one of the suspects answers on its control
    // connection, or there are many.
    bool has_shared_delay = false;
  };

  struct EngineHealth {
    std::uint64_t incarnation = 0;
    // From its registration.
    Duration min_timeout{};
    std::optional<std::uint64_t> consumed_packet_count;
    // A probe or a reply has been lost since its last progress.
    bool has_lost_probe = false;
    bool has_progressed = false;
    // The latest reply showed no progress, so the media path is not the cause.
    bool is_stalled = false;
    bool is_connected = true;
    // It has answered on the control connection since it became suspect.
    bool has_media_delay = false;
    bool has_answered_while_suspect = false;
    // A timeout has expired since its last progress.
    bool has_timed_out = false;
    Duration control_silence{};
    std::uint32_t silent_round_count = 0;
    // Silence, weighted by how sure this relay was of itself; and the part of it that nothing but a crash explains.
    Duration media_silence{};
    Duration crash_silence{};
    // The crash_silence that this relay has observed as a standby. It is added to that once, before the first reply.
    Duration inherited_silence{};
    Duration recovery_time{};
    TimePoint last_progress_time;
    // Before its first reply: up to when its silence has been counted.
    TimePoint counted_time;
    TimePoint last_timeout_time;
    // Until then it may be busy starting the sessions of another engine.
    TimePoint repin_end_time = TimePoint::min();
  };

  EngineHealth& get_health(const rules::Engine& engine, TimePoint now);
  bool is_suspect(const EngineHealth& health) const { return health.media_silence >= crash_timeout_.minimum / 2; }
  Round assess_round(std::span<const rules::Engine> engines, Duration probe_interval, TimePoint now);
  // Returns the silence that `round` counts toward `timeout`.
  Duration compute_silence_increment(const Round& round, Duration timeout) const;
  void update_silence(EngineHealth& health, bool is_up, Round round);
  // Returns whether the engine should be up.
  bool update_engine_state(EngineHealth& health, bool is_up, TimePoint now) const;

  HealthConfig config_;
  std::vector<EngineHealth> engines_;
  // By incarnation, until the engine has an entry in `engines_`.
  std::map<std::uint64_t, Duration> inherited_silences_;
  AdaptiveTimeout crash_timeout_;
  AdaptiveTimeout media_timeout_;
  bool has_capacity_shortage_ = false;
};

}  // namespace pomona::placement
