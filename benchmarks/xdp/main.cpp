// Measures a relay's data plane on a veth in native XDP mode, in a network namespace of its own. The streams of all
// legs arrive in random order at a fixed total rate, with UDP checksums, and every forwarded packet is checked.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "common/cpu_time.hpp"
#include "dataplane/dataplane.hpp"
#include "lab/bridge/veth_feeder.hpp"
#include "tests/dataplane/test_network.hpp"
#include "tests/support/bridge_namespace.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::size_t kRtpSize = packet::kRtpHeaderSize + kAudioSize;
// The first packets of all streams need the worker, which cannot keep up with them.
constexpr Duration kWarmUpDuration = 3s;

struct Options {
  std::uint32_t leg_count = 120'000;
  double packets_per_s = 600'000;
  double duration_s = 3;
  bool forwards_in_kernel = true;
  bool is_direct = false;
  bool has_adjacent_slots = false;
};

// The SBC and the engine. Packet N belongs to stream N % stream count, and has N at the end of its payload.
class Hosts {
 public:
  Hosts(const Options& options, std::span<const std::uint32_t> slots, auto& feeder)
      : packets_per_s_(options.packets_per_s),
        queue_(feeder.get_queue(0)),
        get_poll_time_([&feeder] { return feeder.get_poll_time(); }) {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      if (options.is_direct) {
        streams_.push_back({slots[index], false, slots[index ^ 1]});
      } else {
        streams_.insert(streams_.end(), {{slots[index], false}, {slots[index], true, slots[index]}});
      }
    }
    std::ranges::shuffle(streams_, std::mt19937{std::random_device{}()});
  }

  // Returns the number of packets that it sent, and of those that came back correctly rewritten.
  std::pair<std::uint64_t, std::uint64_t> exchange_packets(Duration duration) {
    const std::uint64_t first_number = sent_count_;
    const std::uint64_t end_number = first_number + packets_per_s_ * to_seconds(duration);
    std::uint64_t correct_count = 0;
    batch_poll_ns_.clear();
    for (TimePoint send_time = Clock::now();
         correct_count < end_number - first_number && Clock::now() < send_time + 50ms;) {
      const std::uint64_t batch_end = std::min<std::uint64_t>(sent_count_ + lab::kFeederBatchSize, end_number);
      if (sent_count_ < end_number && batch_end <= packets_per_s_ * to_seconds(Clock::now() - start_time_)) {
        const std::uint64_t batch_size = batch_end - sent_count_;
        const Duration initial_poll_time = get_poll_time_();
        while (sent_count_ < batch_end) write_packet(sent_count_++);
        queue_.transmit_frames();
        batch_poll_ns_.push_back(1e9 * to_seconds(get_poll_time_() - initial_poll_time) / batch_size);
        send_time = Clock::now();
      }
      for (auto frames = queue_.receive_frames(); !frames.empty(); frames = queue_.receive_frames()) {
        correct_count += std::ranges::count_if(frames, [&](Bytes frame) { return is_correct(frame, first_number); });
      }
    }
    return {end_number - first_number, correct_count};
  }

  // Per packet, over the batches of the last exchange. Steal time counts as softirq time, but affects few batches.
  double compute_median_poll_ns() {
    std::ranges::sort(batch_poll_ns_);
    return batch_poll_ns_.at(batch_poll_ns_.size() / 2);
  }

 private:
  struct Stream {
    std::uint32_t slot = 0;
    bool is_from_engine = false;
    // Of the leg whose SBC receives it. Empty if the engine does.
    std::optional<std::uint32_t> output_slot;
  };

  void write_packet(std::uint64_t number) {
    const auto [slot, is_from_engine, output_slot] = streams_[number % streams_.size()];
    const packet::RtpHeader header{.sequence_number = static_cast<std::uint16_t>(number / streams_.size()),
                                   .timestamp = static_cast<std::uint32_t>(8000 * number / packets_per_s_),
                                   .ssrc = Ssrc{slot}};
    std::array<std::uint8_t, kRtpSize> media{};
    packet::write_rtp_header(media.data(), header);
    packet::store_big_endian(&media[kRtpSize - 8], number);
    const Frame frame =
        is_from_engine ? make_engine_frame(make_leg(slot), media) : make_remote_frame(make_leg(slot), media);
    std::ranges::copy(frame, queue_.allocate_frame(frame.size()));
  }

  bool is_correct(Bytes frame, std::uint64_t first_number) const {
    const auto udp = packet::parse_udp_frame(frame);
    // ARP and probes are smaller.
    if (!udp || udp->payload.size() < kRtpSize) return false;
    const auto number = packet::load_big_endian<std::uint64_t>(frame.last(8).data());
    const auto [slot, is_from_engine, output_slot] = streams_[number % streams_.size()];
    const SetLeg leg = make_leg(output_slot.value_or(slot));
    const packet::RtpHeader header = packet::parse_rtp(frame.last(kRtpSize)).value().header;
    if (number < first_number || header.sequence_number != static_cast<std::uint16_t>(number / streams_.size()))
      return false;
    return output_slot ? udp->header.destination == leg.remote && header.ssrc == leg.ssrc
                       : packet::parse_tunnel(udp->payload).value().header.pin_token == leg.pin_token;
  }

  double packets_per_s_;
  port::Queue& queue_;
  std::function<Duration()> get_poll_time_;
  std::vector<double> batch_poll_ns_;
  std::vector<Stream> streams_;
  TimePoint start_time_ = Clock::now();
  std::uint64_t sent_count_ = 0;
};

