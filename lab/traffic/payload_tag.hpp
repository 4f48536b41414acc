// The tag in the last bytes of every generated audio payload. It fits in one 10 ms frame of G.729. A transcoder keeps
// only the CSRC list of a packet, so in a transcoded call the tag ends that list.
#pragma once

#include <boost/endian/conversion.hpp>

#include "common/bytes.hpp"
#include "common/identifiers.hpp"
#include "common/time.hpp"
#include "packet/rtp.hpp"

namespace pomona::lab {

// Unique in a run. Less than kCallNumberLimit.
enum class CallNumber : std::uint32_t {};
inline constexpr std::uint32_t kCallNumberLimit = 1U << 28;

enum class Direction : std::uint8_t { to_engine, to_border };

// One direction of one leg of one call.
enum class StreamId : std::uint32_t {};
inline constexpr StreamId kNoStream{0xffffffff};

constexpr StreamId make_stream_id(CallNumber call, std::uint32_t leg_index, Direction direction) {
  return StreamId{to_underlying(call) << 2 | leg_index << 1 | to_underlying(direction)};
}
constexpr CallNumber get_call_number(StreamId stream) { return CallNumber{to_underlying(stream) >> 2}; }
constexpr std::uint32_t get_leg_index(StreamId stream) { return to_underlying(stream) >> 1 & 1; }
constexpr Direction get_direction(StreamId stream) { return static_cast<Direction>(to_underlying(stream) & 1); }
constexpr StreamId get_reverse_stream(StreamId stream) { return StreamId{to_underlying(stream) ^ 1}; }

struct PayloadTag {
  StreamId stream{};
  // The engine's index, less than 1,024; 0 from a border.
  std::uint16_t sender = 0;
  // Counts the audio packets of this sender on this stream, from 0. Source changes do not restart it.
  std::uint16_t packet_index = 0;
  TimePoint send_time;

  bool operator==(const PayloadTag&) const = default;
};

inline constexpr std::size_t kPayloadTagSize = 10;
// The value of every payload byte before the tag.
inline constexpr std::uint8_t kPayloadFillByte = 0xd5;
// The tag holds 24 bits of the send time, in units of 2^kSendTimeShift ns: 16 us, over a range of 275 s.
inline constexpr int kSendTimeShift = 14;

inline void write_payload_tag(std::uint8_t* output, const PayloadTag& tag) {
  const auto time_units = static_cast<std::uint64_t>(tag.send_time.time_since_epoch().count() >> kSendTimeShift);
  boost::endian::store_little_u64(output,
                                  time_units << 40 | std::uint64_t{tag.sender} << 30 | to_underlying(tag.stream));
  boost::endian::store_little_u16(output + 8, tag.packet_index);
}

// `payload` has at least kPayloadTagSize bytes. The send time is the one nearest to `now` that matches the tag.
inline PayloadTag read_payload_tag(Bytes payload, TimePoint now) {
  const std::uint8_t* input = payload.last<kPayloadTagSize>().data();
  const std::uint64_t word = boost::endian::load_little_u64(input);
  const std::int64_t now_units = now.time_since_epoch().count() >> kSendTimeShift;
  const std::int32_t age_units = static_cast<std::int32_t>((now_units - (word >> 40)) << 8) >> 8;
  return {.stream = static_cast<StreamId>(word & 0x3fffffff),
          .sender = static_cast<std::uint16_t>(word >> 30 & 0x3ff),
          .packet_index = boost::endian::load_little_u16(input + 8),
          .send_time = TimePoint{Duration{(now_units - age_units) << kSendTimeShift}}};
}

// The number of CSRCs that hold a tag.
inline constexpr std::uint8_t kTagCsrcCount = 3;

// In these functions, `rtp` is `bytes`, parsed.
inline bool has_csrc_tag(Bytes bytes) { return (bytes[0] & 0x0f) == kTagCsrcCount; }

inline bool has_payload_tag(Bytes bytes, const packet::RtpPacket& rtp) {
  return rtp.payload.size() >= kPayloadTagSize || has_csrc_tag(bytes);
}

inline PayloadTag read_packet_tag(Bytes bytes, const packet::RtpPacket& rtp, TimePoint now) {
  return read_payload_tag(
      has_csrc_tag(bytes) ? bytes.first(packet::kRtpHeaderSize + kTagCsrcCount * sizeof(Ssrc)) : rtp.payload, now);
}

}  // namespace pomona::lab
