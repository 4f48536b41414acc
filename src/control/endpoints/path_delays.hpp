#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "control/dataplane_messages.hpp"

namespace pomona::control {

// The longest recent round trip times of the next hops and SBCs that are slow.
class PathDelays {
 public:
  void record_sample(const dataplane::NextHopDelay& report, TimePoint now) {
    erase_expired_samples(now);
    const std::int64_t period = now.time_since_epoch() / kPeriod;
    Sample& sample = samples_[report.is_gateway ? kAnyAddress : report.address][period % kPeriodCount];
    if (sample.expiry_time <= now) sample = {.expiry_time = TimePoint((period + kPeriodCount) * kPeriod)};
    sample.round_trip_time = std::max(sample.round_trip_time, report.round_trip_time);
  }

  // Returns how long a packet may take to `address`, with a margin for jitter; 0 if the path is not slow.
  Duration estimate_transit_time(Ipv4Address address, TimePoint now) const {
    return std::max(get_round_trip_time(kAnyAddress, now), get_round_trip_time(address, now)) * 3 / 2;
  }

 private:
  // The key of the gateway, whose delay applies to every destination.
  static constexpr Ipv4Address kAnyAddress{};
  // Each period has its own maximum, so that the end of the longest leaves the others. A sample lasts at least 35 s,
  // which is three ARP refreshes.
  static constexpr Duration kPeriod = 5s;
  static constexpr std::int64_t kPeriodCount = 8;

  struct Sample {
    Duration round_trip_time{};
    TimePoint expiry_time = TimePoint::min();
  };

  Duration get_round_trip_time(Ipv4Address address, TimePoint now) const {
    Duration maximum{};
    const auto entry = samples_.find(address);
    if (entry == samples_.end()) return maximum;
    for (const Sample& sample : entry->second) {
      if (sample.expiry_time > now) maximum = std::max(maximum, sample.round_trip_time);
    }
    return maximum;
  }

  void erase_expired_samples(TimePoint now) {
    if (now < next_erasure_time_) return;
    next_erasure_time_ = now + kPeriodCount * kPeriod;
    std::erase_if(samples_, [&](const auto& entry) { return get_round_trip_time(entry.first, now) == Duration{}; });
  }

  std::map<Ipv4Address, std::array<Sample, kPeriodCount>> samples_;
  TimePoint next_erasure_time_ = TimePoint::min();
};

}  // namespace pomona::control
