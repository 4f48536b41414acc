// What the active measures of a leg besides its RTP totals. The standbys get a copy, so it covers the whole call.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/identifiers.hpp"

namespace pomona {

struct SampleSummary {
  std::uint32_t count = 0;
  float mean = 0;
  float maximum = 0;

  void add_sample(float value) {
    mean += (value - mean) / static_cast<float>(++count);
    maximum = std::max(maximum, value);
  }
  bool operator==(const SampleSummary&) const = default;
};

// One RTCP report of an SBC about the RTP to it.
struct ReportSample {
  // Since LegQuality::start_time_s.
  std::uint32_t elapsed_s = 0;
  // Since the previous report.
  float loss_fraction = 0;
  float jitter_ms = 0;

  bool operator==(const ReportSample&) const = default;
};

struct LegQuality {
  // The group time at which an active began to measure, or 0. It is later than the setup if all relays have restarted.
  std::uint32_t start_time_s = 0;
  // Of what the SBC sends. The SSRC is 0 until it has sent anything, and the jitter is sampled once per second.
  Ssrc remote_ssrc{};
  SampleSummary jitter_ms;
  std::uint32_t rtcp_packet_count = 0;
  std::uint32_t rtcp_byte_count = 0;
  // From the SBC's reports. The round trip is that between the relay and the SBC.
  SampleSummary reported_jitter_ms;
  SampleSummary round_trip_ms;
  ReportSample worst_report;
  ReportSample best_report;

  // Of two copies, that with the higher count is the later one.
  std::uint64_t get_update_count() const { return std::uint64_t{jitter_ms.count} + rtcp_packet_count; }
  bool operator==(const LegQuality&) const = default;
};

}  // namespace pomona
