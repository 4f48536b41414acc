#include "records/call_quality.hpp"

#include "common/call_legs.hpp"
#include "common/text.hpp"

namespace pomona::records {
namespace {

// Ie and Bpl of ITU-T G.113, appendix I.
struct CodecImpairment {
  std::string_view name;
  double equipment_factor = 0;
  double loss_robustness = 0;
};

// With packet loss concealment. It also stands for every codec that is not listed.
constexpr CodecImpairment kG711{"", 0, 25.1};
// AMR has the values of GSM-EFR, which is its highest mode.
constexpr auto kCodecImpairments =
    std::to_array<CodecImpairment>({{"G729", 11, 19}, {"G729a", 11, 19}, {"G723", 15, 16.1}, {"AMR", 5, 10}});

}  // namespace

double estimate_mos(const proto::Leg& leg, double loss_fraction, double jitter_ms, double round_trip_ms) {
  const auto listed = std::ranges::find_if(kCodecImpairments, [&](const CodecImpairment& codec) {
    return equals_ignoring_case(codec.name, leg.codec().name());
  });
  const auto& [name, equipment_factor, loss_robustness] = listed != kCodecImpairments.end() ? *listed : kG711;
  const double loss_percent = 100 * loss_fraction;
  const double loss_impairment =
      equipment_factor + (95 - equipment_factor) * loss_percent / (loss_percent + loss_robustness);
  // The receiver's buffer is taken to be twice the jitter. The factors are Cole and Rosenbluth's fit of G.107's Id.
  const double delay_ms = round_trip_ms / 2 + leg.ptime_ms() + 2 * jitter_ms;
  const double delay_impairment = 0.024 * delay_ms + 0.11 * std::max(delay_ms - 177.3, 0.0);
  const double rating = std::max(93.2 - delay_impairment - loss_impairment, 0.0);
  return std::max(1 + 0.035 * rating + 7e-6 * rating * (rating - 60) * (100 - rating), 1.0);
}

CallQuality::CallQuality(const proto::Call& call, const LegRecords& legs) : call_(call), legs_(legs) {
  for (const control::LegRecord& leg : legs) {
    if (leg.statistics) round_trip_ms_ += leg.statistics->quality.round_trip_ms.mean;
  }
}

const dataplane::LegStatistics* CallQuality::find_rtp_statistics(int leg_index) const {
  const auto& statistics = legs_[leg_index].statistics;
  return statistics && leg_index < call_.legs_size() && !is_opaque(call_.legs(leg_index)) ? &*statistics : nullptr;
}

std::optional<StreamQuality> CallQuality::rate_received_stream(int leg_index) const {
  const dataplane::LegStatistics* statistics = find_rtp_statistics(leg_index);
  if (statistics == nullptr) return std::nullopt;
  return rate_stream(leg_index, statistics->received_packet_count + statistics->lost_packet_count,
                     statistics->lost_packet_count, statistics->quality.jitter_ms, statistics->jitter_ms);
}

std::optional<StreamQuality> CallQuality::rate_sent_stream(int leg_index) const {
  const dataplane::LegStatistics* statistics = find_rtp_statistics(leg_index);
  if (statistics == nullptr) return std::nullopt;
  return rate_stream(leg_index, statistics->reported_expected_count, statistics->reported_lost_count,
                     statistics->quality.reported_jitter_ms, statistics->reported_jitter_ms);
}

double CallQuality::rate_report(int leg_index, const ReportSample& report) const {
  return estimate_mos(call_.legs(leg_index), report.loss_fraction, report.jitter_ms, round_trip_ms_);
}

std::optional<StreamQuality> CallQuality::rate_stream(int leg_index, std::uint64_t expected_count,
                                                      std::uint64_t lost_count, SampleSummary jitter_ms,
                                                      double latest_jitter_ms) const {
  if (expected_count == 0) return std::nullopt;
  // The call was shorter than the interval of the samples.
  if (jitter_ms.count == 0) jitter_ms.add_sample(static_cast<float>(latest_jitter_ms));
  const double loss_fraction = static_cast<double>(lost_count) / static_cast<double>(expected_count);
  const double mos = estimate_mos(call_.legs(leg_index), loss_fraction, jitter_ms.mean, round_trip_ms_);
  return StreamQuality{expected_count, lost_count, loss_fraction, jitter_ms.mean, jitter_ms.maximum, mos};
}

}  // namespace pomona::records
