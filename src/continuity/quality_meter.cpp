#include "continuity/quality_meter.hpp"

#include <utility>

namespace pomona::continuity {
namespace {

using packet::load_big_endian;

// The unit of DLSR.
using ReportDelay = std::chrono::duration<std::int64_t, std::ratio<1, 65536>>;

// An SBC that rounds its DLSR up to its timer's resolution yields a slightly negative round trip.
constexpr Duration kMinRoundTrip = -20ms;
constexpr Duration kMaxRoundTrip = 10s;

// Approximates the report's loss of R factor (ITU-T G.107), which only orders the reports of one leg.
float estimate_impairment(const ReportSample& sample) { return 250 * sample.loss_fraction + sample.jitter_ms / 20; }

}  // namespace

bool QualityMeter::sample_reception(const ReceptionStatistics& received, std::uint32_t clock_rate, GroupTime now) {
  advance_time(now);
  if (std::exchange(sampled_packet_count_, received.packet_count) == received.packet_count || !received.has_source)
    return false;
  quality_.remote_ssrc = Ssrc{received.ssrc};
  quality_.jitter_ms.add_sample(static_cast<float>(get_jitter_ms(received, clock_rate)));
  return quality_.jitter_ms.count == 1;
}

void QualityMeter::record_received_rtcp(const packet::RtcpCompound& compound, std::size_t size, Ssrc ssrc,
                                        const std::optional<OutputView>& output, GroupTime now) {
  const std::uint32_t elapsed_s = advance_time(now);
  ++quality_.rtcp_packet_count;
  quality_.rtcp_byte_count += size;
  const Bytes block = output ? update_receiver_report(receiver_report_, compound, ssrc, *output) : Bytes{};
  if (block.empty()) return;
  const ReportSample sample{elapsed_s, static_cast<float>(block[4]) / 256, receiver_report_.jitter_ms};
  const bool is_first = quality_.reported_jitter_ms.count == 0;
  const float impairment = estimate_impairment(sample);
  if (is_first || impairment > estimate_impairment(quality_.worst_report)) quality_.worst_report = sample;
  if (is_first || impairment < estimate_impairment(quality_.best_report)) quality_.best_report = sample;
  quality_.reported_jitter_ms.add_sample(sample.jitter_ms);
  record_round_trip(block, now);
}

void QualityMeter::record_sent_rtcp(Bytes compound, GroupTime now) {
  const auto parts = packet::parse_rtcp(compound);
  if (!parts) return;
  for (const packet::RtcpPacket part : *parts) {
    if (part.type != packet::RtcpType::sender_report) continue;
    const auto identifier = load_big_endian<std::uint32_t>(&part.body[sizeof(Ssrc) + 2]);
    sender_reports_ = {SenderReport{identifier, static_cast<std::uint32_t>(now.count())}, sender_reports_[0]};
  }
}

void QualityMeter::adopt_copy(const LegQuality& quality, const ReceiverReport& receiver_report) {
  if (quality.get_update_count() < quality_.get_update_count()) return;
  quality_ = quality;
  receiver_report_ = receiver_report;
}

std::uint32_t QualityMeter::advance_time(GroupTime now) {
  const auto now_s = static_cast<std::uint32_t>(now / 1s);
  if (quality_.start_time_s == 0) quality_.start_time_s = now_s;
  return now_s - std::min(now_s, quality_.start_time_s);
}

// RFC 3550 section 6.4.1, with the time at which this relay forwarded the sender report.
void QualityMeter::record_round_trip(Bytes report_block, GroupTime now) {
  const auto identifier = load_big_endian<std::uint32_t>(&report_block[16]);
  const auto report = std::ranges::find(sender_reports_, identifier, &SenderReport::identifier);
  if (identifier == 0 || report == sender_reports_.end()) return;
  const Duration round_trip =
      GroupTime(static_cast<std::uint32_t>(now.count()) - report->send_time_us) -
      std::chrono::duration_cast<GroupTime>(ReportDelay(load_big_endian<std::uint32_t>(&report_block[20])));
  if (round_trip < kMinRoundTrip || round_trip > kMaxRoundTrip) return;
  quality_.round_trip_ms.add_sample(static_cast<float>(to_milliseconds(std::max(round_trip, Duration{}))));
}

}  // namespace pomona::continuity
