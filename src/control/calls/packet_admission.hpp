// Limits the packet rate of all calls to what the relay can forward (docs/overload.md).
#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "common/result.hpp"
#include "control/config.hpp"
#include "control/status.hpp"

namespace pomona::control {

// Rates are in packets per second, as RuleTable::get_packet_rate counts them.
class PacketAdmission {
 public:
  explicit PacketAdmission(const Config& config) : config_(config) {}

  // Every 50 ms: calls with a total of `packet_rate` have taken `load` of the busiest forwarding CPU.
  // See dataplane::PacketLoad for `is_confirmed`.
  void record_load(double load, bool is_confirmed, std::uint64_t packet_rate);
  // Returns why an ordinary setup that would raise the total to `packet_rate` is refused.
  Result<> check_setup(std::uint64_t packet_rate);
  const PacketStatus& get_status() const { return status_; }

 private:
  // Their median counts, so a disturbance of up to four intervals changes nothing.
  static constexpr std::size_t kSampleCount = 9;

  struct Sample {
    double load = 0;
    double packet_rate = 0;
    // Infinite if the load was too low to tell, or not confirmed.
    double capacity = std::numeric_limits<double>::infinity();
  };

  const Config& config_;
  // The latest is first.
  std::array<Sample, kSampleCount> samples_;
  // These two count intervals: since the load has been at saturation, and until the last refusal is no longer recent.
  int saturated_count_ = 0;
  int remaining_overload_count_ = 0;
  double max_capacity_ = std::numeric_limits<double>::infinity();
  PacketStatus status_;
};

}  // namespace pomona::control
