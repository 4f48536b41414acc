// RTCP compound packets (RFC 3550 section 6).
#pragma once

#include <iterator>

#include "common/bytes.hpp"
#include "packet/byte_order.hpp"
#include "packet/parse_error.hpp"

namespace pomona::packet {

enum class RtcpType : std::uint8_t {
  sender_report = 200,
  receiver_report = 201,
  source_description = 202,
  goodbye = 203,
  application = 204,
  transport_feedback = 205,
  payload_feedback = 206,
  extended_report = 207,
};

inline constexpr std::size_t kRtcpHeaderSize = 4;
inline constexpr std::size_t kRtcpSenderInfoSize = 20;
inline constexpr std::size_t kRtcpReportBlockSize = 24;

// Distinguishes RTCP from RTP on a multiplexed port (RFC 5761 section 4). The unassigned type 223 counts as RTP,
// because some devices send digits as payload type 95.
inline bool is_rtcp(Bytes bytes) { return bytes.size() >= 2 && bytes[1] >= 192 && bytes[1] < 223; }

// Returns the size of what precedes the blocks in the body of a sender or receiver report.
constexpr std::size_t get_report_prefix_size(RtcpType type) {
  return sizeof(Ssrc) + (type == RtcpType::sender_report ? kRtcpSenderInfoSize : 0);
}

// One packet of a compound packet.
struct RtcpPacket {
  RtcpType type{};
  // The 5-bit field: report count, source count or feedback format.
  std::uint8_t count = 0;
  // Excludes the header and the padding. For reports and BYE it is known to hold all `count` items.
  Bytes body;

  bool is_report() const { return type == RtcpType::sender_report || type == RtcpType::receiver_report; }
  // Requires is_report(), and an `index` below `count`.
  Bytes get_report_block(std::size_t index) const {
    return body.subspan(get_report_prefix_size(type) + index * kRtcpReportBlockSize, kRtcpReportBlockSize);
  }
};

// A validated compound packet: a range of RtcpPacket.
class RtcpCompound {
 public:
  struct Iterator {
    Bytes remaining;

    RtcpPacket operator*() const;
    Iterator& operator++();
    bool operator==(std::default_sentinel_t) const { return remaining.empty(); }
  };

  RtcpCompound() = default;

  Iterator begin() const { return {bytes_}; }
  std::default_sentinel_t end() const { return {}; }

 private:
  friend Parsed<RtcpCompound> parse_rtcp(Bytes bytes);
  explicit RtcpCompound(Bytes bytes) : bytes_(bytes) {}

  Bytes bytes_;
};

// Accepts any type as the first packet, as reduced-size RTCP (RFC 5506) requires. The result ends before the first
// malformed packet, which is an error only if that is the first. A padding bit without possible padding is ignored.
Parsed<RtcpCompound> parse_rtcp(Bytes bytes);

// Writes kRtcpHeaderSize bytes and returns the address of the body. `body_size` is a multiple of 4.
inline std::uint8_t* write_rtcp_header(std::uint8_t* output, RtcpType type, std::uint8_t count, std::size_t body_size) {
  output[0] = 0x80 | count;
  output[1] = to_underlying(type);
  store_big_endian<std::uint16_t>(output + 2, body_size / 4);
  return output + kRtcpHeaderSize;
}

}  // namespace pomona::packet
