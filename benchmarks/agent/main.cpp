// The agent's two parts of the gap after an engine failure, with a real rtpengine and a mock relay on loopback.
#include <benchmark/benchmark.h>

#include "tests/agent/agent_rig.hpp"
#include "tests/audio/audio_signals.hpp"

namespace pomona::test {
namespace {

void start_rig(AgentRig& rig) {
  spdlog::set_level(spdlog::level::err);
  port::reserve_descriptor_table();
  write_prompt(rig.directory.get_path() / "prompt.wav");
  check_invariant(rig.start_agent(), "the agent becomes healthy");
}

// Time from sending a batch of sessions, each with one RTP packet, until the last of them has sent audio. The
// arguments are the numbers of sessions and of prepared calls.
void time_repin(benchmark::State& state, const proto::Call& call) {
  const std::uint64_t call_count = state.range(0);
  for ([[maybe_unused]] const auto iteration : state) {
    AgentRig rig;
    rig.engine_config.capacity = 2 * call_count;
    rig.adapter_config.max_prepared_call_count = state.range(1);
    start_rig(rig);
    check_invariant(rig.wait_for_engine_calls("pomona-prepared", state.range(1)), "the capacity check ends");
    proto::RelayMessage batch;
    for (std::uint64_t pin_token = 1; pin_token <= call_count; ++pin_token)
      batch.MergeFrom(make_session(pin_token, call, 5s));

    const TimePoint start_time = Clock::now();
    rig.relay.send_message(batch);
    for (std::uint64_t pin_token = 1; pin_token <= call_count; ++pin_token) {
      rig.relay.send_rtp(pin_token, 0, {.ssrc = Ssrc{1}}, Buffer(160));
    }
    Duration longest_silence{};
    for (std::uint64_t pin_token = 1; pin_token <= call_count; ++pin_token) {
      const auto has_audio = [&] {
        longest_silence = std::max(longest_silence, Clock::now() - rig.relay.last_progress_time);
        return !rig.relay.get_stream(pin_token, call.legs_size() - 1).empty();
      };
      check_invariant(run_until(rig.loop, has_audio), "every call sends audio");
    }
    state.SetIterationTime(to_seconds(Clock::now() - start_time));
    state.counters["longest_probe_silence_ms"] = to_milliseconds(longest_silence);
  }
}

// Time for which the agent goes on reporting progress after rtpengine has stopped.
void time_detection(benchmark::State& state) {
  for ([[maybe_unused]] const auto iteration : state) {
    AgentRig rig;
    start_rig(rig);
    const TimePoint start_time = Clock::now();
    rig.rtpengine->send_signal(SIGSTOP);
    check_invariant(rig.wait_until_unhealthy(), "the agent stops reporting progress");
    state.SetIterationTime(to_seconds(rig.relay.last_progress_time - start_time));
  }
}

void configure_runs(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Unit(benchmark::kMillisecond)->Iterations(1)->Repetitions(3);
}

BENCHMARK_CAPTURE(time_repin, bridge, make_call({make_leg("PCMU"), make_leg("PCMU")}))
    ->ArgsProduct({{300}, {0, 300}})
    ->ArgsProduct({{1000}, {0, 1000}})
    ->Apply(configure_runs);
BENCHMARK_CAPTURE(time_repin, transcode, make_call({make_leg("PCMU"), make_leg("PCMA")}))
    ->Args({300, 0})
    ->Apply(configure_runs);
BENCHMARK_CAPTURE(time_repin, prompt, make_prompt_call("prompt.wav"))
    ->ArgsProduct({{300}, {0, 300}})
    ->Apply(configure_runs);
BENCHMARK(time_detection)->Apply(configure_runs);

}  // namespace
}  // namespace pomona::test
