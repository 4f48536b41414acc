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
// With the round trip, the longest time from sending a packet to receiving a report that does not include it yet.
constexpr Duration kMaxReportDelay = 200ms;

std::uint32_t count_received_packets(const ReceiverReport& report) {
  return report.expected_packet_count - report.lost_packet_count;
}

// Returns the sender of a compound that starts with a report.
std::optional<Ssrc> find_reporter(const packet::RtcpCompound& compound) {
  const packet::RtcpPacket part = *compound.begin();
  return part.is_report() ? std::optional(load_big_endian<Ssrc>(part.body.data())) : std::nullopt;
}

// A report has no block about a source that was not heard since the previous one (RFC 3550 section 6.4). But an empty
// report also introduces any BYE, feedback or other packet that is sent between two reports (section 6.1).
bool is_empty_report(const packet::RtcpCompound& compound) {
  for (const packet::RtcpPacket part : compound) {
    if (part.is_report() ? part.count > 0 : part.type != packet::RtcpType::source_description) return false;
  }
  return true;
}

// Approximates the report's loss of R factor (ITU-T G.107), which only orders the reports of one leg.
float estimate_impairment(const ReportSample& sample) { return 250 * sample.loss_fraction + sample.jitter_ms / 20; }

}  // namespace

bool QualityMeter::sample_reception(const ReceptionStatistics& received, std::uint32_t clock_rate, GroupTime now) {
  const bool is_first_call = quality_.start_time_s == 0;
  advance_time(now);
  if (std::exchange(sampled_packet_count_, received.packet_count) == received.packet_count || !received.has_source)
    return is_first_call;
  quality_.remote_ssrc = Ssrc{received.ssrc};
  quality_.jitter_ms.add_sample(static_cast<float>(get_jitter_ms(received, clock_rate)));
  return quality_.jitter_ms.count == 1;
}

void QualityMeter::record_received_rtcp(const packet::RtcpCompound& compound, std::size_t size, Ssrc ssrc,
                                        const std::optional<OutputView>& output, GroupTime now) {
  const std::uint32_t elapsed_s = advance_time(now);
  ++quality_.rtcp_packet_count;
  quality_.rtcp_byte_count += size;
  if (!output) return;
  const ReceiverReport previous = receiver_report_;
  const Bytes block = update_receiver_report(receiver_report_, compound, ssrc, *output);
  const std::optional<Ssrc> reporter = find_reporter(compound);
  if (block.empty() &&
      (!reporter || !latest_report_ || reporter != latest_report_->reporter || !is_empty_report(compound)))
    return;
  const std::optional<ReportArrival> previous_arrival =
      std::exchange(latest_report_, ReportArrival{reporter, output->highest_sequence, !block.empty()});
  const bool is_stalled = previous.expected_packet_count > 0 &&
                          count_received_packets(receiver_report_) == count_received_packets(previous);
  // The packets that were overdue before stay lost.
  if (is_stalled && previous.expected_packet_count > receiver_report_.expected_packet_count)
    receiver_report_ = {previous.expected_packet_count, previous.lost_packet_count, receiver_report_.jitter_ms};
  // A single empty report may be an extra one.
  const bool has_overdue_packets = is_stalled && previous_arrival && (!block.empty() || !previous_arrival->has_block) &&
                                   add_overdue_packets(*output, previous_arrival->highest_sequence);
  if (block.empty() && !has_overdue_packets) return;
  const float loss_fraction = has_overdue_packets ? 1 : static_cast<float>(block[4]) / 256;
  const ReportSample sample{elapsed_s, loss_fraction, receiver_report_.jitter_ms};
  const bool is_first = quality_.reported_jitter_ms.count == 0;
  const float impairment = estimate_impairment(sample);
  if (is_first || impairment > estimate_impairment(quality_.worst_report)) quality_.worst_report = sample;
  if (is_first || impairment < estimate_impairment(quality_.best_report)) quality_.best_report = sample;
  quality_.reported_jitter_ms.add_sample(sample.jitter_ms);
  if (!block.empty()) record_round_trip(block, now);
}

// An SBC counts no loss after the highest packet that it has received, so its own counts hide one-way audio.
bool QualityMeter::add_overdue_packets(const OutputView& output, std::uint32_t previous_sequence) {
  const auto max_delay = kMaxReportDelay + 1ms * static_cast<std::int64_t>(quality_.round_trip_ms.maximum);
  const std::uint32_t due_sequence = output.highest_sequence - max_delay * output.packets_per_second / 1s;
  const std::int32_t overdue_count =
      subtract_serial(due_sequence + 1 - output.initial_sequence, receiver_report_.expected_packet_count);
  // Unless a packet has fallen due that was sent after the previous report, this one may be a copy of it.
  if (output.packets_per_second == 0 || overdue_count <= 0 || subtract_serial(due_sequence, previous_sequence) <= 0)
    return false;
  receiver_report_.expected_packet_count += overdue_count;
  receiver_report_.lost_packet_count += overdue_count;
  return true;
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
