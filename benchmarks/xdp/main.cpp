// Measures the AF_XDP port on veth pairs and a bridge, in a network namespace of its own. Generators keep each relay
// queue saturated through a bounded window; the relay verifies each frame, rewrites its headers and returns it.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <future>

#include "common/cpu_time.hpp"
#include "guard/kernel_guard.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

constexpr std::uint64_t kWindowSize = 1024;
constexpr std::size_t kGeneratorsPerQueue = 2;
constexpr Duration kDrainTime = 200ms;

// Returns the forwarded frames per second of this thread's CPU time.
double run_relay_queue(port::Queue& queue, TimePoint end_time) {
  std::uint64_t frame_count = 0;
  while (Clock::now() < end_time + kDrainTime) {
    const auto frames = queue.receive_frames();
    for (const Bytes frame : frames) {
      const auto [input, payload] = packet::parse_udp_frame(frame).value();
      const packet::UdpFrameHeader header{
          {input.ethernet.source, input.ethernet.destination}, input.destination, input.source, 1};
      const MutableBytes output(port::allocate_frame_or_transmit(queue, frame.size()), frame.size());
      std::ranges::copy(payload, packet::write_udp_frame_header(output.data(), header, payload.size()));
      packet::set_udp_checksum(output.last(packet::kUdpHeaderSize + payload.size()), kVirtualAddress, kHostAddress);
    }
    queue.transmit_frames();
    frame_count += frames.size();
    if (frames.empty()) queue.wait_for_frames(10ms);
  }
  return frame_count / to_seconds(read_cpu_time(CLOCK_THREAD_CPUTIME_ID));
}

// Returns the number of frames that did not come back intact.
std::uint64_t run_generator(port::Queue& queue, const Frame& frame, TimePoint end_time) {
  std::uint64_t outstanding_count = 0;
  for (TimePoint now = Clock::now(); now < end_time + kDrainTime; now = Clock::now()) {
    for (auto frames = queue.receive_frames(); !frames.empty(); frames = queue.receive_frames()) {
      outstanding_count -=
          std::ranges::count_if(frames, [](Bytes reply) { return packet::parse_udp_frame(reply).has_value(); });
    }
    if (now < end_time)
      send_frames(queue, std::vector(kWindowSize - std::exchange(outstanding_count, kWindowSize), frame));
    std::this_thread::sleep_for(500us);
  }
  return outstanding_count;
}

bool run_benchmark(std::size_t queue_count, Duration duration, bool has_guard) {
  const BridgeNamespace bridge;
  if (!bridge.is_available()) {
    fmt::print(stderr, "xdp_benchmark needs root\n");
    return false;
  }
  bridge.add_interface("relay", 4);
  const auto relay = bridge.open_port("relay", kVirtualAddress, queue_count);
  const TemporaryDirectory directory;
  std::optional<guard::KernelGuard> guard;
  if (has_guard)
    guard.emplace(guard::GuardConfig{{"relay-port"}, {{kGroup, {kVirtualAddress}}}, directory.get_path() / "state"});
  send_frames(relay->get_queue(0), {build_announcement({packet::kBroadcastMac, relay->get_mac_address()}, 1)});
  std::vector<std::unique_ptr<port::Port>> hosts(queue_count * kGeneratorsPerQueue);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    bridge.add_interface(fmt::format("host{}", index));
    hosts[index] = bridge.open_port(fmt::format("host{}", index), kHostAddress);
  }

  const TimePoint end_time = Clock::now() + duration;
  std::vector<std::future<double>> rates(queue_count);
  for (std::size_t index = 0; index < queue_count; ++index) {
    rates[index] = std::async(std::launch::async, run_relay_queue, std::ref(relay->get_queue(index)), end_time);
  }
  std::vector<std::future<std::uint64_t>> loss_counts(hosts.size());
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const Frame frame = build_host_frame({relay->get_mac_address(), hosts[index]->get_mac_address()}, 2 * index);
    loss_counts[index] =
        std::async(std::launch::async, run_generator, std::ref(hosts[index]->get_queue(0)), frame, end_time);
  }
  double rate_sum = 0;
  for (auto& rate : rates) rate_sum += rate.get();
  std::uint64_t lost_count = 0;
  for (auto& loss_count : loss_counts) lost_count += loss_count.get();
  // /proc/net/dev follows the network namespace. Its 13th field is the transmit drop count.
  if (lost_count != 0) bridge.run_command("awk '/:/ && $13 { print $1, $13, \"dropped by veth\" }' /proc/net/dev");
  fmt::print("packets_per_s_per_core={:.0f} lost={}\n", rate_sum / queue_count, lost_count);
  return lost_count == 0;
}

}  // namespace
}  // namespace pomona::test

int main(int argument_count, char** arguments) {
  std::size_t queue_count = 1;
  int duration_s = 2;
  bool has_guard = true;
  CLI::App app("Measures forwarding through the AF_XDP port on veth. Exits 1 if a frame is lost.");
  app.option_defaults()->always_capture_default();
  app.add_option("--queues", queue_count)->check(CLI::Range(1, 4));
  app.add_option("--duration-s", duration_s)->check(CLI::PositiveNumber);
  app.add_option("--guard", has_guard);
  CLI11_PARSE(app, argument_count, arguments);
  return pomona::test::run_benchmark(queue_count, std::chrono::seconds(duration_s), has_guard) ? 0 : 1;
}
