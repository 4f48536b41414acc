// Executes CheckPaths, on worker 0. A probe queues behind the packets that were sent before it, so its reply shows that
// they have left the path. See journal/drain-evidence.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "dataplane/transmitter.hpp"

namespace pomona::dataplane {

class PathChecker {
 public:
  PathChecker(WorkerContext& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {}

  void start_checks(const CheckPaths& command);
  // Reports the checks that have ended, and sends the probes that the others need.
  void continue_checks();

  // The relay loads another table, whose legs an earlier process or another relay may have served until now.
  void record_table_reset() { table_reset_time_ = context_.now; }

  // Any worker has sent an echo request to `address`.
  void record_echo_request(Ipv4Address address);
  void record_echo_reply(Ipv4Address address, TimePoint request_time);
  void record_arp_reply(const packet::ArpMessage& reply);

 private:
  // One kind of probe to one host.
  struct Probe {
    TimePoint request_time;
    // The send time of the latest request that was answered.
    std::optional<TimePoint> answered_time;
    // Of the first request since the latest reply.
    std::optional<TimePoint> unanswered_time;
    Duration round_trip_time{};

    // Returns false once the host appears to ignore this kind, or to be down.
    bool expects_reply(TimePoint now) const { return is_awaited(now, now); }
    // Returns whether a check from `start_time` still waits for a reply.
    bool is_awaited(TimePoint start_time, TimePoint now) const;
    void record_request(TimePoint now);
    void record_reply(TimePoint send_time, TimePoint now);
  };

  struct Host {
    // Known once it has answered an ARP request.
    std::optional<MacAddress> mac;
    Probe echo;
    Probe arp;
    TimePoint use_time;
  };

  struct Check {
    std::uint64_t number = 0;
    // Rounded down like the send time of an echo request.
    TimePoint start_time;
  };

  Host& use_host(Ipv4Address address);
  // Returns whether the check of `address` from `start_time` has ended. Otherwise it sends the probes that are due.
  bool continue_check(Ipv4Address address, TimePoint start_time);

  WorkerContext& context_;
  Transmitter& transmitter_;
  // The SBC addresses and their next hops.
  absl::flat_hash_map<Ipv4Address, Host> hosts_;
  absl::btree_map<Ipv4Address, std::deque<Check>> checks_;
  TimePoint table_reset_time_ = context_.now;
  TimePoint next_round_time_;
  TimePoint next_erasure_time_;
  // For the current round.
  std::size_t probe_count_ = 0;
};

}  // namespace pomona::dataplane
