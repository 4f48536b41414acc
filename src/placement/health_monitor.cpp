#include "placement/health_monitor.hpp"

#include <algorithm>
#include <utility>

namespace pomona::placement {
namespace {

// Time constant of the decay of the longest recovered silence.
constexpr Duration kSilenceMemory = 20s;
// An engine that fails again within this time of its previous failure is flapping.
constexpr Duration kFlapInterval = 10s;
// Replies jitter across round boundaries, so an engine counts as responsive for this many rounds after its progress.
constexpr std::uint32_t kResponsiveRoundCount = 2;
// A new active's first rounds are long, because it reconciles every engine's sessions. So the silence of an engine that
// has never answered it counts by the clock, but over at least this many rounds in which most engines made progress.
constexpr int kMinRoundCount = 3;
// This many suspects, if they are also a quarter of the engines, more likely share a stall than a crash.
constexpr std::size_t kMinSharedSuspectCount = 3;
// For this long after an engine goes down, the others are starting its sessions.
constexpr Duration kRepinDuration = 50ms;
// Limits a relay to 20,000 probes/s, unless kMinRoundsPerTimeout would then last more than twice min_timeout.
constexpr Duration kMinIntervalPerEngine = 50us;
// Two rounds to suspect an engine, and two for it to answer on its control connection.
constexpr std::int64_t kMinRoundsPerTimeout = 4;
// A silence that a delay may explain lasts at least this many times min_timeout.
constexpr std::int64_t kMediaTimeoutFactor = 4;
// For an engine that registers no min_timeout_ms. rtpengine's media threads block while it sets up a call.
constexpr Duration kDefaultEngineMinTimeout = 48ms;

}  // namespace

Duration HealthConfig::compute_probe_interval(std::size_t engine_count) const {
  const Duration min_interval = kMinIntervalPerEngine * static_cast<std::int64_t>(engine_count);
  if (min_interval <= probe_interval) return probe_interval;
  // Silence is counted in whole rounds, so an interval that divides min_timeout does not lengthen it.
  const std::int64_t round_count = min_timeout / min_interval;
  return std::max(probe_interval, round_count >= kMinRoundsPerTimeout
                                      ? (min_timeout + Duration(round_count - 1)) / round_count
                                      : std::min(min_interval, 2 * min_timeout / kMinRoundsPerTimeout));
}

HealthMonitor::HealthMonitor(const HealthConfig& config)
    : config_(config),
      crash_timeout_{config.min_timeout, config.max_timeout},
      media_timeout_{std::min(kMediaTimeoutFactor * config.min_timeout, config.max_timeout), config.max_timeout} {}

void HealthMonitor::record_reply(const rules::Engine& engine, bool follows_lost_probe,
                                 std::uint64_t consumed_packet_count, TimePoint now) {
  EngineHealth& health = get_health(engine, now);
  health.has_lost_probe |= health.consumed_packet_count && follows_lost_probe;
  health.is_stalled = health.consumed_packet_count && consumed_packet_count <= *health.consumed_packet_count;
  health.has_answered_while_suspect |= is_suspect(health);
  if (health.is_stalled) return;
  if (health.consumed_packet_count) {
    health.has_progressed = true;
    health.last_progress_time = now;
  }
  health.consumed_packet_count = consumed_packet_count;
}

void HealthMonitor::inherit_observations(const HealthMonitor& standby) {
  crash_timeout_.record_silence(standby.crash_timeout_.longest_silence);
  media_timeout_.record_silence(standby.media_timeout_.longest_silence);
  for (const EngineHealth& health : standby.engines_) inherited_silences_[health.incarnation] = health.crash_silence;
}

void HealthMonitor::record_control_state(const rules::Engine& engine, std::optional<ControlState> state,
                                         TimePoint now) {
  EngineHealth& health = get_health(engine, now);
  health.is_connected = state.has_value();
  if (state) health.control_silence = state->silence;
  health.has_answered_while_suspect |= state && state->has_answered && is_suspect(health);
  if (!state || !state->has_answered || !is_suspect(health) || health.is_stalled || health.has_timed_out) return;
  health.has_media_delay = true;
  crash_timeout_.record_silence(std::exchange(health.crash_silence, {}));
}

std::vector<HealthChange> HealthMonitor::finish_round(std::span<const rules::Engine> engines, Duration probe_interval,
                                                      TimePoint now) {
  if (probe_interval > config_.probe_interval) {
    crash_timeout_.minimum =
        std::clamp(kMinRoundsPerTimeout * probe_interval, config_.min_timeout, config_.max_timeout);
  } else {
    crash_timeout_.minimum = config_.min_timeout;
  }
  for (AdaptiveTimeout* timeout : {&crash_timeout_, &media_timeout_}) {
    timeout->longest_silence -= timeout->longest_silence / (kSilenceMemory / probe_interval);
  }
  const Round round = assess_round(engines, probe_interval, now);
  // Engines that resume in this round lengthen the timeouts for those that were stalled with them.
  for (const rules::Engine& engine : engines) {
    if (engine.is_present()) update_silence(get_health(engine, now), engine.record.is_up(), round);
  }
  std::vector<HealthChange> changes;
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present()) continue;
    EngineHealth& health = get_health(engine, now);
    const bool is_up = update_engine_state(health, engine.record.is_up(), now);
    if (is_up == engine.record.is_up()) continue;
    const std::string_view failure_cause =
        health.control_silence >= config_.max_timeout ? "control_timeout" : "media_timeout";
    changes.push_back({engine.get_index(), is_up, is_up ? "media_progress" : failure_cause});
  }
  if (!std::ranges::all_of(changes, &HealthChange::is_up)) {
    for (EngineHealth& health : engines_) {
      if (!is_suspect(health)) health.repin_end_time = now + kRepinDuration;
    }
  }
  has_capacity_shortage_ = false;
  return changes;
}

