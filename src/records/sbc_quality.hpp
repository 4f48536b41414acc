// Sums the quality of ended calls by the media address of each leg's SBC, for the metrics.
#pragma once

#include <map>

#include "records/call_quality.hpp"

namespace pomona::records {

struct StreamTotals {
  std::uint64_t stream_count = 0;
  // With a MOS below kPoorMos.
  std::uint64_t poor_stream_count = 0;
  std::uint64_t expected_packet_count = 0;
  std::uint64_t lost_packet_count = 0;
  // Sums of one value per stream.
  double mos = 0;
  double jitter_ms = 0;
};

struct SbcTotals {
  StreamTotals received;
  StreamTotals sent;
  // One value per leg that has any.
  std::uint64_t round_trip_count = 0;
  double round_trip_ms = 0;
  TimePoint update_time;
};

// G.107's R factor of 70, below which many users are dissatisfied.
inline constexpr double kPoorMos = 3.6;

class SbcQuality {
 public:
  // Each address is a label, so their number is limited.
  static constexpr std::size_t kMaxAddressCount = 256;
  // An address without a call for this long is removed.
  static constexpr Duration kRetention = 1h;
  // Stands for all addresses beyond the limit.
  static constexpr Ipv4Address kOtherAddresses{};

  void add_call(const proto::Call& call, const LegRecords& legs, TimePoint now);
  void remove_idle_addresses(TimePoint now);
  const std::map<Ipv4Address, SbcTotals>& get_totals() const { return totals_; }

 private:
  std::map<Ipv4Address, SbcTotals> totals_;
};

}  // namespace pomona::records
