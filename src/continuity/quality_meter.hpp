// Measures what a call's record needs of one leg, besides its RTP totals. It sees no RTP packet, only RTCP and sweeps.
#pragma once

#include "common/leg_quality.hpp"
#include "continuity/receiver_report.hpp"
#include "continuity/reception_statistics.hpp"

namespace pomona::continuity {

class QualityMeter {
 public:
  const LegQuality& get_quality() const { return quality_; }
  const ReceiverReport& get_receiver_report() const { return receiver_report_; }

  // Call it once per second. Returns true at the start of the measurement, and for the first sample of jitter.
  bool sample_reception(const ReceptionStatistics& received, std::uint32_t clock_rate, GroupTime now);
  // `compound` is from the SBC, and has `size` bytes. `ssrc` is the leg's, and `output` the stream to the SBC.
  void record_received_rtcp(const packet::RtcpCompound& compound, std::size_t size, Ssrc ssrc,
                            const std::optional<OutputView>& output, GroupTime now);
  // `compound` goes to the SBC.
  void record_sent_rtcp(Bytes compound, GroupTime now);
  // Takes the measurements of the active, unless they are older than these.
  void adopt_copy(const LegQuality& quality, const ReceiverReport& receiver_report);

 private:
  struct SenderReport {
    // The middle 32 bits of its NTP timestamp, which the SBC echoes as LSR.
    std::uint32_t identifier = 0;
    std::uint32_t send_time_us = 0;
  };

  struct ReportArrival {
    std::optional<Ssrc> reporter;
    // Of the output, at that time.
    std::uint32_t highest_sequence = 0;
    bool has_block = false;
  };

  // Returns the seconds since the start of the measurement, which it starts if necessary.
  std::uint32_t advance_time(GroupTime now);
  // For an SBC that has received nothing since its previous report. Returns whether it should have.
  bool add_overdue_packets(const OutputView& output, std::uint32_t previous_sequence);
  void record_round_trip(Bytes report_block, GroupTime now);

  LegQuality quality_;
  ReceiverReport receiver_report_;
  // The latest report with a block about the leg, or a later empty one from its sender.
  std::optional<ReportArrival> latest_report_;
  std::uint32_t sampled_packet_count_ = 0;
  // Newest first. The SBC's report may cross the newest one.
  std::array<SenderReport, 2> sender_reports_{};
};

inline double get_jitter_ms(const ReceptionStatistics& received, std::uint32_t clock_rate) {
  return 1000.0 * received.scaled_jitter / kJitterScale / std::max(clock_rate, 1U);
}

}  // namespace pomona::continuity
