#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <cstdint>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona::packet {

// Why a parser rejected its input. The values are 0 to kParseErrorCount - 1, so they can index an array of counters.
BOOST_DEFINE_FIXED_ENUM_CLASS(ParseError, std::uint8_t, truncated_ethernet, unsupported_ether_type, truncated_arp,
                              unsupported_arp, truncated_ipv4, invalid_ipv4_header, invalid_ipv4_checksum,
                              ipv4_fragment, unsupported_ip_protocol, truncated_udp, invalid_udp_checksum,
                              truncated_rtp, invalid_rtp_version, invalid_rtp_padding, truncated_telephone_event,
                              truncated_rtcp, invalid_rtcp_header, invalid_rtcp_padding, truncated_tunnel,
                              invalid_tunnel_header, invalid_probe, invalid_tag)

inline constexpr std::size_t kParseErrorCount =
    boost::mp11::mp_size<boost::describe::describe_enumerators<ParseError>>::value;

// Returns the enumerator's name, for use as a metric label.
inline std::string_view to_string(ParseError error) { return boost::describe::enum_to_string(error, "unknown"); }

// Spans in a parsed value point into the parser's input.
template <typename Value>
using Parsed = tl::expected<Value, ParseError>;

}  // namespace pomona::packet
