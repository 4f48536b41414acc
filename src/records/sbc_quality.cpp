#include "records/sbc_quality.hpp"

#include "common/endpoint_proto.hpp"

namespace pomona::records {
namespace {

void add_stream(const StreamQuality& stream, StreamTotals& totals) {
  ++totals.stream_count;
  totals.poor_stream_count += stream.mos < kPoorMos ? 1 : 0;
  totals.expected_packet_count += stream.expected_packet_count;
  totals.lost_packet_count += stream.lost_packet_count;
  totals.mos += stream.mos;
  totals.jitter_ms += stream.mean_jitter_ms;
}

}  // namespace

void SbcQuality::add_call(const proto::Call& call, const LegRecords& legs, TimePoint now) {
  const CallQuality quality(call, legs);
  for (int index = 0; index < std::ssize(legs); ++index) {
    const std::optional<StreamQuality> received = quality.rate_received_stream(index);
    const std::optional<StreamQuality> sent = quality.rate_sent_stream(index);
    if (!received && !sent) continue;
    const Ipv4Address address = to_endpoint(call.legs(index).remote()).address;
    const bool has_label =
        totals_.contains(address) || totals_.size() - totals_.count(kOtherAddresses) < kMaxAddressCount;
    SbcTotals& totals = totals_[has_label ? address : kOtherAddresses];
    totals.update_time = now;
    if (received) add_stream(*received, totals.received);
    if (sent) add_stream(*sent, totals.sent);
    const SampleSummary& round_trip = legs[index].statistics->quality.round_trip_ms;
    totals.round_trip_count += round_trip.count > 0 ? 1 : 0;
    totals.round_trip_ms += round_trip.mean;
  }
}

void SbcQuality::remove_idle_addresses(TimePoint now) {
  std::erase_if(totals_, [&](const auto& entry) { return now >= entry.second.update_time + kRetention; });
}

}  // namespace pomona::records
