// IPv4 (RFC 791).
#pragma once

#include "packet/byte_order.hpp"
#include "packet/checksum.hpp"
#include "packet/parse_error.hpp"

namespace pomona::packet {

enum class IpProtocol : std::uint8_t { icmp = 1, udp = 17 };

inline constexpr std::size_t kIpv4HeaderSize = 20;
inline constexpr std::uint8_t kDscpExpeditedForwarding = 46;

struct Ipv4Header {
  Ipv4Address source{};
  Ipv4Address destination{};
  IpProtocol protocol = IpProtocol::udp;
  std::uint8_t dscp = 0;
  std::uint16_t identification = 0;
  // In bytes; a multiple of 8.
  std::uint16_t fragment_offset = 0;
  bool more_fragments = false;

  bool is_fragment() const { return more_fragments || fragment_offset != 0; }
  bool operator==(const Ipv4Header&) const = default;
};

struct Ipv4Packet {
  Ipv4Header header;
  // Excludes IPv4 options and Ethernet padding.
  Bytes payload;
};

// Returns the Identification that the guard requires of unfragmented packets from a virtual IP.
constexpr std::uint16_t to_identification(Epoch epoch) { return static_cast<std::uint16_t>(epoch); }

// Includes the options.
inline std::size_t get_ipv4_header_size(const std::uint8_t* header) { return (header[0] & 0x0fU) * 4; }

// Decodes kIpv4HeaderSize bytes without validating them, as a switch does.
[[gnu::always_inline]] inline Ipv4Header read_ipv4_header(const std::uint8_t* header) {
  const auto fragment_field = load_big_endian<std::uint16_t>(header + 6);
  return {.source = load_big_endian<Ipv4Address>(header + 12),
          .destination = load_big_endian<Ipv4Address>(header + 16),
          .protocol = IpProtocol{header[9]},
          .dscp = static_cast<std::uint8_t>(header[1] >> 2),
          .identification = load_big_endian<std::uint16_t>(header + 4),
          .fragment_offset = static_cast<std::uint16_t>(fragment_field << 3),
          .more_fragments = (fragment_field & 0x2000) != 0};
}

// Verifies the checksum of a header without options. Its words are not all 0, so their one's complement sum is 0xffff
// exactly if that divides their plain sum, in either byte order.
[[gnu::always_inline]] inline bool has_valid_checksum(const std::uint8_t* header) {
  const auto load_word = [&](std::size_t index) {
    return std::uint64_t{boost::endian::load_little_u32(header + 4 * index)};
  };
  return (load_word(0) + load_word(1) + load_word(2) + load_word(3) + load_word(4)) % 0xffff == 0;
}

// Verifies the lengths and the header checksum.
[[gnu::always_inline]] inline Parsed<Ipv4Packet> parse_ipv4(Bytes bytes) {
  if (bytes.size() < kIpv4HeaderSize) return tl::unexpected(ParseError::truncated_ipv4);
  const std::size_t total_size = load_big_endian<std::uint16_t>(&bytes[2]);
  std::size_t header_size = kIpv4HeaderSize;
  if (bytes[0] != 0x45 || total_size < header_size || total_size > bytes.size() || !has_valid_checksum(bytes.data()))
      [[unlikely]] {
    header_size = get_ipv4_header_size(bytes.data());
    if (bytes[0] >> 4 != 4 || header_size < kIpv4HeaderSize || total_size < header_size) {
      return tl::unexpected(ParseError::invalid_ipv4_header);
    }
    if (total_size > bytes.size()) return tl::unexpected(ParseError::truncated_ipv4);
    if (sum_words(bytes.first(header_size)) != 0xffff) return tl::unexpected(ParseError::invalid_ipv4_checksum);
  }
  return Ipv4Packet{read_ipv4_header(bytes.data()), bytes.subspan(header_size).first(total_size - header_size)};
}

// Writes kIpv4HeaderSize bytes, with the checksum, a TTL of 64 and, unless the packet is a fragment, DF. Returns the
// address of the payload.
[[gnu::always_inline]] inline std::uint8_t* write_ipv4_header(std::uint8_t* output, Ipv4Header header,
                                                              std::size_t payload_size) {
  const std::uint32_t fragment_field =
      header.is_fragment() ? (header.more_fragments ? 0x2000U : 0U) | header.fragment_offset / 8U : 0x4000U;
  const auto length_word =
      static_cast<std::uint32_t>(0x45U << 24 | header.dscp << 18 | (kIpv4HeaderSize + payload_size));
  const std::uint32_t fragment_word = std::uint32_t{header.identification} << 16 | fragment_field;
  const std::uint32_t protocol_word = 64U << 24 | to_underlying(header.protocol) << 16;
  const std::uint16_t checksum = ~fold_sum(std::uint64_t{length_word} + fragment_word + protocol_word +
                                           to_underlying(header.source) + to_underlying(header.destination));
  store_big_endian(output, std::uint64_t{length_word} << 32 | fragment_word);
  store_big_endian(output + 8, std::uint64_t{protocol_word | checksum} << 32 | to_underlying(header.source));
  store_big_endian(output + 16, header.destination);
  return output + kIpv4HeaderSize;
}

}  // namespace pomona::packet
