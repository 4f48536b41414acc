// The CPU time to generate and to check one packet, at a border and at an engine, in memory and in virtual time.
#include <benchmark/benchmark.h>

#include "lab/traffic/border_traffic.hpp"
#include "lab/traffic/engine_traffic.hpp"

namespace pomona::lab {
namespace {

constexpr VirtualEndpointSpace kEndpoints{Ipv4Address{0xC6120100}, 16};
constexpr std::size_t kPrefetchDistance = 12;

// A border and an engine that send directly to each other. Call N has slot N at both.
class DirectCalls {
 public:
  explicit DirectCalls(std::uint32_t call_count) {
    for (std::uint32_t index = 0; index < call_count; ++index) {
      const CallProfile profile{.call = CallNumber{index}, .dtmf_per_minute = 1};
      const LegSlot slot{index};
      border_.prepare_leg(slot, profile, 0);
      sessions_.push_back(engine_.open_session(profile, {}, {}, {&slot, 1}, now_));
      engine_.send_due_packets(now_);
      const Ssrc ssrc = packet::parse_rtp(packet::parse_udp_frame(frames_.at(0))->payload)->header.ssrc;
      check_at_border();
      border_.start_leg(slot, kEndpoints.get_endpoint(slot), ssrc, now_);
    }
  }

  // Adds the time of each stage to `counters`, and returns the number of packets per stage.
  std::size_t run_tick(benchmark::UserCounters& counters) {
    now_ += 1ms;
    std::size_t packet_count = 0;
    const auto time_stage = [&](const char* name, auto run_stage) {
      const TimePoint start_time = Clock::now();
      run_stage();
      counters[name] += static_cast<double>((Clock::now() - start_time) / 1ns);
    };
    for (bool is_busy = true; is_busy;) {
      time_stage("engine_send_ns", [&] { is_busy = engine_.send_due_packets(now_) == now_; });
      packet_count += frames_.size();
      time_stage("border_check_ns", [&] { check_at_border(); });
      time_stage("border_send_ns", [&] { is_busy |= border_.send_due_packets(now_) == now_; });
      time_stage("engine_check_ns", [&] { check_at_engine(); });
    }
    return packet_count;
  }

  std::size_t count_findings() const {
    std::size_t count = 0;
    const std::string content = store_.copy_content();
    visit_records<AnomalyRecord>(content, [&](const auto&) { ++count; });
    visit_records<GapRecord>(content, [&](const auto&) { ++count; });
    return count;
  }

 private:
  MutableBytes allocate_bytes(std::size_t size) {
    return {&buffer_.at(std::exchange(used_size_, used_size_ + size)), size};
  }

  std::uint8_t* allocate_at_border(const LegRoute& route, bool is_rtcp, std::size_t size) {
    const MutableBytes bytes = allocate_bytes(size);
    const packet::TunnelType type = is_rtcp ? packet::TunnelType::rtcp : packet::TunnelType::rtp;
    tunneled_.push_back({{.type = type, .slot = *kEndpoints.find_slot(route.endpoints.remote)}, bytes});
    return bytes.data();
  }

  std::uint8_t* allocate_at_engine(const packet::TunnelHeader& tunnel, std::size_t size) {
    Endpoint endpoint = kEndpoints.get_endpoint(tunnel.slot);
    endpoint.port += tunnel.type == packet::TunnelType::rtcp ? 1 : 0;
    const packet::UdpFrameHeader header{.source = endpoint, .destination = endpoint};
    return packet::write_udp_frame_header(frames_.emplace_back(allocate_bytes(header.get_size() + size)).data(), header,
                                          size);
  }

  void check_at_border() {
    border_.receive_frames(frames_, now_, {});
    frames_.clear();
    used_size_ = 0;
  }

  void check_at_engine() {
    const auto get_session = [&](std::size_t index) -> auto& {
      return sessions_[to_underlying(tunneled_[index].header.slot)];
    };
    for (std::size_t index = 0; index < tunneled_.size(); ++index) {
      if (index + kPrefetchDistance < tunneled_.size()) engine_.prefetch_leg(get_session(index + kPrefetchDistance), 0);
      engine_.receive_packet(get_session(index), tunneled_[index], now_);
    }
    tunneled_.clear();
    used_size_ = 0;
  }

  TimePoint now_{1h};
  std::vector<std::uint8_t> buffer_ = std::vector<std::uint8_t>(1 << 20);
  std::size_t used_size_ = 0;
  std::vector<MutableBytes> frames_;
  std::vector<packet::TunnelPacket> tunneled_;
  RecordStore store_;
  BorderTraffic border_{kEndpoints, 1, store_, std::bind_front(&DirectCalls::allocate_at_border, this)};
  EngineTraffic engine_{0, 2, store_, std::bind_front(&DirectCalls::allocate_at_engine, this)};
  std::vector<LoadSession> sessions_;
};

void exchange_packets(benchmark::State& state) {
  DirectCalls calls(state.range(0));
  benchmark::UserCounters warmup_counters;
  for (int tick = 0; tick < 100; ++tick) calls.run_tick(warmup_counters);
  std::size_t packet_count = 0;
  while (state.KeepRunning()) packet_count += calls.run_tick(state.counters);
  for (auto& [name, counter] : state.counters) counter.value /= static_cast<double>(packet_count);
  if (calls.count_findings() != 0) state.SkipWithError("the checker recorded an anomaly or a gap");
}

BENCHMARK(exchange_packets)->Arg(6000)->Arg(30'000)->Arg(120'000);

}  // namespace
}  // namespace pomona::lab
