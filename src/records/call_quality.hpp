// Rates the streams of a call from the statistics of its legs (docs/records.md).
#pragma once

#include "control/requests.hpp"

namespace pomona::records {

using LegRecords = decltype(control::CallRecord::legs);

// One direction of a leg, over the whole call.
struct StreamQuality {
  std::uint64_t expected_packet_count = 0;
  std::uint64_t lost_packet_count = 0;
  double loss_fraction = 0;
  double mean_jitter_ms = 0;
  double max_jitter_ms = 0;
  double mos = 0;
};

// Returns the conversational MOS, from 1 to 4.41, by the narrowband E-model (ITU-T G.107) for random loss.
double estimate_mos(const proto::Leg& leg, double loss_fraction, double jitter_ms, double round_trip_ms);

class CallQuality {
 public:
  // Both must outlive this object. Opaque legs get no ratings.
  CallQuality(const proto::Call& call, const LegRecords& legs);

  // The sum of the legs' mean round trips, as far as they are known.
  double get_round_trip_ms() const { return round_trip_ms_; }
  // The RTP from the leg's SBC, as the relay has received it. Returns nothing if there was none.
  std::optional<StreamQuality> rate_received_stream(int leg_index) const;
  // The RTP to it, as it has reported in RTCP. Returns nothing without a report.
  std::optional<StreamQuality> rate_sent_stream(int leg_index) const;
  double rate_report(int leg_index, const ReportSample& report) const;

 private:
  const dataplane::LegStatistics* find_rtp_statistics(int leg_index) const;
  std::optional<StreamQuality> rate_stream(int leg_index, std::uint64_t expected_count, std::uint64_t lost_count,
                                           SampleSummary jitter_ms, double latest_jitter_ms) const;

  const proto::Call& call_;
  const LegRecords& legs_;
  double round_trip_ms_ = 0;
};

}  // namespace pomona::records
