#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>
#include <vector>

#include "tests/simulation/random_run.hpp"

int main(int argument_count, char** arguments) {
  CLI::App app("Runs the production state machines under seeded random faults in virtual time.");
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  app.add_option("--seed", first_seed, "First seed")->capture_default_str();
  app.add_option("--count", seed_count, "Number of seeds; a single seed prints its trace")->capture_default_str();
  app.add_option("--jobs", job_count, "Number of threads")->check(CLI::PositiveNumber);
  std::string episode_name;
  app.add_option("--episode", episode_name, "Run only episodes of this kind")
      ->check(CLI::IsMember(pomona::simulation::list_episode_names()));
  pomona::simulation::RunOptions options;
  app.add_flag("--http-only", options.is_http_only, "Make no ng calls");
  app.add_flag("--basic-faults", options.has_only_basic_faults, "Draw only basic faults, and a guard in most seeds");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);

  std::atomic<std::uint64_t> next_seed = first_seed;
  std::atomic<std::uint64_t> failure_count = 0;
  std::atomic<std::uint64_t> packet_count = 0;
  const auto run_seeds = [&] {
    for (std::uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      const pomona::simulation::RunResult result = pomona::simulation::run_seed(seed, episode_name, options);
      packet_count += result.packet_count;
      if (seed_count == 1) fmt::print("{}", result.trace);
      if (result.violation.empty()) continue;
      ++failure_count;
      fmt::print(stderr, "--seed {} fails: {}: {}\n", seed, result.episode_name, result.violation);
    }
  };
  std::vector<std::jthread> jobs(job_count);
  for (std::jthread& job : jobs) job = std::jthread(run_seeds);
  jobs.clear();
  fmt::print("checked {} packets\nseeds: {} passed, {} failed\n", packet_count.load(), seed_count - failure_count,
             failure_count.load());
  return failure_count == 0 ? 0 : 1;
}
