// Measures a segment under a relay group's traffic pattern: hosts send paced frames to a relay port, which sends each
// on to another host. Every frame's destination queue, sequence number and last byte are checked.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <future>

#include "common/cpu_time.hpp"
#include "lab/segment/segment.hpp"
#include "packet/arp.hpp"

namespace pomona::lab {
namespace {

constexpr Ipv4Address kVirtualAddress{0xc6120101};
constexpr Ipv4Address kHostAddress{0xc6120201};
constexpr MacAddress kRelayMac = {2, 1, 0, 0, 0, 0};
constexpr Epoch kEpoch{1};
// Gives 224-byte frames: the mean of G.711 with and without the tunnel header.
constexpr std::size_t kPayloadSize = 182;
constexpr Duration kHostInterval = 500us;
constexpr std::uint64_t kLatencySampleInterval = 101;
// Loss counts from the start, latency only after this time.
constexpr Duration kWarmUpTime = 500ms;
constexpr Duration kDrainTime = 300ms;

struct Options {
  double relay_frames_per_s = 12e6;
  double duration_s = 3;
  std::size_t segment_thread_count = 6;
  std::size_t relay_queue_count = 3;
  std::size_t engine_count = 20;
  std::size_t border_count = 4;
  int batch_interval_us = SegmentConfig{}.batch_interval / 1us;
  std::size_t max_datagram_size = port::kDefaultDatagramSize;
  std::string transport = "shared_memory";
};

struct Payload {
  std::uint64_t sequence_number;
  TimePoint send_time;
  MacAddress destination;
};

struct Measurement {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t incorrect_count = 0;
  double cpu_s = 0;
  std::vector<Duration> latencies;
};

// Calls `run_round` once per `interval` until `end_time`, and returns the thread's CPU time in seconds.
double run_rounds(Duration interval, TimePoint end_time, const std::function<void(TimePoint)>& run_round) {
  for (TimePoint now = Clock::now(); now < end_time; now = Clock::now()) {
    run_round(now);
    std::this_thread::sleep_until(now + interval);
  }
  return to_seconds(read_cpu_time(CLOCK_THREAD_CPUTIME_ID));
}

Measurement run_relay_queue(port::Port& relay, std::size_t queue_index, TimePoint end_time) {
  port::Queue& queue = relay.get_queue(queue_index);
  const std::uint32_t queue_count = relay.get_queue_count();
  Measurement result;
  result.cpu_s = run_rounds(kHostInterval / 2, end_time + kDrainTime, [&](TimePoint) {
    for (auto frames = queue.receive_frames(); !frames.empty(); frames = queue.receive_frames()) {
      for (const Bytes frame : frames) {
        const auto input = packet::parse_udp_frame(frame);
        if (!input || get_steering_bucket(input->header.destination.port) % queue_count != queue_index) {
          ++result.incorrect_count;
          continue;
        }
        const MacAddress destination = packet::load_mac_address(&input->payload[offsetof(Payload, destination)]);
        const packet::UdpFrameHeader header{{destination, kRelayMac},
                                            input->header.destination,
                                            input->header.source,
                                            packet::to_identification(kEpoch)};
        std::memcpy(
            packet::write_udp_frame_header(port::allocate_frame_or_transmit(queue, frame.size()), header, kPayloadSize),
            input->payload.data(), input->payload.size());
      }
      queue.transmit_frames();
    }
  });
  return result;
}

void send_frame(port::Queue& queue, const MacAddress& source, const Payload& payload) {
  const std::uint16_t port = get_tunnel_port(static_cast<LegSlot>(payload.sequence_number));
  const packet::UdpFrameHeader header{{kRelayMac, source}, {kHostAddress, port}, {kVirtualAddress, port}};
  std::uint8_t* output = packet::write_udp_frame_header(
      port::allocate_frame_or_transmit(queue, header.get_size() + kPayloadSize), header, kPayloadSize);
  std::memcpy(output, &payload, sizeof(payload));
  output[kPayloadSize - 1] = payload.sequence_number;
}

Measurement run_host(port::Port& host, MacAddress destination, double frames_per_s, TimePoint start_time,
                     TimePoint end_time) {
  port::Queue& queue = host.get_queue(0);
  const MacAddress mac_address = host.get_mac_address();
  Measurement result;
  // Order is promised per sender queue, and a steering bucket passes through one relay queue.
  std::array<std::uint64_t, kSteeringBucketCount> next_sequence_numbers{};
  const auto check_frame = [&](Bytes frame) {
    Payload payload{};
    std::memcpy(static_cast<void*>(&payload), frame.last(kPayloadSize).data(), sizeof(payload));
    std::uint64_t& next_sequence_number = next_sequence_numbers[payload.sequence_number % kSteeringBucketCount];
    result.incorrect_count += payload.sequence_number < next_sequence_number ||
                              load_mac_key(payload.destination.data()) != load_mac_key(mac_address.data()) ||
                              frame.back() != static_cast<std::uint8_t>(payload.sequence_number);
    next_sequence_number = payload.sequence_number + 1;
    if (++result.received_count % kLatencySampleInterval == 0 && payload.send_time > start_time + kWarmUpTime) {
      result.latencies.push_back(Clock::now() - payload.send_time);
    }
  };
  result.cpu_s = run_rounds(kHostInterval, end_time + kDrainTime, [&](TimePoint now) {
    const auto due_count = static_cast<std::uint64_t>((std::min(now, end_time) - start_time) / 1.0s * frames_per_s);
    for (; result.sent_count < due_count; ++result.sent_count)
      send_frame(queue, mac_address, {result.sent_count, now, destination});
    queue.transmit_frames();
    for (auto frames = queue.receive_frames(); !frames.empty(); frames = queue.receive_frames()) {
      std::ranges::for_each(frames, check_frame);
    }
  });
  return result;
}

// Opens a port and teaches the switch its address and, for the relay, the epoch.
std::unique_ptr<port::Port> attach_port(Segment& segment, const Options& options, MacAddress mac_address,
                                        std::size_t queue_count) {
  const std::size_t expected_count = segment.get_attached_queue_count() + queue_count;
  auto port = port::open_port({.queue_count = queue_count,
                               .segment = segment.get_endpoint(),
                               .mac_address = mac_address,
                               .max_datagram_size = options.max_datagram_size,
                               .transport = options.transport == "udp" ? port::SegmentTransport::udp
                                                                       : port::SegmentTransport::shared_memory})
                  .value();
  while (segment.get_attached_queue_count() < expected_count) std::this_thread::sleep_for(1ms);
  const packet::EthernetHeader ethernet{mac_address, mac_address};
  packet::write_arp_frame(port->get_queue(0).allocate_frame(packet::get_arp_frame_size(ethernet)), ethernet,
                          {{.sender_address = kVirtualAddress}, packet::ArpEpoch{.epoch = kEpoch}});
  port->get_queue(0).transmit_frames();
  return port;
}

Measurement sum_measurements(std::vector<std::future<Measurement>>& futures) {
  Measurement total;
  for (auto& future : futures) {
    const Measurement result = future.get();
    total.sent_count += result.sent_count;
    total.received_count += result.received_count;
    total.incorrect_count += result.incorrect_count;
    total.cpu_s += result.cpu_s;
    total.latencies.insert(total.latencies.end(), result.latencies.begin(), result.latencies.end());
  }
  std::ranges::sort(total.latencies);
  return total;
}

bool run_benchmark(const Options& options) {
  SegmentConfig config{
      .endpoint = {*parse_ipv4_address("127.0.0.1"), 0},
      .switch_config = {{kRelayMac}, {{GroupId{}, {kVirtualAddress, 1}}}},
      .thread_count = options.segment_thread_count,
      .relay_thread_count = std::min((options.segment_thread_count + 1) / 2, options.relay_queue_count),
      .batch_interval = options.batch_interval_us * 1us,
      .max_datagram_size = options.max_datagram_size};
  for (std::size_t index = 0; index < options.border_count + options.engine_count; ++index) {
    MacAddress mac_address = {2};
    packet::store_big_endian<std::uint32_t>(&mac_address[2], index);
    config.port_loads[mac_address] =
        options.relay_frames_per_s / 2 / (index < options.border_count ? options.border_count : options.engine_count);
  }
  Segment segment(config);
  const auto relay = attach_port(segment, options, kRelayMac, options.relay_queue_count);
  std::vector<std::unique_ptr<port::Port>> hosts;
  hosts.reserve(config.port_loads.size());
  for (const auto& [mac_address, load] : config.port_loads)
    hosts.push_back(attach_port(segment, options, mac_address, 1));
  std::this_thread::sleep_for(kDrainTime);

  const double initial_cpu_s = to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID));
  const TimePoint start_time = Clock::now();
  const TimePoint end_time = start_time + std::chrono::duration_cast<Duration>(options.duration_s * 1s);
  std::vector<std::future<Measurement>> futures;
  for (std::size_t index = 0; index < options.relay_queue_count; ++index) {
    futures.push_back(std::async(std::launch::async, run_relay_queue, std::ref(*relay), index, end_time));
  }
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    futures.push_back(std::async(std::launch::async, run_host, std::ref(*hosts[index]),
                                 hosts[(index + 1) % hosts.size()]->get_mac_address(),
                                 config.port_loads.at(hosts[index]->get_mac_address()), start_time, end_time));
  }
  const Measurement total = sum_measurements(futures);
  const double segment_cpu_s = to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID)) - initial_cpu_s - total.cpu_s;
  const auto get_latency_ms = [&](double quantile) {
    return total.latencies.empty() ? 0 : to_milliseconds(total.latencies[quantile * total.latencies.size()]);
  };
  fmt::print(
      "switched_frames_per_s={:.3g} segment_cores={:.2f} port_cores={:.2f} lost={} incorrect={} p50_ms={:.2f} "
      "p999_ms={:.2f}\n",
      segment.get_counters()[SegmentCounter::delivered_frames] / options.duration_s, segment_cpu_s / options.duration_s,
      total.cpu_s / options.duration_s, total.sent_count - total.received_count, total.incorrect_count,
      get_latency_ms(0.5), get_latency_ms(0.999));
  return total.incorrect_count == 0 && total.received_count == total.sent_count;
}

}  // namespace
}  // namespace pomona::lab

int main(int argument_count, char** arguments) {
  pomona::lab::Options options;
  CLI::App app("Measures the lab segment. Exits 1 if a frame is lost or incorrect.");
  app.option_defaults()->always_capture_default();
  const CLI::Range thread_range(1, static_cast<int>(pomona::port::kMaxQueueCount));
  app.add_option("--rate", options.relay_frames_per_s, "Frames/s into the relay; each crosses the segment twice")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.segment_thread_count)->check(thread_range);
  app.add_option("--relay-queues", options.relay_queue_count)->check(thread_range);
  app.add_option("--engines", options.engine_count)->check(CLI::Range(1, 1024));
  app.add_option("--borders", options.border_count)->check(thread_range);
  app.add_option("--batch-interval-us", options.batch_interval_us)->check(CLI::NonNegativeNumber);
  app.add_option("--datagram-size", options.max_datagram_size)
      ->check(CLI::Range(pomona::port::kMinDatagramSize, pomona::port::kMaxDatagramSize));
  app.add_option("--transport", options.transport)->check(CLI::IsMember({"shared_memory", "udp"}));
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  return pomona::lab::run_benchmark(options) ? 0 : 1;
}
