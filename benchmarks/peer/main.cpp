// The client of compare.py. It prints "started" when the measured phase begins, then one JSON object per thread.
#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>
#include <future>

#include "benchmarks/peer/media_load.hpp"

namespace pomona::peer {
namespace {

boost::json::object run_thread(const ClientConfig& config, Duration warm_up_duration) {
  const auto report_start = [&] {
    if (config.thread_index == 0) std::cout << "started" << std::endl;
  };
  if (config.call_count == 0) {
    report_start();
    return {{"setup_count", count_setups(config)}};
  }
  MediaLoad load(config);
  load.exchange_media(warm_up_duration, config.window_size);
  report_start();
  const MediaResult result = load.exchange_media(config.duration, config.window_size);
  return {{"sent_count", result.sent_count},
          {"received_count", result.received_count},
          {"stale_count", result.stale_count},
          {"misdelivered_count", result.misdelivered_count},
          {"worst_gap_ms", to_milliseconds(result.worst_gap)}};
}

int run_client(int argument_count, char** arguments) {
  std::string local_address;
  std::string ng_endpoint;
  std::uint32_t duration_s = 1;
  std::uint32_t warm_up_s = 0;
  std::uint32_t call_count = 0;
  std::uint32_t window_size = 0;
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
  CLI11_PARSE(app, argument_count, arguments);

  std::array<std::future<boost::json::object>, kThreadCount> results;
  for (std::uint32_t index = 0; index < kThreadCount; ++index) {
    const ClientConfig config{parse_ipv4_address(local_address).value(),
                              parse_endpoint(ng_endpoint).value(),
                              std::chrono::seconds(duration_s),
                              call_count / kThreadCount,
                              window_size / kThreadCount,
                              index};
    results[index] = std::async(std::launch::async, run_thread, config, std::chrono::seconds(warm_up_s));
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
