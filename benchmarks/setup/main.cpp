// Measures the controllers' time per call and per snapshot, without sockets or other threads.
#include <benchmark/benchmark.h>

#include "tests/memory/call_churn.hpp"

namespace pomona::test {
namespace {

constexpr std::size_t kSetupCount = 500'000;

// Replaces kSetupCount calls of a table of state.range(0), at a virtual 50,000 per second. Then replaces the standby.
void run_churn(benchmark::State& state) {
  CallChurn churn(state.range(0), 50'000);
  const auto report_times = [&](const std::string& suffix, Duration unit) {
    state.counters["active" + suffix] = to_seconds(std::exchange(churn.active.busy_time, {})) / to_seconds(unit);
    state.counters["standby" + suffix] = to_seconds(churn.standby->busy_time) / to_seconds(unit);
  };
  churn.active.busy_time = churn.standby->busy_time = {};
  while (state.KeepRunning()) churn.run_setups(kSetupCount);
  report_times("_us_per_call", kSetupCount * 1us);
  churn.replace_standby();
  report_times("_snapshot_ms", 1ms);
}

BENCHMARK(run_churn)->Arg(120'000)->Arg(1'200'000)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pomona::test
