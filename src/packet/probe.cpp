#include "packet/probe.hpp"

namespace pomona::packet {
namespace {

constexpr std::size_t kEngineOffset = kTunnelHeaderSize;
constexpr std::size_t kIsActiveOffset = 22;
constexpr std::size_t kMediaOutageOffset = 22;
constexpr std::size_t kSequenceNumberOffset = 24;
constexpr std::size_t kRelayIncarnationOffset = 32;
constexpr std::size_t kEngineIncarnationOffset = 40;
constexpr std::size_t kConsumedCountOffset = 48;
constexpr std::size_t kTagOffset = 56;

auto make_tag_input(const std::uint8_t* message, Ipv4Address source) {
  std::array<std::uint8_t, kTagOffset + sizeof(source)> input{};
  std::memcpy(input.data(), message, kTagOffset);
  store_big_endian(&input[kTagOffset], source);
  return input;
}

void write_common_fields(std::uint8_t* output, const TunnelHeader& header, const ProbeEcho& echo) {
  std::memset(output, 0, kProbeSize);
  write_tunnel_header(output, header);
  store_big_endian(output + kEngineOffset, echo.engine);
  store_big_endian(output + kSequenceNumberOffset, echo.sequence_number);
  store_big_endian(output + kRelayIncarnationOffset, echo.relay_incarnation);
}

// Verifies `bytes` and returns a Probe or ProbeReply with the fields that both have.
template <typename Message>
Parsed<Message> parse_common_fields(Bytes bytes, TunnelType expected_type, Ipv4Address source,
                                    const Authenticator& key) {
  const auto tunnel = parse_tunnel(bytes);
  if (!tunnel) return tl::unexpected(tunnel.error());
  if (tunnel->header.type != expected_type || bytes.size() != kProbeSize) {
    return tl::unexpected(ParseError::invalid_probe);
  }
  if (!key.verify_tag(make_tag_input(bytes.data(), source), load_big_endian<std::uint64_t>(&bytes[kTagOffset]))) {
    return tl::unexpected(ParseError::invalid_tag);
  }
  return Message{tunnel->header.group,
                 tunnel->header.epoch,
                 {load_big_endian<EngineIndex>(&bytes[kEngineOffset]),
                  load_big_endian<std::uint64_t>(&bytes[kSequenceNumberOffset]),
                  load_big_endian<Incarnation>(&bytes[kRelayIncarnationOffset])}};
}

}  // namespace

void write_probe(std::uint8_t* output, const Probe& probe, Ipv4Address source, const Authenticator& key) {
  write_common_fields(output, {.type = TunnelType::probe, .group = probe.group, .epoch = probe.epoch}, probe.echo);
  output[kIsActiveOffset] = probe.is_active ? 1 : 0;
  store_big_endian(output + kTagOffset, key.compute_tag(make_tag_input(output, source)));
}

void write_probe_reply(std::uint8_t* output, const ProbeReply& reply, Ipv4Address source, const Authenticator& key) {
  write_common_fields(output, {.type = TunnelType::probe_reply, .group = reply.group, .epoch = reply.epoch},
                      reply.echo);
  store_big_endian(output + kEngineIncarnationOffset, reply.engine_incarnation);
  store_big_endian(output + kConsumedCountOffset, reply.consumed_packet_count);
  store_big_endian(output + kMediaOutageOffset, reply.media_outage_s);
  store_big_endian(output + kTagOffset, key.compute_tag(make_tag_input(output, source)));
}

Parsed<Probe> parse_probe(Bytes udp_payload, Ipv4Address source, const Authenticator& key) {
  auto probe = parse_common_fields<Probe>(udp_payload, TunnelType::probe, source, key);
  if (probe) probe->is_active = udp_payload[kIsActiveOffset] != 0;
  return probe;
}

Parsed<ProbeReply> parse_probe_reply(Bytes udp_payload, Ipv4Address source, const Authenticator& key) {
  auto reply = parse_common_fields<ProbeReply>(udp_payload, TunnelType::probe_reply, source, key);
  if (reply) {
    reply->engine_incarnation = load_big_endian<Incarnation>(&udp_payload[kEngineIncarnationOffset]);
    reply->consumed_packet_count = load_big_endian<std::uint64_t>(&udp_payload[kConsumedCountOffset]);
    reply->media_outage_s = load_big_endian<std::uint16_t>(&udp_payload[kMediaOutageOffset]);
  }
  return reply;
}

}  // namespace pomona::packet
