#include "lab/border/call_scheduler.hpp"

namespace pomona::lab {
namespace {

// A fixed rate makes t = 0 predictable, which start_near_wrap needs.
constexpr double kInitialSetupsPerGroupPerS = 40'000;
constexpr Duration kExpectedStartDelay = 500ms;
// Limits the requests outstanding before and after the measured phase, which alone is open loop.
constexpr std::size_t kRequestWindow = 512;
constexpr Duration kPollInterval = 1ms;
// Requests that are due close together share one wake-up and one write, which cost more than the requests themselves.
// The wait counts as setup latency, so it is long only where the rate requires it.
constexpr Duration kMinBatchInterval = 100us;
constexpr Duration kMaxBatchInterval = 1ms;
constexpr double kSetupsPerSAtMaxBatchInterval = 50'000;
// Waking an idle virtual CPU can take as long as a whole setup, and would count as the relay's latency twice. So with
// cores to spare, the thread polls from shortly before each setup until its response.
constexpr Duration kBusyPollLeadTime = 500us;
constexpr Duration kMaxBusyPollDuration = 2ms;
// At a higher rate the thread would hardly sleep, and Linux would throttle it.
constexpr double kMaxBusyPollSetupsPerS = 2'500;
// After the measured phase, requests count as unanswered once no response has arrived for this long.
constexpr Duration kFinalResponseTimeout = 5s;

Duration compute_ramp_duration(const ClusterPlan& plan) {
  std::vector<std::uint32_t> call_counts(plan.groups.size());
  for (const BorderPlan& border : plan.borders) call_counts.at(border.groups.at(0)) += border.initial_call_count;
  return from_seconds(std::ranges::max(call_counts) / (kInitialSetupsPerGroupPerS * plan.settings.scale));
}

Duration compute_batch_interval(const Traffic& traffic) {
  const double fraction = std::min(traffic.setups_per_s / kSetupsPerSAtMaxBatchInterval, 1.0);
  return std::max(from_seconds(fraction * to_seconds(kMaxBatchInterval)), kMinBatchInterval);
}

TimePoint get_first_time(const auto& queue) { return queue.empty() ? kNever : queue.top().first; }

}  // namespace

CallScheduler::CallScheduler(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border,
                             RecordStore& store, NgClient& ng_client,
                             std::function<void(const LegCommand&)> post_command)
    : loop_(loop),
      plan_(plan),
      border_(border),
      workload_(plan, border),
      agent_(loop, plan, border, store, ng_client,
             {std::move(post_command), std::bind_front(&CallScheduler::schedule_teardown, this)}),
      generator_(plan.settings.seed << 32 | border.index),
      ramp_duration_(compute_ramp_duration(plan)),
      timer_(loop, [this] { run_phase(); }) {}

void CallScheduler::establish_calls() {
  phase_ = Phase::establishing;
  ramp_start_time_ = get_lab_time();
  run_phase();
}

void CallScheduler::start_measurement(TimePoint start_time) {
  workload_.start_arrivals(start_time);
  if (phase_ == Phase::idle) {
    // A restarted border avoids the call numbers and endpoints of its predecessor, whose calls the relay still holds.
    for (; initial_call_count_ < border_.initial_call_count; ++initial_call_count_) workload_.draw_initial_call({});
    while (workload_.get_next_arrival_time() < get_lab_time()) workload_.take_arrival();
    agent_.reverse_endpoint_order();
  }
  for (const auto& [hold_time, call] : std::exchange(initial_hold_times_, {}))
    teardowns_.emplace(start_time + hold_time, call);
  for (const Burst& burst : plan_.scenario.bursts) {
    if (burst.teardown_fraction > 0)
      teardown_fractions_.emplace(start_time + from_seconds(burst.at_s), burst.teardown_fraction);
  }
  phase_ = Phase::measuring;
  run_phase();
}

void CallScheduler::stop_measurement(TimePoint end_time) {
  end_time_ = end_time;
  run_phase();
}

Progress CallScheduler::get_progress() const {
  Progress progress = agent_.get_progress();
  progress.is_established = phase_ >= Phase::established;
  progress.is_finished = phase_ == Phase::finished;
  return progress;
}

void CallScheduler::run_phase() {
  const TimePoint now = get_lab_time();
  TimePoint next_time = kNever;
  if (phase_ == Phase::establishing) next_time = start_initial_calls(now);
  if (phase_ == Phase::measuring) next_time = is_closed_loop() ? run_closed_loop(now) : run_churn(now);
  if (phase_ == Phase::draining || phase_ == Phase::verifying) next_time = verify_calls(now);
  if (next_time == kNever) return;
  if (may_busy_poll()) {
    const TimePoint poll_start_time = workload_.get_next_arrival_time() - kBusyPollLeadTime;
    const bool awaits_response =
        agent_.get_outstanding_setup_count() > 0 && now < last_setup_time_ + kMaxBusyPollDuration;
    if (now >= poll_start_time || awaits_response) return post_poll();
    next_time = std::min(next_time, poll_start_time);
  }
  next_time = std::max(next_time, now + compute_batch_interval(plan_.scenario.traffic));
  timer_.schedule_at(next_time - lab_clock_offset.load());
}

bool CallScheduler::may_busy_poll() const {
  // Media that takes several threads of one border needs the cores, and its pinned workers would wait for this thread.
  const auto has_one_thread = [](const BorderPlan& border) { return border.thread_count == 1; };
  return phase_ == Phase::measuring && !is_closed_loop() && std::ranges::all_of(plan_.borders, has_one_thread) &&
         plan_.scenario.traffic.setups_per_s <= kMaxBusyPollSetupsPerS && plan_.has_spare_cores();
}

void CallScheduler::post_poll() {
  if (std::exchange(is_poll_posted_, true)) return;
  loop_.post_task([this] {
    is_poll_posted_ = false;
    run_phase();
  });
}

TimePoint CallScheduler::start_initial_calls(TimePoint now) {
  for (; initial_call_count_ < border_.initial_call_count; ++initial_call_count_) {
    const TimePoint due_time = ramp_start_time_ + ramp_duration_ / border_.initial_call_count * initial_call_count_;
    if (due_time > now || agent_.get_outstanding_request_count() >= kRequestWindow) return now + kPollInterval;
    agent_.start_call(workload_.draw_initial_call(ramp_start_time_ + ramp_duration_ + kExpectedStartDelay), now);
  }
  if (agent_.get_outstanding_request_count() > 0) return now + kPollInterval;
  phase_ = Phase::established;
  return kNever;
}

TimePoint CallScheduler::run_churn(TimePoint now) {
  const TimePoint limit = std::min(now, end_time_);
  while (workload_.get_next_arrival_time() <= limit) {
    const TimePoint scheduled_time = workload_.get_next_arrival_time();
    agent_.start_call(workload_.take_arrival(), scheduled_time);
    last_setup_time_ = now;
  }
  for (; get_first_time(teardowns_) <= limit; teardowns_.pop()) agent_.end_call(teardowns_.top().second);
  for (; get_first_time(teardown_fractions_) <= limit; teardown_fractions_.pop()) {
    end_random_calls(teardown_fractions_.top().second);
  }
  if (now >= end_time_) phase_ = Phase::draining;
  return std::min(
      {workload_.get_next_arrival_time(), get_first_time(teardowns_), get_first_time(teardown_fractions_), end_time_});
}

TimePoint CallScheduler::run_closed_loop(TimePoint now) {
  if (now >= end_time_) {
    phase_ = Phase::draining;
    return now;
  }
  while (workload_.get_next_arrival_time() <= now &&
         agent_.get_outstanding_setup_count() < plan_.scenario.traffic.max_outstanding_setups) {
    agent_.start_call(workload_.take_arrival(), now);
  }
  for (; teardowns_.size() > border_.initial_call_count; teardowns_.pop()) agent_.end_call(teardowns_.top().second);
  return now;
}

TimePoint CallScheduler::verify_calls(TimePoint now) {
  if (phase_ == Phase::draining && agent_.get_outstanding_request_count() == 0) {
    phase_ = Phase::verifying;
    agent_.stop_duplicates();
    unverified_calls_ = agent_.list_live_calls();
  }
  for (; !unverified_calls_.empty() && agent_.get_outstanding_request_count() < kRequestWindow;
       unverified_calls_.pop_back()) {
    agent_.verify_call(unverified_calls_.back());
  }
  const bool has_timed_out = now > std::max(agent_.get_last_response_time(), end_time_) + kFinalResponseTimeout;
  if (agent_.get_outstanding_request_count() > 0 && !has_timed_out) return now + kPollInterval;
  agent_.record_unanswered_requests();
  phase_ = Phase::finished;
  return kNever;
}

void CallScheduler::schedule_teardown(CallNumber call, std::optional<Duration> hold_time) {
  if (!hold_time) return;
  if (phase_ == Phase::establishing) {
    initial_hold_times_.emplace_back(*hold_time, call);
    return;
  }
  const TimePoint end_time = get_lab_time() + *hold_time;
  const bool is_next_event = end_time < std::min(get_first_time(teardowns_), workload_.get_next_arrival_time());
  teardowns_.emplace(end_time, call);
  if (is_next_event) timer_.schedule_at(Clock::now());
}

void CallScheduler::end_random_calls(double fraction) {
  std::vector<CallNumber> calls = agent_.list_live_calls();
  std::ranges::shuffle(calls, generator_);
  calls.resize(std::lround(fraction * static_cast<double>(calls.size())));
  for (const CallNumber call : calls) agent_.end_call(call);
}

}  // namespace pomona::lab
