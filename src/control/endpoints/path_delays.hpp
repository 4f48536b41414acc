#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "control/dataplane_messages.hpp"

namespace pomona::control {

// The longest recent round trip times of the next hops and SBCs that are slow.
class PathDelays {
 public:
  void record_sample(const dataplane::NextHopDelay& report, TimePoint now) {
    erase_expired_samples(now);
    Sample& sample = samples_[report.is_gateway ? kAnyAddress : report.address];
    if (sample.expiry_time <= now) sample = {};
    if (report.round_trip_time * 5 / 4 >= sample.round_trip_time) sample.expiry_time = now + kSampleLifetime;
    sample.round_trip_time = std::max(sample.round_trip_time, report.round_trip_time);
  }

  // Returns how long a packet may take to any of `endpoints`, with a margin for jitter; 0 if no path is slow.
  Duration estimate_transit_time(std::span<const Endpoint> endpoints, TimePoint now) {
    erase_expired_samples(now);
    if (samples_.empty()) return {};
    Duration round_trip_time = get_round_trip_time(kAnyAddress, now);
    for (const Endpoint endpoint : endpoints) {
      round_trip_time = std::max(round_trip_time, get_round_trip_time(endpoint.address, now));
    }
    return round_trip_time * 3 / 2;
  }

 private:
  // The key of the gateway, whose delay applies to every destination.
  static constexpr Ipv4Address kAnyAddress{};
  // At least three ARP refreshes.
  static constexpr Duration kSampleLifetime = 35s;

  struct Sample {
    Duration round_trip_time{};
    TimePoint expiry_time;
  };

  Duration get_round_trip_time(Ipv4Address address, TimePoint now) const {
    const auto entry = samples_.find(address);
    return entry != samples_.end() && entry->second.expiry_time > now ? entry->second.round_trip_time : Duration{};
  }

  void erase_expired_samples(TimePoint now) {
    if (now < next_erasure_time_) return;
    next_erasure_time_ = now + kSampleLifetime;
    std::erase_if(samples_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  }

  std::map<Ipv4Address, Sample> samples_;
  TimePoint next_erasure_time_ = TimePoint::min();
};

}  // namespace pomona::control
