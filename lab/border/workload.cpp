#include "lab/border/workload.hpp"

#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

// For a burst in a scenario without base traffic.
constexpr double kDefaultHoldTimeS = 60;
// Keeps a drawn time within the range of Duration.
constexpr double kMaxDrawnTimeS = 1e8;

std::uint32_t select_group(const ClusterPlan& plan, const BorderPlan& border, CallNumber call) {
  if (plan.scenario.traffic.routing == Routing::home) return border.groups.at(0);
  // Fibonacci hashing. A border's call numbers have the group count as their stride.
  const std::uint32_t hash = to_underlying(call) * 0x9e3779b97f4a7c15U >> 32;
  return hash % plan.groups.size();
}

}  // namespace

Workload::Workload(const ClusterPlan& plan, const BorderPlan& border)
    : plan_(plan),
      border_(border),
      traffic_(plan.scenario.traffic),
      generator_(plan.settings.seed * plan.borders.size() + border.index) {
  std::vector<double> weights(traffic_.mix.size());
  std::ranges::transform(traffic_.mix, weights.begin(), &TrafficMix::weight);
  mix_distribution_ = std::discrete_distribution<std::size_t>(weights.begin(), weights.end());
}

PlannedCall Workload::draw_initial_call(TimePoint expected_start_time) {
  return draw_call(expected_start_time, get_base_hold_time_s(), /*is_residual=*/true);
}

void Workload::start_arrivals(TimePoint start_time) {
  const auto add_process = [&](ArrivalProcess process) {
    process.setups_per_s *= border_.traffic_share;
    if (process.setups_per_s > 0) advance_process(processes_.emplace_back(process));
  };
  if (traffic_.calls > 0) add_process({traffic_.setups_per_s, get_base_hold_time_s(), start_time, kNever});
  for (const Burst& burst : plan_.scenario.bursts) {
    add_process({burst.setups_per_s, burst.mean_hold_time_s ? burst.mean_hold_time_s : get_base_hold_time_s(),
                 start_time + from_seconds(burst.at_s), start_time + from_seconds(burst.at_s + burst.duration_s)});
  }
}

TimePoint Workload::get_next_arrival_time() const {
  return processes_.empty() ? kNever : std::ranges::min(processes_, {}, &ArrivalProcess::next_time).next_time;
}

PlannedCall Workload::take_arrival() {
  ArrivalProcess& process = *std::ranges::min_element(processes_, {}, &ArrivalProcess::next_time);
  const PlannedCall call = draw_call(process.next_time, process.mean_hold_time_s, /*is_residual=*/false);
  advance_process(process);
  return call;
}

PlannedCall Workload::draw_call(TimePoint wrap_origin, std::optional<double> mean_hold_time_s, bool is_residual) {
  std::uniform_real_distribution<> draw_fraction;
  const TrafficMix& mix = traffic_.mix[mix_distribution_(generator_)];
  const bool is_full_rate = draw_fraction(generator_) * traffic_.calls < traffic_.full_rate_calls;
  const double interval_us = mix.ptime_ms * 1000 / (is_full_rate ? 1 : traffic_.packet_rate_scale);
  PlannedCall call{
      {.call = static_cast<CallNumber>((call_count_++ * plan_.borders.size() + border_.index) % kCallNumberLimit),
       .seed = static_cast<std::uint32_t>(plan_.settings.seed),
       .codec_index = static_cast<std::uint32_t>(sdp::find_codec(mix.codec) - sdp::kCodecs.data()),
       .ptime_ms = mix.ptime_ms,
       .interval_us = static_cast<std::uint32_t>(std::lround(interval_us)),
       .leg_count = mix.legs,
       .cost = mix.cost,
       .late_media_us = static_cast<std::uint32_t>(draw_fraction(generator_) * traffic_.late_media_ms * 1000),
       .silence_fraction = static_cast<float>(mix.silence_fraction),
       .dtmf_per_minute = static_cast<float>(mix.dtmf_per_minute),
       .source_changes_per_minute = static_cast<float>(mix.source_changes_per_minute),
       .wrap_origin_ms = mix.start_near_wrap ? wrap_origin.time_since_epoch() / 1ms + 1 : 0,
       .irregularities = mix.irregularities,
       .is_forwarded = plan_.scenario.cluster.engine_type == EngineType::native || mix.is_direct(),
       .is_direct = mix.is_direct(),
       .is_recorded = mix.record,
       .is_emergency = mix.priority == Priority::emergency}};
  if (!mix.peer_codec.empty()) call.profile.peer_codec_index = sdp::find_codec(mix.peer_codec) - sdp::kCodecs.data();
  call.group_index = select_group(plan_, border_, call.profile.call);
  call.signaling = mix.signaling;
  if (mean_hold_time_s) {
    call.hold_time = from_seconds(std::min(draw_hold_time_s(*mean_hold_time_s, is_residual), kMaxDrawnTimeS));
  }
  return call;
}

double Workload::draw_hold_time_s(double mean_s, bool is_residual) {
  if (traffic_.hold_time == HoldTimeDistribution::exponential) {
    return mean_s * std::exponential_distribution<>()(generator_);
  }
  // With sigma = 1, mu = -0.5 gives a mean of 1. A call in progress is a length-biased sample, which adds sigma^2 to
  // mu, and a uniform fraction of it remains.
  if (!is_residual) return mean_s * std::lognormal_distribution<>(-0.5, 1)(generator_);
  const double remaining_fraction = std::uniform_real_distribution<>()(generator_);
  return mean_s * std::lognormal_distribution<>(0.5, 1)(generator_) * remaining_fraction;
}

void Workload::advance_process(ArrivalProcess& process) {
  const double delay_s = std::exponential_distribution<>(process.setups_per_s)(generator_);
  process.next_time += from_seconds(std::min(delay_s, kMaxDrawnTimeS));
  if (process.next_time >= process.end_time) process.next_time = kNever;
}

std::optional<double> Workload::get_base_hold_time_s() const {
  if (traffic_.setups_per_s == 0) return std::nullopt;
  return traffic_.calls == 0 ? kDefaultHoldTimeS : traffic_.calls / traffic_.setups_per_s;
}

}  // namespace pomona::lab
