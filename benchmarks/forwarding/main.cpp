// Measures one worker's cost per packet, and checks every packet that it sends.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "benchmarks/forwarding/transports.hpp"
#include "dataplane/dataplane.hpp"

namespace pomona::dataplane {
namespace {

struct Options {
  std::string transport = "segment";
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

template <typename Transport>
class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : workload_(options.leg_count, make_benchmark_config(options).endpoint_space.get_slot_count(),
                  options.has_checksums),
        dataplane_(
            make_benchmark_config(options), transport_.get_port(), [this] { return workload_.get_time(); }, [] {}) {}

  void run_benchmark(std::uint64_t packet_count) {
    install_legs();
    fmt::print("installed {} legs in {:.1f} ms\n", workload_.get_slots().size(), to_milliseconds(busy_time_));
    forward_in_one_thread(workload_.get_stream_count());

    busy_time_ = {};
    const TimePoint start_time = Clock::now();
    if constexpr (std::is_same_v<Transport, SegmentTransport>) {
      forward_in_three_threads(workload_.get_stream_count() + packet_count);
    } else {
      forward_in_one_thread(workload_.get_stream_count() + packet_count);
    }
    const double elapsed_ms = to_milliseconds(Clock::now() - start_time);
    const double busy_ms = to_milliseconds(busy_time_);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("{:.1f} ns/packet in the worker, busy {:.0f}%, {:.2f} M packets/s checked, peak memory {} MiB\n",
               1e6 * busy_ms / packet_count, 100 * busy_ms / elapsed_ms, packet_count / elapsed_ms / 1e3,
               usage.ru_maxrss / 1024);
  }

 private:
  void install_legs() {
    dataplane_.set_lease(kEpoch, TimePoint::max());
    dataplane_.submit_command(SetEngine{EngineIndex{0}, kEngine.address});
    dataplane_.submit_command(SetRole{true, kEpoch});
    for (const std::uint32_t slot : workload_.get_slots()) dataplane_.submit_command(make_leg(slot));
    for (const Host& host : {kBorder, kEngine}) transport_.send_frame(make_arp_reply(host));
    while (poll_worker()) {
    }
  }

  // Returns whether the worker had work. Commits its proposals, outside the measured time.
  bool poll_worker() {
    const TimePoint start_time = Clock::now();
    const bool is_busy = dataplane_.poll_worker(0) == Duration::zero();
    if (is_busy) busy_time_ += Clock::now() - start_time;
    events_.clear();
    dataplane_.poll_events(events_);
    for (const Event& event : events_) {
      const auto& proposal = std::get<MappingProposal>(event);
      dataplane_.submit_command(SetMapping{proposal.slot, proposal.mapping});
    }
    return is_busy;
  }

  void forward_in_one_thread(std::uint64_t end_count) {
    while (workload_.get_checked_count() < end_count) {
      if (workload_.get_checked_count() == workload_.get_written_count()) transport_.send_packets(workload_, end_count);
      poll_worker();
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
      if (poll_worker()) progress_time = Clock::now();
      check_invariant(Clock::now() - progress_time < 10s, "packets keep arriving");
    }
  }

  Workload workload_;
  Transport transport_;
  Dataplane dataplane_;
  std::vector<Event> events_;
  Duration busy_time_{};
};

}  // namespace
}  // namespace pomona::dataplane

int main(int argument_count, char** arguments) {
  using namespace pomona::dataplane;
  Options options;
  CLI::App app{"Measures the packet rate of one data plane worker."};
  app.option_defaults()->always_capture_default();
  app.add_option("--transport", options.transport)->check(CLI::IsMember({"segment", "memory"}));
  app.add_option("--legs", options.leg_count, "Legs, with two streams each")->check(CLI::Range(1000, 2'400'000));
  app.add_option("--packets", options.packet_count, "Packets to measure")->check(CLI::PositiveNumber);
  app.add_flag("--checksums", options.has_checksums, "Verify and emit UDP checksums, as on a real interface");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.transport == "segment") {
    Benchmark<SegmentTransport>(options).run_benchmark(options.packet_count);
  } else {
    Benchmark<BufferTransport>(options).run_benchmark(options.packet_count);
  }
}