bool HealthMonitor::is_recovering(const rules::Engine& engine) const {
  const EngineHealth& health = engines_.at(engine.record.index());
  return !engine.record.is_up() && health.is_connected && !health.has_timed_out;
}

bool HealthMonitor::is_unstable(const rules::Engine& engine, TimePoint now) const {
  const EngineHealth& health = engines_.at(engine.record.index());
  return now - health.last_timeout_time < health.recovery_time;
}

HealthMonitor::EngineHealth& HealthMonitor::get_health(const rules::Engine& engine, TimePoint now) {
  const std::size_t index = engine.record.index();
  if (index >= engines_.size()) engines_.resize(index + 1);
  if (engines_[index].incarnation != engine.record.incarnation()) {
    const proto::EngineRecord& record = engine.record;
    const auto inherited = inherited_silences_.extract(record.incarnation());
    engines_[index] = {
        .incarnation = record.incarnation(),
        .min_timeout = record.has_min_timeout_ms() ? 1ms * record.min_timeout_ms() : kDefaultEngineMinTimeout,
        .has_timed_out = !record.is_up(),
        .inherited_silence = inherited ? inherited.mapped() : Duration{},
        .last_progress_time = now,
        .counted_time = now,
        .last_timeout_time = now};
  }
  return engines_[index];
}

HealthMonitor::Round HealthMonitor::assess_round(std::span<const rules::Engine> engines, Duration probe_interval,
                                                 TimePoint now) {
  Round round{.time = now, .interval = probe_interval};
  std::size_t up_count = 0;
  std::size_t responsive_count = 0;
  std::size_t suspect_count = 0;
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present()) continue;
    const EngineHealth& health = get_health(engine, now);
    const bool has_recent_progress =
        health.consumed_packet_count && health.silent_round_count + 1 < kResponsiveRoundCount;
    up_count += engine.record.is_up() ? 1 : 0;
    responsive_count += health.has_progressed || has_recent_progress ? 1 : 0;
    suspect_count += engine.record.is_up() && is_suspect(health) ? 1 : 0;
    round.has_shared_delay |= engine.record.is_up() && health.has_media_delay;
  }
  round.has_shared_delay |= suspect_count >= kMinSharedSuspectCount && 4 * suspect_count >= up_count;
  if (responsive_count > 0) round.quorum = 2 * responsive_count >= up_count ? Quorum::majority : Quorum::minority;
  return round;
}

Duration HealthMonitor::compute_silence_increment(const Round& round, Duration timeout) const {
  if (round.quorum == Quorum::none) return {};
  if (round.quorum == Quorum::majority) return round.interval;
  // When most engines are silent together, the network is the likelier cause: allow them max_timeout.
  return round.interval * timeout.count() / config_.max_timeout.count();
}

void HealthMonitor::update_silence(EngineHealth& health, bool is_up, Round round) {
  if (!health.is_connected) health.control_silence += round.interval;
  if (std::exchange(health.has_progressed, false)) {
    // A longer silence was an outage, which says nothing about scheduling noise or loss.
    if (health.media_silence < config_.max_timeout && (is_up || health.recovery_time > 0s)) {
      crash_timeout_.record_silence(health.crash_silence);
      media_timeout_.record_silence(health.media_silence);
      // A host that delays media soon stalls whole engines too. That raises the timeout to at most this minimum.
      crash_timeout_.record_silence(std::min(health.media_silence, media_timeout_.minimum * 2 / 3));
      // The lengths of runs of lost probes have a long tail, so short ones count three times.
      if (health.has_lost_probe)
        crash_timeout_.record_silence(std::min(3 * health.media_silence, config_.min_timeout * 4 / 3));
    }
    health.silent_round_count = 0;
    health.media_silence = health.crash_silence = {};
    health.has_lost_probe = health.has_media_delay = health.has_answered_while_suspect = health.has_timed_out = false;
    return;
  }
  ++health.silent_round_count;
  if (!health.consumed_packet_count && round.quorum == Quorum::majority) {
    const Duration elapsed_time = round.time - std::exchange(health.counted_time, round.time);
    round.interval =
        std::clamp(elapsed_time, round.interval, std::max(round.interval, config_.min_timeout / kMinRoundCount));
    round.interval += std::exchange(health.inherited_silence, {});
  }
  // A lost connection is evidence that does not depend on this relay's media link.
  health.media_silence += health.is_connected
                              ? compute_silence_increment(round, media_timeout_.get_value(health.min_timeout))
                              : round.interval;
  // crash_silence stops at the timeout, so that one long stall does not raise that to max_timeout.
  if (health.has_timed_out) return;
  if (!health.is_connected) {
    health.crash_silence += round.interval;
  } else if (!round.has_shared_delay && round.time >= health.repin_end_time) {
    health.crash_silence += compute_silence_increment(round, crash_timeout_.get_value(health.min_timeout));
  }
}

bool HealthMonitor::update_engine_state(EngineHealth& health, bool is_up, TimePoint now) const {
  health.has_timed_out |= health.crash_silence >= crash_timeout_.get_value(health.min_timeout) ||
                          health.media_silence >= media_timeout_.get_value(health.min_timeout) ||
                          health.control_silence >= config_.max_timeout;
  if (!health.has_timed_out) {
    const Duration recovery_time =
        has_capacity_shortage_ ? std::min(health.recovery_time, config_.min_timeout) : health.recovery_time;
    return is_up ||
           (health.is_connected && health.silent_round_count == 0 && now - health.last_timeout_time >= recovery_time);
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
