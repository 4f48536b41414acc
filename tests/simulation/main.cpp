#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "tests/simulation/seed_runner.hpp"

int main(int argument_count, char** arguments) {
  using namespace pomona::simulation;
  CLI::App app("Runs the production state machines under seeded random faults in virtual time.");
  RunnerConfig config{.job_count = std::thread::hardware_concurrency()};
  app.add_option("--seed", config.first_seed, "First seed")->capture_default_str();
  app.add_option("--count", config.seed_count, "Number of seeds; a single seed prints its trace")
      ->capture_default_str();
  app.add_option("--jobs", config.job_count, "Number of processes")->check(CLI::PositiveNumber);
  std::int64_t cpu_timeout_s = config.cpu_timeout / std::chrono::seconds(1);
  app.add_option("--cpu-timeout-s", cpu_timeout_s, "A seed that needs more CPU time fails")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  std::string episode_name;
  app.add_option("--episode", episode_name, "Run only episodes of this kind")
      ->check(CLI::IsMember(list_episode_names()));
  RunOptions options;
  app.add_flag("--http-only", options.is_http_only, "Make no ng calls");
  app.add_flag("--no-direct-calls", options.omits_direct_calls, "Keep every call on an engine");
  app.add_flag("--basic-faults", options.has_only_basic_faults, "Draw only basic faults, and a guard in most seeds");
  app.add_flag("--no-claims", options.omits_claims, "Let each group take only the calls of its own SBC");
  app.add_option("--groups", options.group_count, "Number of groups; default: drawn")->check(CLI::Range(1, 32));
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  config.cpu_timeout = std::chrono::seconds(cpu_timeout_s);
  options.prints_trace = config.seed_count == 1;

  const RunTotals totals = run_seeds(config, [&](std::uint64_t seed) { return run_seed(seed, episode_name, options); });
  fmt::print("checked {} packets\nseeds: {} passed, {} failed\n", totals.packet_count,
             config.seed_count - totals.failure_count, totals.failure_count);
  return totals.failure_count == 0 ? 0 : 1;
}
