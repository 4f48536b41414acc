// RTP whose payload says where it belongs.
#pragma once

#include <array>
#include <cstring>

#include "packet/rtp.hpp"
#include "tests/simulation/scheduler.hpp"

namespace pomona::simulation {

inline constexpr Duration kPtime = 20ms;
inline constexpr Duration kTimestampUnit = 125us;

// A call's identifier is its number in decimal.
using CallNumber = std::uint32_t;

struct Tag {
  CallNumber call = 0;
  std::uint32_t leg = 0;
  // Identifies the sender's session, and counts its packets.
  std::uint32_t sender = 0;
  std::uint32_t packet_number = 0;
};

inline std::optional<Tag> read_tag(const packet::RtpPacket& packet) {
  if (packet.payload.size() != sizeof(Tag)) return std::nullopt;
  Tag tag;
  std::memcpy(&tag, packet.payload.data(), sizeof(Tag));
  return tag;
}

class TaggedStream {
 public:
  TaggedStream(CallNumber call, std::uint32_t leg, Scheduler& scheduler)
      : tag_{call, leg, static_cast<std::uint32_t>(scheduler.draw_number())} {
    restart_source(scheduler);
  }

  // Half of all sources start less than a second before both counters wrap.
  void restart_source(Scheduler& scheduler) {
    const std::uint64_t packets_to_wrap =
        scheduler.draw_event(0.5) ? scheduler.draw_index(50) : scheduler.draw_number();
    header_.ssrc = static_cast<Ssrc>(scheduler.draw_number());
    header_.sequence_number = -packets_to_wrap;
    timestamp_offset_ = -packets_to_wrap * (kPtime / kTimestampUnit) - get_ticks(scheduler.get_time());
  }

  std::array<std::uint8_t, packet::kRtpHeaderSize + sizeof(Tag)> create_packet(TimePoint now) {
    ++tag_.packet_number;
    ++header_.sequence_number;
    header_.timestamp = get_ticks(now) + timestamp_offset_;
    std::array<std::uint8_t, packet::kRtpHeaderSize + sizeof(Tag)> bytes{};
    std::memcpy(packet::write_rtp_header(bytes.data(), header_), &tag_, sizeof(Tag));
    return bytes;
  }

 private:
  static std::uint32_t get_ticks(TimePoint time) { return time.time_since_epoch() / kTimestampUnit; }

  Tag tag_;
  packet::RtpHeader header_;
  std::uint32_t timestamp_offset_ = 0;
};

}  // namespace pomona::simulation
