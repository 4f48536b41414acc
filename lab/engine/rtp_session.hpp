#pragma once

#include <optional>
#include <random>

#include "engine/application.hpp"
#include "packet/rtp.hpp"

namespace pomona::lab {

// The engine's end of one leg: its own RTP source, the state of the SBC's source, and RTCP (RFC 3550).
class RtpSession {
 public:
  RtpSession(const engine::SessionAddress& address, std::size_t leg_index, std::uint32_t seed, TimePoint now);

  void set_clock_rate(std::uint32_t clock_rate) { clock_rate_ = clock_rate; }

  // Returns false for a late or duplicate packet.
  bool receive_rtp(const packet::RtpHeader& header, TimePoint now);
  void receive_rtcp(Bytes bytes, TimePoint now);

  // Chooses a new random SSRC, sequence number and timestamp offset.
  void restart_source();
  // Selects the source that stands for the SSRC of `input`, and makes its sequence number step like that of `input`.
  // The receiver then sees upstream loss, duplication and reordering.
  void follow_input(const packet::RtpHeader& input);
  // Returns whether `input` directly follows the argument of the latest follow_input().
  bool is_next_input(const packet::RtpHeader& input) const;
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
    std::optional<packet::RtpHeader> latest_input;
  };

  struct RemoteSource {
    Ssrc ssrc{};
    // Extended to 32 bits.
    std::uint32_t highest_sequence_number = 0;
    std::uint32_t reported_sequence_number = 0;
    std::uint32_t last_transit = 0;
    std::uint32_t last_timestamp = 0;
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
  // Some senders alternate between an SSRC for audio and one for events.
  LocalSource other_source_;
  std::optional<RemoteSource> remote_;
  TimePoint next_report_time_;
};

}  // namespace pomona::lab
