// The CPU time and loss of two-leg PCMU calls at the real packet rate: through rtpengine alone, and behind an agent.
// The load is the same in all three, so the difference in total_cores is what the agent adds, softirq included.
#include <benchmark/benchmark.h>

#include "benchmarks/peer/signaling.hpp"
#include "tests/agent/agent_rig.hpp"

namespace pomona::test {
namespace {

enum class Path : std::uint8_t { direct, kernel, user };

constexpr std::uint32_t kSenderCount = 3;
constexpr Duration kWarmUpDuration = 1s;
constexpr Duration kDuration = 5s;

// Stream 2 * N + L is leg L of call N. Each payload starts with its stream's index and its due time.
class ForwardingLoad {
 public:
  ForwardingLoad(Path path, std::uint32_t thread_count, std::uint32_t call_count)
      : rig_(path != Path::user),
        thread_option_(fmt::format("--num-threads={}", thread_count)),
        stream_count_(2 * call_count) {
    check_invariant(path != Path::kernel || rig_.uses_kernel_forwarding(), "kernel forwarding runs as root");
    path == Path::direct ? create_direct_calls() : create_sessions();
  }

  void measure_load(benchmark::UserCounters& counters) {
    exchange_packets(kWarmUpDuration);
    const double engine_start_s = rig_.rtpengine->read_cpu_time_s();
    const std::clock_t own_start = std::clock();
    counters["loss"] = exchange_packets(kDuration);
    const double engine_time_s = rig_.rtpengine->read_cpu_time_s() - engine_start_s;
    counters["engine_cores"] = engine_time_s / to_seconds(kDuration);
    counters["total_cores"] =
        (engine_time_s + 1.0 * (std::clock() - own_start) / CLOCKS_PER_SEC) / to_seconds(kDuration);
    counters["mean_delay_ms"] = to_milliseconds(delay_sum_) / received_count_;
    if (!rig_.agent) return;
    counters["quota"] = rig_.relay.offer.quota();
    counters["longest_probe_silence_ms"] = to_milliseconds(longest_silence_);
  }

 private:
  void create_sessions() {
    rig_.engine_config.capacity = stream_count_ / 2;
    check_invariant(rig_.start_agent({"--port-max=32000", thread_option_}), "the agent becomes healthy");
    rig_.relay.handle_rtp = [this](const packet::TunnelHeader& header, const packet::RtpPacket& rtp) {
      const auto stream = packet::load_big_endian<std::uint32_t>(rtp.payload.data());
      check_invariant(header.pin_token == PinToken{1 + stream / 2} && header.leg_index != stream % 2, "P2 holds");
      count_packet(rtp);
    };
    const proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMU")});
    for (std::uint32_t index = 0; index < stream_count_ / 2; ++index)
      rig_.relay.send_message(make_session(1 + index, call, 5s));
    rig_.run_for(500ms);
  }

  void create_direct_calls() {
    rig_.start_rtpengine({"--port-max=32000", thread_option_, "--endpoint-learning=off"});
    peer::Signaling signaling({.ng_endpoint = rig_.ng_endpoint}, 3);
    for (std::uint32_t index = 0; index < stream_count_ / 2; ++index) {
      agent::CallRequest call = signaling.make_call();
      for (agent::Party& party : call.parties) party.endpoint = receiver_.get_local_endpoint();
      signaling.create_call(call, [&](peer::Endpoints pair) {
        direct_endpoints_.insert(direct_endpoints_.end(), pair.begin(), pair.end());
      });
    }
    signaling.run_until([&] { return direct_endpoints_.size() == stream_count_; });
    // As often as the mock relay receives.
    receive_timer_.schedule_every(2ms);
  }

  void count_packet(const packet::RtpPacket& rtp) {
    ++received_count_;
    delay_sum_ += Clock::now() - TimePoint(Duration(packet::load_big_endian<Duration::rep>(&rtp.payload[4])));
  }

