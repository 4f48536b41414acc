// Runs every parser on the input, and checks that each result lies inside it.
#include "packet/arp.hpp"
#include "packet/icmp.hpp"
#include "packet/probe.hpp"
#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "packet/udp.hpp"

using namespace pomona;
using namespace pomona::packet;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Authenticator key("secret", kProbeKeyPurpose);
  const Bytes input(data, size);
  const auto check_bounds = [&](Bytes part) {
    check_invariant(part.size() <= size && part.data() >= data && part.data() + part.size() <= data + size,
                    "a parsed span is inside the input");
  };
  const auto check_payload = [&](const auto& parsed) {
    if (parsed) check_bounds(parsed->payload);
  };
  check_payload(parse_udp_frame(input));
  check_payload(parse_ipv4(input));
  check_payload(parse_udp({.payload = input}));
  check_payload(parse_tunnel(input));
  check_payload(parse_rtp(input));
  if (const auto compound = parse_rtcp(input)) {
    for (const RtcpPacket packet : *compound) check_bounds(packet.body);
  }
  if (const auto arp = parse_arp(input)) has_authentic_epoch(*arp, key);
  parse_echo({{.protocol = IpProtocol::icmp}, input});
  parse_telephone_event(input);
  parse_probe(input, {}, key);
  parse_probe_reply(input, {}, key);
  return 0;
}
