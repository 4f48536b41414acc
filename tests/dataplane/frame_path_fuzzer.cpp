// Drives a data plane with frames, commands and time. RelayHarness checks that every transmitted frame is well formed.
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::uint16_t kControlPort = 2223;

DataplaneConfig make_small_config() {
  DataplaneConfig config = make_config();
  config.endpoint_space.address_count = 1;
  config.endpoint_space.port_count = 128;
  config.control_ports = {kControlPort};
  config.control_sources = {{kBorder.address, 32}};
  config.hold_capacity_bytes = 4096;
  return config;
}

// Wraps `bytes` in a valid IPv4 header, which the fuzzer would rarely find by itself.
Frame make_fragment(Bytes bytes, std::uint8_t selector) {
  Frame frame(packet::kEthernetHeaderSize + packet::kIpv4HeaderSize + bytes.size());
  const packet::Ipv4Header header{.source = kBorder.address,
                                  .destination = kFirstVirtualAddress,
                                  .fragment_offset = static_cast<std::uint16_t>(selector / 2 * 8),
                                  .more_fragments = selector % 2 != 0};
  std::uint8_t* output =
      packet::write_ethernet_header(frame.data(), {kRelay.mac, kBorder.mac}, packet::EtherType::ipv4);
  std::ranges::copy(bytes, packet::write_ipv4_header(output, header, bytes.size()));
  return frame;
}

void apply_step(RelayHarness& relay, SetLeg& leg, std::uint8_t action, std::uint8_t selector, Bytes bytes) {
  switch (action) {
    case 0:
      return relay.receive_frame({bytes.begin(), bytes.end()});
    case 1:
      return relay.receive_frame(make_fragment(bytes, selector));
    case 2:
      return relay.receive_frame(make_udp_frame(kEngine, 1, {kFirstVirtualAddress, kFirstTunnelPort}, bytes));
    case 3:
      return relay.receive_frame(make_remote_frame(leg, bytes));
    case 4:
      relay.now += 1ms * (1 << selector);
      return relay.run_until_idle();
    case 5:
      leg.pin_token = PinToken{to_underlying(leg.pin_token) + 1};
      return relay.submit_command(leg);
    case 6:
      relay.commits_at_once = selector != 0;
      return;
    case 7:
      return relay.dataplane.set_lease(kEpoch, selector == 0 ? relay.now : TimePoint::max());
    case 8:
      return relay.submit_command(
          SetRole{selector > 1, kEpoch, selector == 0 ? std::optional(kPeer.mac) : std::nullopt});
    default:
      return relay.receive_frame(make_engine_frame(leg, bytes));
  }
}

void run_steps(Bytes input) {
  RelayHarness relay(make_small_config(), 1);
  SetLeg leg = make_leg(1);
  leg.payload_types.add_payload_type(101, {8000, true});
  leg.payload_types.add_payload_type(111, {48000});
  leg.remote_payload_types = leg.payload_types;
  relay.submit_command(leg);
  // Nothing that the steps send belongs to this leg.
  SetLeg other_leg = make_leg(2);
  other_leg.engine = EngineIndex{1};
  relay.submit_command(SetEngine{other_leg.engine, make_host(21).address});
  relay.submit_command(other_leg);
  relay.activate_relay();
  while (input.size() > 2) {
    const Bytes bytes = input.subspan(2, std::min<std::size_t>(input[1] + 1, input.size() - 2));
    apply_step(relay, leg, input[0] % 16, input[0] / 16, bytes);
    input = input.subspan(2 + bytes.size());
  }

  std::optional<std::uint16_t> previous_sequence;
  for (const SentDatagram& datagram : relay.sent.to_remote) {
    if (datagram.header.destination == leg.remote_rtcp) continue;
    const packet::RtpHeader header = datagram.get_rtp_header();
    check_invariant(datagram.header.destination == leg.remote && header.ssrc == leg.ssrc, "RTP stays on its leg");
    const std::uint16_t step = previous_sequence ? header.sequence_number - *previous_sequence : 1;
    check_invariant(step >= 1 && step < 3000, "the sequence number moves forward");
    previous_sequence = header.sequence_number;
  }
}

}  // namespace
}  // namespace pomona::dataplane

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pomona::dataplane::run_steps({data, size});
  return 0;
}
