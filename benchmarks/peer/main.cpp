// The client of compare.py and engine_failure.py. It prints "started" when the measured phase begins, then one JSON
// object per thread.
#include <poll.h>

#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>
#include <future>

#include "benchmarks/peer/media_load.hpp"

namespace pomona::peer {
namespace {

boost::json::object run_thread(const ClientConfig& config, Duration warm_up_duration, bool waits_for_input) {
  const auto report_start = [&] {
    if (config.thread_index == 0) std::cout << "started" << std::endl;
  };
  if (config.call_count == 0) {
    report_start();
    return {{"setup_count", count_setups(config)}};
  }
  MediaLoad load(config);
  load.exchange_media(warm_up_duration, config.window_size);
  if (waits_for_input) {
    std::cout << "ready\n" << std::flush;
    for (pollfd input{STDIN_FILENO, POLLIN}; poll(&input, 1, 0) == 0;) load.exchange_media(200ms, config.window_size);
  }
  report_start();
  const MediaResult result = load.exchange_media(config.duration, config.window_size);
  boost::json::array miss_times_ms;
  if (const auto& times = result.miss_times) {
    miss_times_ms = {to_milliseconds(times->first.time_since_epoch()),
                     to_milliseconds(times->second.time_since_epoch())};
  }
  return {{"sent_count", result.sent_count},
          {"received_count", result.received_count},
          {"stale_count", result.stale_count},
          {"misdelivered_count", result.misdelivered_count},
          {"miss_times_ms", miss_times_ms},
          {"worst_delay_ms", to_milliseconds(result.worst_delay)},
          {"worst_gap_ms", to_milliseconds(result.worst_gap)}};
}

// The other threads may be waiting for input.
boost::json::object run_thread_or_exit(const ClientConfig& config, Duration warm_up_duration, bool waits_for_input) {
  try {
    return run_thread(config, warm_up_duration, waits_for_input);
  } catch (const std::exception& error) {
    fmt::print(stderr, "peer_client: {}\n", error.what());
    std::_Exit(1);
  }
}

int run_client(int argument_count, char** arguments) {
  std::string local_address;
  std::string ng_endpoint;
  std::uint32_t duration_s = 1;
  std::uint32_t warm_up_s = 0;
  std::uint32_t call_count = 0;
  std::uint32_t window_size = 0;
  std::uint32_t packet_interval_ms = 20;
  bool waits_for_input = false;
  CLI::App app("Loads an ng media relay. compare.py runs it.");
  app.add_option("--local-address", local_address)->required()->check(CLI::ValidIPV4);
  app.add_option("--ng", ng_endpoint, "ADDRESS:PORT")->required()->check([](const std::string& text) {
    const Result<Endpoint> endpoint = parse_endpoint(text);
    return endpoint ? "" : endpoint.error();
  });
  app.add_option("--duration-s", duration_s)->check(CLI::Range(1, 600));
  app.add_option("--warm-up-s", warm_up_s, "Media before the measured phase")->check(CLI::Range(0, 600));
  app.add_option("--calls", call_count, "Calls with media. Without it, measures setups")->check(CLI::Range(4, 7500));
  app.add_option("--window", window_size, "Setups or packets in flight. Without it, media is sent in real time")
      ->check(CLI::Range(4, 65536));
  app.add_option("--packet-interval-ms", packet_interval_ms, "Of each stream")->check(CLI::Range(20, 10000));
  app.add_flag("--wait-for-input", waits_for_input,
               "Each thread prints \"ready\", and warms up until standard input ends");
  CLI11_PARSE(app, argument_count, arguments);

  std::array<std::future<boost::json::object>, kThreadCount> results;
  for (std::uint32_t index = 0; index < kThreadCount; ++index) {
    const ClientConfig config{parse_ipv4_address(local_address).value(),
                              parse_endpoint(ng_endpoint).value(),
                              std::chrono::seconds(duration_s),
                              call_count / kThreadCount,
                              window_size / kThreadCount,
                              index,
                              std::chrono::milliseconds(packet_interval_ms)};
    results[index] =
        std::async(std::launch::async, run_thread_or_exit, config, std::chrono::seconds(warm_up_s), waits_for_input);
  }
  for (auto& result : results) std::cout << result.get() << std::endl;
  return 0;
}

}  // namespace
}  // namespace pomona::peer

int main(int argument_count, char** arguments) {
  try {
    return pomona::peer::run_client(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "peer_client: {}\n", error.what());
    return 1;
  }
}
