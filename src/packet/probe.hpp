// Authenticated health probes between a relay and an engine.
//
// These functions read and write a whole UDP payload, tunnel header included. `source` is the packet's IPv4 source
// address; the tag covers it, so that a recorded packet is invalid from any other address.
#pragma once

#include "common/cluster_secret.hpp"
#include "packet/tunnel.hpp"

namespace pomona::packet {

// The `purpose` of the Authenticator for probes and replies.
inline constexpr std::string_view kProbeKeyPurpose = "probe";
// Equal, so that a reply cannot amplify traffic.
inline constexpr std::size_t kProbeSize = 64;
inline constexpr std::size_t kProbeReplySize = kProbeSize;

// The fields of a probe that its reply repeats.
struct ProbeEcho {
  EngineIndex engine{};
  std::uint64_t sequence_number = 0;
  Incarnation relay_incarnation{};

  bool operator==(const ProbeEcho&) const = default;
};

struct Probe {
  GroupId group{};
  Epoch epoch{};
  ProbeEcho echo;
  bool is_active = false;

  bool operator==(const Probe&) const = default;
};

struct ProbeReply {
  GroupId group{};
  // Highest epoch that the engine has seen for `group`.
  Epoch epoch{};
  ProbeEcho echo;
  Incarnation engine_incarnation{};
  std::uint64_t consumed_packet_count = 0;
  // The engine has sent no media to `group` for at least this many seconds. 0 makes no statement.
  std::uint16_t media_outage_s = 0;

  bool operator==(const ProbeReply&) const = default;
};

void write_probe(std::uint8_t* output, const Probe& probe, Ipv4Address source, const Authenticator& key);
void write_probe_reply(std::uint8_t* output, const ProbeReply& reply, Ipv4Address source, const Authenticator& key);

// Both verify the tag.
Parsed<Probe> parse_probe(Bytes udp_payload, Ipv4Address source, const Authenticator& key);
Parsed<ProbeReply> parse_probe_reply(Bytes udp_payload, Ipv4Address source, const Authenticator& key);

}  // namespace pomona::packet
