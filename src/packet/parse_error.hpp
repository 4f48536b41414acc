#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <cstdint>
#include <string_view>

#include "common/result.hpp"

namespace pomona::packet {

// Why a parser rejected its input.
BOOST_DEFINE_FIXED_ENUM_CLASS(ParseError, std::uint8_t, truncated_ethernet, unsupported_ether_type, truncated_arp,
                              unsupported_arp, truncated_ipv4, invalid_ipv4_header, invalid_ipv4_checksum,
                              ipv4_fragment, unsupported_ip_protocol, truncated_udp, invalid_udp_checksum,
                              truncated_rtp, invalid_rtp_version, invalid_rtp_padding, truncated_telephone_event,
                              truncated_rtcp, invalid_rtcp_header, truncated_tunnel, invalid_tunnel_header,
                              invalid_probe, invalid_tag)

// Returns the enumerator's name, for use as a metric label.
inline std::string_view to_string(ParseError error) { return boost::describe::enum_to_string(error, "unknown"); }

// A value, whose spans point into the parser's input, or a ParseError.
//
// This is not tl::expected, which GCC 12 keeps in memory and copies with loads that stall on the narrower stores
// before them. See journal/packet-parsing.md.
template <typename Value>
class Parsed {
 public:
  Parsed(Value value) : value_(value), has_value_(true) {}
  Parsed(tl::unexpected<ParseError> error) : error_(error.value()) {}

  bool has_value() const { return has_value_; }
  explicit operator bool() const { return has_value_; }
  ParseError error() const { return error_; }

  Value& operator*() { return value_; }
  const Value& operator*() const { return value_; }
  Value* operator->() { return &value_; }
  const Value* operator->() const { return &value_; }

  Value value() const {
    check_invariant(has_value_, "the input was parsed");
    return value_;
  }

 private:
  Value value_{};
  ParseError error_{};
  // GCC 12 keeps a const object in memory unless it has a mutable member.
  mutable bool has_value_ = false;
};

}  // namespace pomona::packet
