#include "failover/handover_planner.hpp"

namespace pomona::failover {
namespace {

// An active that lacks engines delivers this much at most, compared with a standby that has more.
constexpr double kEngineShortageFactor = 0.5;
// If no engine has answered for this long, the active forwards nothing that a switchover could save.
constexpr Duration kEngineOutageDuration = 30ms;
// With more loss on the network, a link can be silent by chance.
constexpr double kMaxLossForLinkTimeout = 0.25;
// A loss whose estimate has only fallen for this long has ended.
constexpr Duration kMaxLossAge = 100ms;
// A longer interval between two measurements includes a stall.
constexpr Duration kMaxMeasurementInterval = 10ms;

// A voluntary handover waits this long after the previous one, and kBudgetFactor times longer for each further one in
// kBudgetWindow. That allows four in the window; EVPN fabrics freeze a MAC at five. Silent calls wait only for a relay
// that has been tried for the same fault.
constexpr Duration kMinVoluntaryInterval = 5s;
constexpr int kBudgetFactor = 3;
constexpr Duration kBudgetWindow = 180s;
constexpr std::size_t kMaxBudgetedCount = 4;
// After a switchover that was cancelled.
constexpr Duration kRetryInterval = 10s;
// A fault has ended once no standby has had an advantage for this long.
constexpr Duration kFaultEndDelay = 2s;
// An SBC that limits its echo replies seems silent for short times. So a silence exceeds the budget only once it has
// lasted this long since its detection, which still meets the 500 ms of P3.
constexpr Duration kMinSbcSilence = 250ms;

constexpr std::string_view kLossyMedia = "lossy_media";

// Engines that only the active cannot reach cost nothing while the others have room.
bool needs_more_engines(const GroupState& state) {
  return state.media.responsive_engine_count == 0 || state.progress.has_engine_shortage;
}

bool lacks_engines_of(const GroupState& state, const RelayState& standby) {
  return needs_more_engines(state) && standby.delivery.confirmed_engine_count > state.media.responsive_engine_count;
}

// Returns whether some calls have no audio, and `standby` has confirmed a path that they need.
bool would_end_silence(const GroupState& state, const RelayState& standby) {
  const double path_score = compute_path_score(state.media, /*has_lossy_control=*/false);
  return standby.delivery.confirmed_score > path_score + kScoreMargin || lacks_engines_of(state, standby);
}

bool was_tried(const GroupState& state, RelayId relay) {
  return std::ranges::count(state.tried_relays, to_voter_id(relay)) != 0;
}

double compute_own_score(const GroupState& state) {
  return compute_path_score(state.media, state.has_lossy_control) * (1 - state.media.loss.recent);
}

// Returns the usual reason for which the score is lower than that of `standby`.
std::string_view find_cause(const GroupState& state, const RelayState& standby) {
  if (state.health != Health::healthy) return to_string(state.health);
  if (lacks_engines_of(state, standby)) return "engines_unreachable";
  if (compute_path_score(state.media, state.has_lossy_control) >= standby.delivery.score) return kLossyMedia;
  if (state.media.is_gateway_silent) return "gateway_unreachable";
  if (state.media.silent_leg_fraction > 0) return "sbc_unreachable";
  return "lossy_control";
}

auto get_rank(const VoterLink& standby) {
  return get_successor_rank(standby.get_relay_state().health, standby.get_relay_state().delivery);
}

}  // namespace

double compute_advantage(const GroupState& state, const RelayState& standby) {
  if (state.health != Health::healthy || standby.health != Health::healthy)
    return standby.health > state.health ? 1 : -1;
  const Delivery& other = standby.delivery;
  double own_score = compute_own_score(state);
  // An SBC that has answered the active, and never the standby, may be unreachable from there.
  const double unprobed_fraction = std::max(state.delivery.probed_leg_fraction - other.probed_leg_fraction, 0.0);
  double other_score = other.confirmed_score * (1 - unprobed_fraction);
  // It may be the SBC that is silent for the active.
  if (unprobed_fraction > kScoreMargin && state.media.silent_leg_fraction > 0) other_score *= kImpairmentFactor;
  if (lacks_engines_of(state, standby)) {
    own_score *= kEngineShortageFactor * state.media.responsive_engine_count / other.confirmed_engine_count;
  }
  // The calls of the missing engines would have to move, and might not fit.
  const double engine_count = std::min(state.media.responsive_engine_count, state.media.reachable_engine_count);
  if (other.reachable_engine_count < engine_count)
    other_score *= std::pow(other.reachable_engine_count / engine_count, 2);
  return other_score - own_score;
}

bool suspects_media_fault(const GroupState& state) {
  // Without this, a group that has no engine would never be idle.
  const bool has_had_engines = state.media.paths[kEnginePath].reply_time != TimePoint::min() ||
                               state.media.paths[kEnginePath].unanswered_duration > Duration::zero();
  return state.link_detector.is_suspect() || compute_own_score(state) < 1 - kScoreMargin ||
         state.progress.has_engine_shortage || (has_had_engines && needs_more_engines(state));
}

void record_new_epoch(GroupState& state, Member previous_active) {
  if (previous_active != state.config.self) {
    const VoterLink* link = state.find_link(previous_active);
    state.tried_relays = link != nullptr ? link->get_relay_state().tried_relays : std::vector<VoterId>{};
  }
  const EpochCause cause = state.view->cause;
  const bool is_voluntary = cause == EpochCause::switchover && was_tried(state, previous_active.relay);
  if (!is_voluntary && cause != EpochCause::active_unhealthy) return;
  state.handover_times.push_back(state.now);
  if (state.handover_times.size() > kMaxBudgetedCount) state.handover_times.pop_front();
}

std::optional<HandoverPlanner::Handover> HandoverPlanner::plan_handover(std::span<const VoterLink* const> standbys) {
  const Duration interval = take_measured_interval();
  const double previous_loss = std::exchange(recent_loss_, state_.media.loss.recent);
  if (recent_loss_ > previous_loss) decay_start_time_ = TimePoint::max();
  if (recent_loss_ < previous_loss) decay_start_time_ = std::min(decay_start_time_, state_.now);
  if (state_.media.silent_leg_fraction == 0) sbc_reply_time_ = state_.now;
  if (standbys.empty()) {
    deficit_ = {};
    return std::nullopt;
  }
  const auto get_merit = [&](const VoterLink* link) {
    const double advantage = compute_advantage(state_, link->get_relay_state());
    return std::tuple(advantage > kScoreMargin && has_budget(*link), advantage, get_rank(*link));
  };
  const VoterLink& best = *std::ranges::max(standbys, {}, get_merit);
  const RelayState& standby = best.get_relay_state();
  const double advantage = compute_advantage(state_, standby);
  deficit_.add_deficit(advantage, interval);
  if (advantage > kScoreMargin) fault_time_ = state_.now;
  if (state_.now - fault_time_ >= kFaultEndDelay) state_.tried_relays.clear();

  std::optional<Handover> handover = plan_link_handover(standbys);
  if (!handover && advantage > kScoreMargin && (deficit_.is_due() || !state_.has_carrier)) {
    const bool has_engine_outage = state_.media.paths[kEnginePath].unanswered_duration >= kEngineOutageDuration &&
                                   lacks_engines_of(state_, standby);
    const bool is_voluntary = state_.health == Health::healthy && !has_engine_outage;
    if (is_voluntary && !has_budget(best)) return std::nullopt;
    const std::string_view cause = find_cause(state_, standby);
    if (cause == kLossyMedia && decay_start_time_ < state_.now - kMaxLossAge) return std::nullopt;
    handover = make_handover(best, is_voluntary, cause);
  }
  // A fault that follows the active role must not move it all the time.
  const bool may_repeat = handover && state_.health != Health::stalled &&
                          (state_.view->cause == EpochCause::active_unhealthy || handover->is_voluntary);
  return may_repeat && !state_.check_timeout(start_time_, kGroupFaultDelay) ? std::nullopt : handover;
}

// A silent link is a crash, so it does not wait for the integral.
std::optional<HandoverPlanner::Handover> HandoverPlanner::plan_link_handover(
    std::span<const VoterLink* const> standbys) {
  LinkFailureDetector& detector = state_.link_detector;
  if (!detector.is_suspect()) return std::nullopt;
  if (state_.media.paths[kLinkPath].unanswered_duration < kNoiseLimit) state_.check_deadline(state_.now + 1ms);
  const VoterLink* successor = nullptr;
  for (const VoterLink* link : standbys) {
    const RelayState& standby = link->get_relay_state();
    if (standby.health == Health::healthy && standby.delivery.loss < kMaxLossForLinkTimeout &&
        detector.record_standby_reply(link->get_request_time() - standby.media_reply_ages[kLinkPath]) &&
        (successor == nullptr || get_rank(*link) > get_rank(*successor))) {
      successor = link;
    }
  }
  if (successor == nullptr || !detector.has_failed(state_.lease_duration, state_.get_running_time()))
    return std::nullopt;
  return make_handover(*successor, /*is_voluntary=*/false, state_.has_carrier ? "link_silent" : "no_media");
}

// A worker whose queue never empties is overloaded. Its probes suffer, and so would those of any successor.
Duration HandoverPlanner::take_measured_interval() {
  const TimePoint time = state_.health == Health::healthy ? state_.media.check_time.value_or(state_.now) : state_.now;
  const Duration interval = std::clamp(time - measurement_time_, Duration::zero(), kMaxMeasurementInterval);
  measurement_time_ = std::max(time, measurement_time_);
  return interval;
}

void HandoverPlanner::record_attempt(const Handover& handover) {
  attempt_times_[handover.successor.relay] = state_.now;
  if (!was_tried(state_, state_.config.self.relay)) state_.tried_relays.push_back(state_.get_own_id());
}

bool HandoverPlanner::has_budget(const VoterLink& standby) const {
  const RelayId relay = standby.get_member().relay;
  const bool ends_silence = would_end_silence(state_, standby.get_relay_state());
  const auto delays_retry = [&](const auto& attempt) {
    return (attempt.first == relay || !ends_silence) && attempt.second > state_.now - kRetryInterval;
  };
  if (std::ranges::any_of(attempt_times_, delays_retry)) return false;
  const bool is_certain = state_.now - sbc_reply_time_ >= kMinSbcSilence || state_.media.is_gateway_silent ||
                          lacks_engines_of(state_, standby.get_relay_state());
  if (ends_silence && is_certain && !was_tried(state_, relay)) return true;
  Duration interval{};
  for (const TimePoint time : state_.handover_times) {
    if (time > state_.now - kBudgetWindow) interval = std::max(interval * kBudgetFactor, kMinVoluntaryInterval);
  }
  return interval == Duration::zero() || state_.now >= state_.handover_times.back() + interval;
}

HandoverPlanner::Handover HandoverPlanner::make_handover(const VoterLink& standby, bool is_voluntary,
                                                         std::string_view cause) const {
  const MediaMeasurement& media = state_.media;
  const Delivery& other = standby.get_relay_state().delivery;
  const bool is_up = state_.health == Health::healthy && (is_voluntary || !state_.link_detector.is_suspect());
  return {standby.get_member(), is_voluntary,
          fmt::format("cause={} successor={} score={:.3f} successor_score={:.3f} probe_loss={:.3f} "
                      "silent_leg_fraction={:.3f} engines={} successor_engines={} link_silence_ms={:.1f}",
                      cause, to_underlying(standby.get_member().relay), is_up ? compute_own_score(state_) : 0,
                      other.score, media.loss.recent, media.silent_leg_fraction, media.responsive_engine_count,
                      other.reachable_engine_count, to_milliseconds(media.paths[kLinkPath].unanswered_duration))};
}

}  // namespace pomona::failover