void commit_proposals(Dataplane& dataplane, const std::stop_token& stop_token) {
  for (std::vector<Event> events; !stop_token.stop_requested(); events.clear()) {
    dataplane.poll_events(events);
    for (const Event& event : events) {
      const auto* proposal = std::get_if<MappingProposal>(&event);
      if (proposal != nullptr) dataplane.submit_command(SetMapping{proposal->slot, proposal->mapping});
    }
    dataplane.flush_commands();
    std::this_thread::sleep_for(1ms);
  }
}

bool run_benchmark(const Options& options) {
  const test::BridgeNamespace network;
  if (!network.is_available()) throw std::runtime_error("xdp_benchmark needs root");
  network.run_command(fmt::format(
      "ip link add relay up address {0} {1} type veth peer name nic {1} && ip link set nic up",
      pomona::to_string(kRelay.mac), fmt::format("numrxqueues {0} numtxqueues {0}", sysconf(_SC_NPROCESSORS_CONF))));
  const DataplaneConfig config = make_config();
  port::PortConfig port_config{.type = port::PortType::xdp,
                               .local_addresses = {config.endpoint_space.get_addresses()},
                               .interface_name = "relay",
                               .xdp_mode = port::XdpMode::native};
  if (options.forwards_in_kernel)
    port_config.forwarded_group = {kGroup, config.endpoint_space, config.get_virtual_mac()};
  const auto port = get_value_or_throw(port::open_port(port_config));
  const auto feeder = lab::open_veth_feeder("nic", 1, config.endpoint_space, /*timing_interval=*/1);
  port::Queue& queue = feeder->get_queue(0);

  std::vector<std::uint32_t> slots(config.endpoint_space.get_slot_count());
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::shuffle(slots, std::mt19937{std::random_device{}()});
  if (options.has_adjacent_slots) {
    std::erase_if(slots, [](std::uint32_t slot) { return slot / kSteeringBucketCount % 2 != 0; });
    const std::vector<std::uint32_t> first_slots = std::exchange(slots, {});
    for (const std::uint32_t slot : first_slots) slots.insert(slots.end(), {slot, slot + kSteeringBucketCount});
  }
  slots.resize(options.leg_count / 2 * 2);
  Dataplane dataplane(config, *port, Clock::now, [] {});
  dataplane.set_lease(kEpoch, TimePoint::max());
  dataplane.submit_command(SetEngine{EngineIndex{0}, kEngine.address});
  dataplane.submit_command(SetRole{true, kEpoch});
  for (std::size_t index = 0; index < slots.size(); index += 2) {
    std::array legs{make_leg(slots[index]), make_leg(slots[index + 1])};
    if (options.is_direct) connect_legs(legs[0], legs[1], legs[0].pin_token);
    for (const SetLeg& leg : legs) dataplane.submit_command(leg);
  }
  std::jthread worker([&](const std::stop_token& stop_token) { dataplane.run_worker(0, stop_token); });
  const std::jthread control(std::bind_front(commit_proposals, std::ref(dataplane)));
  std::this_thread::sleep_for(500ms);
  for (const Frame& frame : {make_arp_reply(kBorder), make_arp_reply(kEngine)}) {
    std::ranges::copy(frame, queue.allocate_frame(frame.size()));
  }
  queue.transmit_frames();

  Hosts hosts(options, slots, *feeder);
  hosts.exchange_packets(kWarmUpDuration);
  clockid_t worker_clock{};
  pthread_getcpuclockid(worker.native_handle(), &worker_clock);
  const Duration initial_poll_time = feeder->get_poll_time();
  const Duration initial_worker_time = read_cpu_time(worker_clock);
  const auto [sent_count, correct_count] = hosts.exchange_packets(from_seconds(options.duration_s));
  const double poll_ns = 1e9 * to_seconds(feeder->get_poll_time() - initial_poll_time) / correct_count;
  const double worker_ns = 1e9 * to_seconds(read_cpu_time(worker_clock) - initial_worker_time) / correct_count;
  fmt::print(
      "packets_per_s_per_core={:.0f} softirq_ns={:.0f} median_softirq_ns={:.0f} worker_ns={:.0f} lost={} of {}\n",
      1e9 / (poll_ns + worker_ns), poll_ns, hosts.compute_median_poll_ns(), worker_ns, sent_count - correct_count,
      sent_count);
  return correct_count == sent_count;
}

}  // namespace
}  // namespace pomona::dataplane

int main(int argument_count, char** arguments) try {
  pomona::dataplane::Options options;
  CLI::App app("Measures the CPU time per forwarded packet on a veth. Exits 1 if a packet is lost or wrong.");
  app.option_defaults()->always_capture_default();
  app.add_option("--legs", options.leg_count, "Size of the flow table")->check(CLI::Range(2, 393'216));
  app.add_option("--packets-per-s", options.packets_per_s, "Of all streams together")->check(CLI::Range(1e4, 1e7));
  app.add_option("--duration-s", options.duration_s, "After 3 s of warm-up")->check(CLI::Range(1, 600));
  app.add_option("--kernel-forwarding", options.forwards_in_kernel, "false: the worker forwards every packet");
  app.add_flag("--direct", options.is_direct, "Each two legs are a direct call");
  app.add_flag("--adjacent-slots", options.has_adjacent_slots, "Each two legs have consecutive slots of one bucket");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  return pomona::dataplane::run_benchmark(options) ? 0 : 1;
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
