// Tracks whether the SBC addresses of one worker's legs answer. One on the link answers NeighborTable's ARP requests,
// and one behind the gateway gets ICMP echo requests. Both come from this relay's media address, in any role.
#pragma once

#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {

// An SBC that has answered before counts as unreachable after this long. It exceeds the interval of ARP refreshes.
inline constexpr Duration kSbcTimeout = 13s;

class SbcMonitor {
 public:
  SbcMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors);

  // A leg's remote address changes. Address 0 stands for none.
  void replace_address(Ipv4Address previous, Ipv4Address address);
  void send_due_probes();
  // Worker 0 only. Returns whether `packet` answers a probe, and reports its delay to the control thread.
  bool handle_echo_reply(const packet::Ipv4Packet& packet, TimePoint min_arrival_time);
  // For each entry of WorkerChannel::bindings.
  void record_reply(Ipv4Address address);
  // Returns the latest time at which `address` was unreachable, or TimePoint::min().
  TimePoint get_outage_time(Ipv4Address address) const;

 private:
  struct Sbc {
    std::uint32_t leg_count = 0;
    std::optional<TimePoint> reply_time;
    TimePoint outage_end_time = TimePoint::min();
    TimePoint next_probe_time = TimePoint::min();

    bool is_unreachable(TimePoint now) const { return reply_time && now - *reply_time > kSbcTimeout; }
  };

  bool is_routed(Ipv4Address address) const;
  // Returns the time in milliseconds, plus an offset that other hosts cannot guess.
  std::uint32_t compute_token(TimePoint time) const;

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  NeighborIndex gateway_;
  absl::flat_hash_map<Ipv4Address, Sbc> sbcs_;
  TimePoint next_round_time_ = TimePoint::min();
};

}  // namespace pomona::dataplane
