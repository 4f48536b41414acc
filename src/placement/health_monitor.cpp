#include "placement/health_monitor.hpp"

#include <algorithm>
#include <utility>

namespace pomona::placement {
namespace {

// Time constant of the decay of the longest recovered silence.
constexpr Duration kSilenceMemory = 20s;
// An engine that fails again within this time of its previous failure is flapping.
constexpr Duration kFlapInterval = 10s;
// Replies jitter across round boundaries, so an engine counts as heard for this many rounds after its progress.
constexpr std::uint32_t kHeardRoundCount = 2;

}  // namespace

void HealthMonitor::record_reply(const rules::Engine& engine, std::uint64_t consumed_packet_count, TimePoint now) {
  EngineHealth& health = get_health(engine, now);
  if (health.consumed_packet_count && consumed_packet_count <= *health.consumed_packet_count) return;
  if (health.consumed_packet_count) {
    health.has_progressed = true;
    health.last_progress_time = now;
  }
  health.consumed_packet_count = consumed_packet_count;
}

void HealthMonitor::record_control_state(const rules::Engine& engine,
                                         std::optional<std::uint32_t> unanswered_round_count, TimePoint now) {
  EngineHealth& health = get_health(engine, now);
  health.is_connected = unanswered_round_count.has_value();
  health.control_silence = health.is_connected ? *unanswered_round_count * config_.probe_interval
                                               : health.control_silence + config_.probe_interval;
}

std::vector<HealthChange> HealthMonitor::finish_round(std::span<const rules::Engine> engines, TimePoint now) {
  longest_recovered_silence_ -= longest_recovered_silence_ / (kSilenceMemory / config_.probe_interval);
  const Duration round_weight = weigh_round(engines, now);
  std::vector<HealthChange> changes;
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present()) continue;
    EngineHealth& health = get_health(engine, now);
    const bool is_up = judge_engine(health, engine.record.is_up(), round_weight, now);
    if (is_up == engine.record.is_up()) continue;
    const std::string_view failure_cause =
        health.control_silence >= config_.max_timeout ? "control_timeout" : "media_timeout";
    changes.push_back({engine.get_index(), is_up, is_up ? "media_progress" : failure_cause});
  }
  return changes;
}

Duration HealthMonitor::get_timeout() const {
  return std::clamp(longest_recovered_silence_ * 3 / 2, config_.min_timeout, config_.max_timeout);
}

HealthMonitor::EngineHealth& HealthMonitor::get_health(const rules::Engine& engine, TimePoint now) {
  const std::size_t index = engine.record.index();
  if (index >= engines_.size()) engines_.resize(index + 1);
  if (engines_[index].incarnation != engine.record.incarnation()) {
    engines_[index] = {.incarnation = engine.record.incarnation(), .last_progress_time = now, .last_timeout_time = now};
  }
  return engines_[index];
}

Duration HealthMonitor::weigh_round(std::span<const rules::Engine> engines, TimePoint now) {
  std::size_t up_count = 0;
  std::size_t heard_count = 0;
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present()) continue;
    const EngineHealth& health = get_health(engine, now);
    const bool was_just_heard = health.consumed_packet_count && health.silent_round_count + 1 < kHeardRoundCount;
    up_count += engine.record.is_up() ? 1 : 0;
    heard_count += health.has_progressed || was_just_heard ? 1 : 0;
  }
  if (heard_count == 0) return {};
  if (2 * heard_count >= up_count) return config_.probe_interval;
  // When most engines are silent together, the network is the likelier cause: allow them max_timeout.
  return config_.probe_interval * get_timeout().count() / config_.max_timeout.count();
}

bool HealthMonitor::judge_engine(EngineHealth& health, bool is_up, Duration round_weight, TimePoint now) {
  if (std::exchange(health.has_progressed, false)) {
    // A longer silence was an outage, which says nothing about scheduling noise or loss.
    if (health.suspicion < config_.max_timeout && (is_up || health.recovery_time > 0s)) {
      longest_recovered_silence_ = std::max(longest_recovered_silence_, health.suspicion);
    }
    health.silent_round_count = 0;
    health.suspicion = {};
  } else {
    ++health.silent_round_count;
    // A lost connection is evidence that does not depend on this relay's media link.
    health.suspicion += health.is_connected ? round_weight : config_.probe_interval;
  }

  if (health.suspicion < get_timeout() && health.control_silence < config_.max_timeout) {
    return is_up || (health.is_connected && health.silent_round_count == 0 &&
                     now - health.last_timeout_time >= health.recovery_time);
  }
  if (is_up) {
    const bool is_flapping = now - health.last_timeout_time < kFlapInterval;
    health.recovery_time = std::clamp(is_flapping ? 2 * health.recovery_time : Duration{}, config_.min_recovery_time,
                                      config_.max_recovery_time);
  }
  health.last_timeout_time = now;
  return false;
}

}  // namespace pomona::placement
