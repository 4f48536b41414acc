// The ICMP echo requests to the SBCs. Each carries its send time as a token, so a reply needs no state.
#pragma once

#include "dataplane/transmitter.hpp"
#include "packet/icmp.hpp"

namespace pomona::dataplane {

// A later reply is ignored, which makes a token harder to guess.
inline constexpr Duration kMaxEchoAge = 4s;

// Returns the time in milliseconds, plus an offset that other hosts cannot guess.
inline std::uint32_t compute_echo_token(const WorkerContext& context) {
  return static_cast<std::uint32_t>(context.now.time_since_epoch() / 1ms + to_underlying(context.config.incarnation));
}

// Returns the send time of the request that `packet` answers, rounded down to a millisecond.
inline std::optional<TimePoint> find_echo_request_time(const WorkerContext& context, const packet::Ipv4Packet& packet) {
  const std::optional<packet::Echo> echo = packet::parse_echo(packet);
  if (!echo || echo->type != packet::Echo::Type::reply || packet.header.destination != context.config.media_address) {
    return std::nullopt;
  }
  const Duration age = (compute_echo_token(context) - echo->token) * 1ms;
  if (age > kMaxEchoAge) return std::nullopt;
  return std::chrono::floor<std::chrono::milliseconds>(context.now) - age;
}

inline std::atomic<RecentRequest>& get_recent_echo_request(const WorkerContext& context, Ipv4Address address) {
  auto& requests = context.shared.recent_echo_requests;
  return requests[to_underlying(address) % requests.size()];
}

// Returns the age of any worker's latest request to `address`. After a hash collision it uses `own_request_time`.
inline Duration get_echo_request_age(const WorkerContext& context, Ipv4Address address, TimePoint own_request_time) {
  const RecentRequest request = get_recent_echo_request(context, address);
  if (request.address != address) return context.now - own_request_time;
  return abs(static_cast<std::int32_t>(compute_echo_token(context) - request.time_ms) * 1ms);
}

inline void send_echo_request(const WorkerContext& context, Transmitter& transmitter, const MacAddress& next_hop,
                              Ipv4Address address) {
  // The probe shares the queues of the media.
  const packet::Ipv4Header header{.source = context.config.media_address,
                                  .destination = address,
                                  .protocol = packet::IpProtocol::icmp,
                                  .dscp = packet::kDscpExpeditedForwarding};
  const std::uint32_t token = compute_echo_token(context);
  packet::write_echo(transmitter.allocate_ipv4(Fencing::exempt, next_hop, header, packet::kEchoSize),
                     {packet::Echo::Type::request, token});
  get_recent_echo_request(context, address) = {address, token};
}

}  // namespace pomona::dataplane
