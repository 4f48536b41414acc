// Tracks whether the SBC addresses of one worker's legs answer. One on the link answers NeighborTable's ARP requests,
// and one behind the gateway gets ICMP echo requests. An address with a large share of the legs gets frequent echo
// requests in either case, for the delivery score. All come from this relay's media address, in any role.
#pragma once

#include <absl/container/btree_map.h>

#include "dataplane/neighbor_table.hpp"
#include "dataplane/path_checker.hpp"

namespace pomona::dataplane {

// An SBC from which nothing arrives counts as unreachable after this long, or sooner if its legs have a short idle
// timeout. It exceeds the interval of ARP refreshes.
inline constexpr Duration kSbcTimeout = 13s;

class SbcMonitor {
 public:
  SbcMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors, PathChecker& path_checker);

  // A leg's remote address changes. Address 0 stands for none.
  void replace_address(Ipv4Address previous, Ipv4Address address, Duration idle_timeout);
  void send_due_probes();
  // Worker 0 only. Returns whether `packet` answers a probe, and reports its delay to the control thread.
  bool handle_echo_reply(const packet::Ipv4Packet& packet, TimePoint min_arrival_time);
  // For each entry of WorkerChannel::bindings, with a MAC and without one.
  void record_reply(Ipv4Address address);
  void record_echo_reply(Ipv4Address address);
  // For any packet that shows that `address` could reach this relay at `time`.
  void record_packet(Ipv4Address address, TimePoint time);

  // The rest require a leg with `address`.
  bool is_unreachable(Ipv4Address address) const { return sbcs_.at(address).is_unreachable(context_.now); }
  // Returns the time, not before `min_time`, at which `address` had been reachable for `duration`. If no packet shows
  // that yet, it returns nothing, and probes sooner than usual.
  std::optional<TimePoint> confirm_reachability(Ipv4Address address, TimePoint min_time, Duration duration);

 private:
  struct Sbc {
    std::uint32_t leg_count = 0;
    // Nothing is expected from it before this time.
    TimePoint first_leg_time;
    std::optional<TimePoint> reply_time;
    // Of any packet.
    TimePoint heard_time = TimePoint::min();
    TimePoint outage_end_time = TimePoint::min();
    Duration timeout = kSbcTimeout;
    TimePoint probe_time = TimePoint::min();
    TimePoint next_probe_time = TimePoint::min();
    bool has_answered_echo = false;
    // A leg is idle if it answers.
    bool is_reply_awaited = false;

    bool is_unreachable(TimePoint now) const { return now - std::max(heard_time, first_leg_time) > timeout; }
    // Three probes fit into the timeout.
    Duration get_probe_interval() const { return timeout * 4 / 13; }
  };

  // An address that has a large share of the legs, and has answered an echo request.
  struct MajorSbc {
    // Without this worker's stalls.
    Duration silence{};
    // When `silence` was last too long for the address to be confirmed.
    TimePoint outage_time = TimePoint::min();
    // Of this worker's latest request.
    TimePoint probe_time;
  };

  struct LegCounts {
    int total = 0;
    int probed = 0;
    int silent = 0;
    int unconfirmed = 0;
  };

  // Sends the infrequent probes, and selects major_sbcs_.
  void run_round();
  // Returns whether a probe was due.
  bool probe_sbc(Ipv4Address address, Sbc& sbc, bool is_major);
  void probe_major_sbcs();
  // Returns false if the next hop is unresolved.
  bool send_probe(Ipv4Address address);
  void publish_leg_counts(const LegCounts& counts);
  bool is_routed(Ipv4Address address) const { return context_.config.get_next_hop_address(address) != address; }

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  PathChecker& path_checker_;
  absl::flat_hash_map<Ipv4Address, Sbc> sbcs_;
  absl::btree_map<Ipv4Address, MajorSbc> major_sbcs_;
  int leg_count_ = 0;
  Duration min_probe_interval_ = kSbcTimeout;
  LegCounts published_counts_;
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint major_check_time_ = context_.now;
};

}  // namespace pomona::dataplane
