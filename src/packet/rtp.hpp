// RTP (RFC 3550 section 5) and its telephone events (RFC 4733).
#pragma once

#include "common/bytes.hpp"
#include "packet/byte_order.hpp"
#include "packet/parse_error.hpp"

namespace pomona::packet {

inline constexpr std::size_t kRtpHeaderSize = 12;

struct RtpHeader {
  bool marker = false;
  std::uint8_t payload_type = 0;
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
  Ssrc ssrc{};

  bool operator==(const RtpHeader&) const = default;
};

struct RtpPacket {
  RtpHeader header;
  // Excludes the CSRC list, the header extension and the padding.
  Bytes payload;
};

// Reads kRtpHeaderSize bytes, and validates nothing.
[[gnu::always_inline]] inline RtpHeader read_rtp_header(const std::uint8_t* bytes) {
  return {.marker = (bytes[1] & 0x80) != 0,
          .payload_type = static_cast<std::uint8_t>(bytes[1] & 0x7f),
          .sequence_number = load_big_endian<std::uint16_t>(&bytes[2]),
          .timestamp = load_big_endian<std::uint32_t>(&bytes[4]),
          .ssrc = load_big_endian<Ssrc>(&bytes[8])};
}

[[gnu::always_inline]] inline Parsed<RtpPacket> parse_rtp(Bytes bytes) {
  if (bytes.size() < kRtpHeaderSize) return tl::unexpected(ParseError::truncated_rtp);
  std::size_t header_size = kRtpHeaderSize;
  std::size_t padding_size = 0;
  if (const std::uint8_t flags = bytes[0]; flags != 0x80) [[unlikely]] {
    if (flags >> 6 != 2) return tl::unexpected(ParseError::invalid_rtp_version);
    header_size += 4 * (flags & 0x0fU);
    if ((flags & 0x10) != 0) {
      if (bytes.size() < header_size + 4) return tl::unexpected(ParseError::truncated_rtp);
      header_size += 4 + 4 * load_big_endian<std::uint16_t>(&bytes[header_size + 2]);
    }
    if (bytes.size() < header_size) return tl::unexpected(ParseError::truncated_rtp);
    if ((flags & 0x20) != 0) {
      padding_size = bytes.back();
      if (padding_size == 0 || padding_size > bytes.size() - header_size) {
        return tl::unexpected(ParseError::invalid_rtp_padding);
      }
    }
  }
  return RtpPacket{read_rtp_header(bytes.data()),
                   bytes.subspan(header_size, bytes.size() - header_size - padding_size)};
}

// Replaces the fields of `header` in an existing packet. Its CSRC list, extension and padding stay.
inline void rewrite_rtp_header(std::uint8_t* packet, RtpHeader header) {
  packet[1] = (header.marker ? 0x80 : 0) | header.payload_type;
  store_big_endian(packet + 2, header.sequence_number);
  store_big_endian(packet + 4, header.timestamp);
  store_big_endian(packet + 8, header.ssrc);
}

// Writes kRtpHeaderSize bytes and returns the address of the payload.
inline std::uint8_t* write_rtp_header(std::uint8_t* output, RtpHeader header) {
  output[0] = 0x80;
  rewrite_rtp_header(output, header);
  return output + kRtpHeaderSize;
}

inline constexpr std::size_t kTelephoneEventSize = 4;

struct TelephoneEvent {
  std::uint8_t code = 0;
  bool is_end = false;
  // In -dBm0, 0 to 63.
  std::uint8_t volume = 0;
  // In timestamp units since the start of the event.
  std::uint16_t duration = 0;

  bool operator==(const TelephoneEvent&) const = default;
};

inline Parsed<TelephoneEvent> parse_telephone_event(Bytes payload) {
  if (payload.size() < kTelephoneEventSize) return tl::unexpected(ParseError::truncated_telephone_event);
  return TelephoneEvent{payload[0], (payload[1] & 0x80) != 0, static_cast<std::uint8_t>(payload[1] & 0x3f),
                        load_big_endian<std::uint16_t>(&payload[2])};
}

// Writes kTelephoneEventSize bytes.
inline void write_telephone_event(std::uint8_t* output, TelephoneEvent event) {
  output[0] = event.code;
  output[1] = (event.is_end ? 0x80 : 0) | event.volume;
  store_big_endian(output + 2, event.duration);
}

}  // namespace pomona::packet