  // Returns the fraction that was lost, or late by more than 100 ms at the end.
  double exchange_packets(Duration duration) {
    received_count_ = 0;
    delay_sum_ = {};
    longest_silence_ = {};
    const std::uint64_t packet_count = duration / 20ms * stream_count_;
    std::vector<std::jthread> senders;
    while (senders.size() < kSenderCount) {
      senders.emplace_back(&ForwardingLoad::send_packets, this, senders.size(), packet_count, Clock::now());
    }
    const auto note_silence = [&] {
      longest_silence_ = std::max(longest_silence_, Clock::now() - rig_.relay.last_progress_time);
      return false;
    };
    run_until(rig_.loop, note_silence, duration + 100ms);
    return 1 - 1.0 * received_count_ / packet_count;
  }

  void send_packets(std::uint32_t sender_index, std::uint64_t packet_count, TimePoint start_time) const {
    engine::SocketSet sockets;
    engine::SocketSet::Socket socket(sockets, {rig_.ng_endpoint.address}, {});
    for (std::uint64_t number = 0; number < packet_count; ++number) {
      const std::uint32_t stream = number % stream_count_;
      if (stream % kSenderCount != sender_index) continue;
      const TimePoint time = start_time + Duration(20ms) * std::int64_t(number) / stream_count_;
      std::this_thread::sleep_until(time);
      const std::uint32_t round = time.time_since_epoch() / 20ms;
      Buffer payload(160);
      packet::store_big_endian(payload.data(), stream);
      packet::store_big_endian(&payload[4], time.time_since_epoch().count());
      const Buffer rtp =
          make_rtp({false, 0, static_cast<std::uint16_t>(round), round * 160, Ssrc{1 + stream}}, payload);
      const packet::TunnelHeader header{
          .leg_index = static_cast<std::uint8_t>(stream % 2), .epoch = Epoch{1}, .pin_token = PinToken{1 + stream / 2}};
      if (rig_.agent) {
        socket.send_datagram({rig_.engine_config.media_address, kFirstTunnelPort}, make_tunnel_packet(header, rtp));
      } else {
        socket.send_datagram(direct_endpoints_[stream], rtp);
      }
    }
  }

  AgentRig rig_;
  std::string thread_option_;
  std::uint32_t stream_count_;
  std::uint64_t received_count_ = 0;
  Duration delay_sum_{};
  Duration longest_silence_{};
  std::vector<Endpoint> direct_endpoints_;
  engine::SocketSet sockets_;
  engine::SocketSet::Socket receiver_{sockets_, {rig_.ng_endpoint.address}, [this](const auto& datagram) {
                                        count_packet(packet::parse_rtp(datagram.bytes).value());
                                      }};
  net::Timer receive_timer_{rig_.loop, [this] {
                              while (sockets_.receive_datagrams()) continue;
                            }};
};

void forward_calls(benchmark::State& state, Path path) {
  spdlog::set_level(spdlog::level::err);
  port::reserve_descriptor_table();
  for ([[maybe_unused]] const auto iteration : state)
    ForwardingLoad(path, state.range(0), state.range(1)).measure_load(state.counters);
}

// The arguments are rtpengine's threads and the calls. With 2 threads, rtpengine saturates before the load generator
// does.
void configure_loads(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgsProduct({{4}, {400, 1000, 2000, 3000}})
      ->ArgsProduct({{2}, benchmark::CreateDenseRange(1000, 3000, 100)})
      ->Iterations(1);
}

BENCHMARK_CAPTURE(forward_calls, direct, Path::direct)->Apply(configure_loads);
BENCHMARK_CAPTURE(forward_calls, kernel, Path::kernel)->Apply(configure_loads);
BENCHMARK_CAPTURE(forward_calls, user, Path::user)->Apply(configure_loads);

}  // namespace
}  // namespace pomona::test
