#include "tests/simulation/seed_runner.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <csignal>
#include <cstring>
#include <map>

#include "port/descriptor.hpp"

namespace pomona::simulation {
namespace {

constexpr std::uint64_t kProgressInterval = 500;

using Counter = std::atomic<std::uint64_t>;

// The start of the shared memory. The current seed of each job follows it.
struct SharedCounters {
  Counter next_seed;
  Counter failure_count;
  Counter packet_count;
};

class SeedRunner {
 public:
  SeedRunner(const RunnerConfig& config, const std::function<RunResult(std::uint64_t)>& run_one_seed)
      : config_(config), run_one_seed_(run_one_seed) {}

  RunTotals run_jobs() {
    counters_.next_seed = config_.first_seed;
    for (unsigned job = 0; job < config_.job_count; ++job) start_job(job);
    while (!jobs_.empty()) {
      int status = 0;
      const auto job = jobs_.extract(port::check_system_call(wait(&status), "wait for a job"));
      if (!job || current_seeds_[job.mapped()] >= get_end_seed()) continue;
      report_failure(current_seeds_[job.mapped()], describe_exit(status));
      start_job(job.mapped());
    }
    return {counters_.failure_count, counters_.packet_count};
  }

 private:
  std::uint64_t get_end_seed() const { return config_.first_seed + config_.seed_count; }

  void start_job(unsigned job) {
    std::fflush(nullptr);
    const pid_t pid = port::check_system_call(fork(), "start a job");
    if (pid == 0) run_job(current_seeds_[job]);
    jobs_[pid] = job;
  }

  [[noreturn]] void run_job(Counter& seed) noexcept {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const itimerval timer{.it_value = {config_.cpu_timeout / 1s, config_.cpu_timeout % 1s / 1us}};
    while ((seed = counters_.next_seed++) < get_end_seed()) {
      if (seed > config_.first_seed && (seed - config_.first_seed) % kProgressInterval == 0) {
        fmt::print(stderr, "reached seed {}\n", seed.load());
      }
      setitimer(ITIMER_PROF, &timer, nullptr);
      const RunResult result = run_one_seed_(seed);
      counters_.packet_count += result.packet_count;
      if (!result.violation.empty()) report_failure(seed, fmt::format("{}: {}", result.episode_name, result.violation));
    }
    std::fflush(nullptr);
    std::_Exit(0);
  }

  std::string describe_exit(int status) const {
    if (!WIFSIGNALED(status)) return fmt::format("its process exited with status {}", WEXITSTATUS(status));
    if (WTERMSIG(status) != SIGPROF) return fmt::format("its process ended with SIG{}", sigabbrev_np(WTERMSIG(status)));
    return fmt::format("it did not end within {} s of CPU time", to_seconds(config_.cpu_timeout));
  }

  void report_failure(std::uint64_t seed, std::string_view description) {
    ++counters_.failure_count;
    fmt::print(stderr, "--seed {} fails: {}\n", seed, description);
  }

  const RunnerConfig& config_;
  const std::function<RunResult(std::uint64_t)>& run_one_seed_;
  boost::interprocess::mapped_region memory_ =
      boost::interprocess::anonymous_shared_memory(sizeof(SharedCounters) + config_.job_count * sizeof(Counter));
  SharedCounters& counters_ = *new (memory_.get_address()) SharedCounters{};
  Counter* current_seeds_ = new (&counters_ + 1) Counter[config_.job_count]{};
  std::map<pid_t, unsigned> jobs_;
};

}  // namespace

RunTotals run_seeds(const RunnerConfig& config, const std::function<RunResult(std::uint64_t seed)>& run_one_seed) {
  return SeedRunner(config, run_one_seed).run_jobs();
}

}  // namespace pomona::simulation
