// The ng requests and replies of load calls, with the keys that examples/pomona.cfg makes Kamailio send.
#pragma once

#include "lab/border/call_messages.hpp"

namespace pomona::lab {

// The SIP message that causes a request.
enum class SipMessage : std::uint8_t { invite, ringing, success, failure, bye };

// Identifies a request and its copies.
enum class NgCookie : std::uint64_t {};

struct NgReply {
  NgCookie cookie{};
  // The HTTP status with the same meaning.
  unsigned status = 0;
  // From the SDP.
  std::optional<Endpoint> virtual_endpoint;
  std::uint16_t engine_index = CallRecord::kNoEngine;
};

constexpr NgCookie make_cookie(CallNumber call, SipMessage message) {
  return NgCookie{std::uint64_t{to_underlying(call)} << 8 | to_underlying(message)};
}

constexpr SipMessage get_sip_message(NgCookie cookie) { return static_cast<SipMessage>(cookie); }

std::string format_ng_call_id(const CallProfile& profile);

// `endpoints` has the caller's and the callee's.
std::string format_ng_request(SipMessage message, const CallProfile& profile, Signaling signaling,
                              std::span<const Endpoint> endpoints);

// Returns nullopt if `datagram` has no cookie of this lab.
std::optional<NgReply> parse_ng_reply(std::string_view datagram);

}  // namespace pomona::lab
