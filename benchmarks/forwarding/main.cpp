// Measures the cost per packet of one worker and of a bare forwarder, and checks every packet that they send.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "benchmarks/forwarding/forwarders.hpp"
#include "benchmarks/forwarding/transports.hpp"

namespace pomona::dataplane {
namespace {

struct Options {
  std::string transport = "segment";
  std::string forwarder = "both";
  std::uint32_t leg_count = 120'000;
  std::uint64_t packet_count = 24'000'000;
  bool has_checksums = false;
};

DataplaneConfig make_benchmark_config(const Options& options) {
  DataplaneConfig config = make_config();
  config.endpoint_space.address_count = std::max(16U, options.leg_count / 7500);
  config.emits_udp_checksums = options.has_checksums;
  return config;
}

template <typename Transport, typename Forwarder>
class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : workload_(options.leg_count, make_benchmark_config(options).endpoint_space.get_slot_count(),
                  options.has_checksums),
        forwarder_(make_benchmark_config(options), transport_.get_port(), workload_) {}

  void run_benchmark(std::uint64_t packet_count) {
    for (const Host& host : {kBorder, kEngine}) transport_.send_frame(make_arp_reply(host));
    while (poll_forwarder()) {
    }
    const Duration installation_time = busy_time_;
    forward_in_one_thread(workload_.get_stream_count());
    if constexpr (std::is_same_v<Forwarder, RelayForwarder>) {
      fmt::print("installed {} legs in {:.1f} ms\n", workload_.get_slots().size(), to_milliseconds(installation_time));
      forwarder_.start_epoch(workload_.advance_epoch());
      measure_packets("first packets of an epoch", workload_.get_stream_count());
    }
    measure_packets(Forwarder::kName, packet_count);
  }

 private:
  void measure_packets(std::string_view label, std::uint64_t packet_count) {
    busy_time_ = {};
    const TimePoint start_time = Clock::now();
    if constexpr (!std::is_same_v<Transport, BufferTransport>) {
      forward_in_three_threads(workload_.get_checked_count() + packet_count);
    } else {
      forward_in_one_thread(workload_.get_checked_count() + packet_count);
    }
    const double elapsed_ms = to_milliseconds(Clock::now() - start_time);
    const double busy_ms = to_milliseconds(busy_time_);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("{}: {:.1f} ns/packet, busy {:.0f}%, {:.2f} M packets/s checked, peak memory {} MiB\n", label,
               1e6 * busy_ms / packet_count, 100 * busy_ms / elapsed_ms, packet_count / elapsed_ms / 1e3,
               usage.ru_maxrss / 1024);
  }

  // Returns whether the forwarder had work. Commits its proposals, outside the measured time.
  bool poll_forwarder() {
    const TimePoint start_time = Clock::now();
    const bool is_busy = forwarder_.poll_queue();
    if (is_busy) busy_time_ += Clock::now() - start_time;
    forwarder_.commit_proposals();
    return is_busy;
  }

  void forward_in_one_thread(std::uint64_t end_count) {
    while (workload_.get_checked_count() < end_count) {
      if (workload_.get_checked_count() == workload_.get_written_count()) transport_.send_packets(workload_, end_count);
      poll_forwarder();
      transport_.check_packets(workload_);
    }
  }

  void forward_in_three_threads(std::uint64_t end_count) {
    const std::jthread sender([&, window_size = transport_.get_window_size()] {
      while (workload_.get_written_count() < end_count) {
        if (workload_.get_written_count() - workload_.get_checked_count() < window_size) {
          transport_.send_packets(workload_, end_count);
        }
      }
    });
    const std::jthread checker([&] {
      while (workload_.get_checked_count() < end_count) transport_.check_packets(workload_);
    });
    for (TimePoint progress_time = Clock::now(); workload_.get_checked_count() < end_count;) {
      if (poll_forwarder()) progress_time = Clock::now();
      check_invariant(Clock::now() - progress_time < 10s, "packets keep arriving");
    }
  }

  Workload workload_;
  Transport transport_;
  Forwarder forwarder_;
  Duration busy_time_{};
};

template <typename Transport>
void compare_forwarders(const Options& options) {
  if (options.forwarder != "worker") Benchmark<Transport, BareForwarder>(options).run_benchmark(options.packet_count);
  if (options.forwarder != "bare") Benchmark<Transport, RelayForwarder>(options).run_benchmark(options.packet_count);
}

}  // namespace
}  // namespace pomona::dataplane

int main(int argument_count, char** arguments) {
  using namespace pomona::dataplane;
  using enum pomona::port::SegmentTransport;
  Options options;
  CLI::App app{"Measures the packet rate of one data plane worker."};
  app.option_defaults()->always_capture_default();
  app.add_option("--transport", options.transport, "The segment port over UDP or over shared memory, or no port")
      ->check(CLI::IsMember({"segment", "shared_memory", "memory"}));
  app.add_option("--forwarder", options.forwarder, "The bare forwarder is the roofline; it ignores checksums")
      ->check(CLI::IsMember({"worker", "bare", "both"}));
  app.add_option("--legs", options.leg_count, "Legs, with two streams each")->check(CLI::Range(1000, 2'400'000));
  app.add_option("--packets", options.packet_count, "Packets to measure")->check(CLI::PositiveNumber);
  app.add_flag("--checksums", options.has_checksums, "Verify and emit UDP checksums, as on a real interface");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.transport == "segment") {
    compare_forwarders<SegmentTransport<udp>>(options);
  } else if (options.transport == "shared_memory") {
    compare_forwarders<SegmentTransport<shared_memory>>(options);
  } else {
    compare_forwarders<BufferTransport>(options);
  }
}
