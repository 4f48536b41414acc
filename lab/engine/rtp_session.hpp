#pragma once

#include <optional>
#include <random>

#include "engine/application.hpp"
#include "packet/rtp.hpp"

namespace pomona::lab {

// The engine's end of one leg: its own RTP source, the state of the SBC's source, and RTCP (RFC 3550).
class RtpSession {
 public:
  struct Arrival {
    // The packet is the first of its source, or its sequence number has jumped.
    bool is_new_source = false;
    std::uint16_t skipped_packet_count = 0;
  };

  RtpSession(const engine::SessionAddress& address, std::size_t leg_index, std::uint32_t seed, TimePoint now);

  void set_clock_rate(std::uint32_t clock_rate) { clock_rate_ = clock_rate; }

  // Returns nullopt for a late or duplicate packet.
  std::optional<Arrival> receive_rtp(const packet::RtpHeader& header, TimePoint now);
  void receive_rtcp(Bytes bytes, TimePoint now);

  // Chooses a new random SSRC, sequence number and timestamp offset.
  void restart_source();
  // Leaves a hole in the sequence numbers, so that the receiver sees loss that happened upstream.
  void skip_packets(std::uint16_t count) { source_.sequence_number += count; }
  // The source's offset is added to `timestamp`.
  void send_rtp(std::uint8_t payload_type, bool marker, std::uint32_t timestamp, Bytes payload, TimePoint now,
                engine::MediaOutput& output);
  void send_report_if_due(TimePoint now, engine::MediaOutput& output);

 private:
  struct LocalSource {
    Ssrc ssrc{};
    std::uint16_t sequence_number = 0;
    std::uint32_t timestamp_offset = 0;
    std::uint32_t packet_count = 0;
    std::uint32_t octet_count = 0;
    std::uint32_t last_timestamp = 0;
    TimePoint last_send_time;
  };

  struct RemoteSource {
    Ssrc ssrc{};
    // Extended to 32 bits.
    std::uint32_t highest_sequence_number = 0;
    std::uint32_t reported_sequence_number = 0;
    std::uint32_t last_transit = 0;
    std::uint32_t lost_count = 0;
    std::uint32_t reported_lost_count = 0;
    double jitter = 0;
    // The middle 32 bits of the NTP time of its last sender report, or 0.
    std::uint32_t last_report_ntp = 0;
    TimePoint last_report_time;
  };

  std::uint32_t draw_random() { return std::uniform_int_distribution<std::uint32_t>()(random_); }
  void append_sender_info(std::vector<std::uint32_t>& words, TimePoint now) const;
  void append_report_block(std::vector<std::uint32_t>& words, TimePoint now);

  engine::SessionAddress address_;
  std::size_t leg_index_;
  std::minstd_rand random_;
  std::uint32_t clock_rate_ = 8000;
  LocalSource source_;
  std::optional<RemoteSource> remote_;
  TimePoint next_report_time_;
};

}  // namespace pomona::lab
