// The cost per frame of the packet functions and of the segment's switching core, with the frames in cache.
#include <benchmark/benchmark.h>

#include "lab/segment/forwarder.hpp"
#include "packet/rtp.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"

namespace pomona::packet {
namespace {

constexpr std::size_t kFrameCount = 128;
constexpr std::uint8_t kHostCount = 24;
constexpr MacAddress kRelayMac = {2, 1};
constexpr std::size_t kAudioSize = 160;

// Returns tunneled G.711 frames from a relay to kHostCount hosts.
std::vector<std::vector<std::uint8_t>> build_frames(bool has_udp_checksum) {
  std::vector<std::vector<std::uint8_t>> frames;
  for (std::uint16_t index = 0; frames.size() < kFrameCount; ++index) {
    std::array<std::uint8_t, kTunnelHeaderSize + kRtpHeaderSize + kAudioSize> payload{};
    write_rtp_header(write_tunnel_header(payload.data(), {}), {.sequence_number = index});
    const UdpFrameHeader header{{{2, 0, 0, 0, 0, static_cast<std::uint8_t>(index % kHostCount)}, kRelayMac},
                                {Ipv4Address{1}, index},
                                {Ipv4Address{2}, index}};
    frames.push_back(build_udp_frame(header, payload));
    if (!has_udp_checksum) write_udp_frame_header(frames.back().data(), header, payload.size());
  }
  return frames;
}

// Parses all layers, then writes the Ethernet, IPv4, UDP and RTP headers of a reply.
void parse_and_write_headers(benchmark::State& state) {
  const auto frames = build_frames(state.range(0) != 0);
  std::array<std::uint8_t, 64> output{};
  while (state.KeepRunningBatch(kFrameCount)) {
    for (const Bytes frame : frames) {
      const auto udp = parse_udp_frame(frame);
      check_invariant(udp.has_value(), "the frame is valid");
      const auto tunnel = parse_tunnel(udp->payload);
      check_invariant(tunnel.has_value(), "the tunnel header is valid");
      const auto rtp = parse_rtp(tunnel->payload);
      check_invariant(rtp && rtp->payload.size() == kAudioSize, "the RTP packet is valid");
      const UdpFrameHeader& input = udp->header;
      const UdpFrameHeader header{{input.ethernet.source, input.ethernet.destination}, input.destination, input.source};
      write_rtp_header(write_udp_frame_header(output.data(), header, tunnel->payload.size()), rtp->header);
      benchmark::DoNotOptimize(output);
    }
  }
}
BENCHMARK(parse_and_write_headers)->ArgName("udp_checksum")->Arg(0)->Arg(1);

struct NullSink final : lab::FrameSink {
  void deliver_frame(lab::PortIndex, std::uint32_t, Bytes) override {}
};

void switch_frames(benchmark::State& state) {
  const auto frames = build_frames(false);
  lab::Switch shared_switch({{kRelayMac}, {{GroupId{}, {Ipv4Address{1}, 1}}}}, {{GroupId{}, Epoch{1 << 16}}});
  const lab::PortIndex relay = *shared_switch.attach_port(kRelayMac);
  for (const Bytes frame : frames) {
    shared_switch.learn_address(lab::load_mac_key(frame.data()),
                                *shared_switch.attach_port(load_mac_address(frame.data()), 3), {});
  }
  NullSink sink;
  lab::Forwarder forwarder(shared_switch, sink, 1);
  while (state.KeepRunningBatch(kFrameCount)) {
    for (const Bytes frame : frames) forwarder.forward_frame(relay, frame);
  }
  check_invariant(std::cmp_equal(forwarder.get_counters()[lab::SegmentCounter::delivered_frames], state.iterations()),
                  "every frame is delivered once");
}
BENCHMARK(switch_frames);

}  // namespace
}  // namespace pomona::packet
