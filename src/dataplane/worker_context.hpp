#pragma once

#include "continuity/stream.hpp"
#include "dataplane/shared_state.hpp"
#include "packet/udp.hpp"

namespace pomona::dataplane {

constexpr DropReason to_drop_reason(packet::ParseError error) {
  using enum packet::ParseError;
  if (error == invalid_ipv4_checksum || error == invalid_udp_checksum) return DropReason::bad_checksum;
  if (error == unsupported_ether_type || error == unsupported_ip_protocol) return DropReason::other_destination;
  return DropReason::malformed_frame;
}

// After a switchover, the previous active keeps the virtual MAC and passes frames on while the engines learn the new
// epoch. A frame of the previous epoch that arrived directly would have to be dropped.
inline constexpr Duration kVirtualMacClaimDelay = 4ms;

// What the parts of one worker have in common.
struct WorkerContext {
  SharedState& shared;
  const std::size_t worker_index;
  // A copy, which saves the packet path a pointer load.
  const DataplaneConfig config = shared.config;
  WorkerChannel& channel = shared.channels[worker_index];
  const MacAddress mac = shared.port.get_mac_address();
  // The virtual MAC, if the group has one.
  const MacAddress service_mac = config.uses_virtual_mac ? config.get_virtual_mac() : mac;
  const MacAddress test_mac = config.get_test_mac();

  // The start of the current poll.
  TimePoint now = shared.read_clock();
  SetRole role;
  TimePoint activation_time = now;
  GroupClock group_clock{now};
  continuity::Context stream_context;
  bool has_new_events = false;
  // Since the port's queue was last empty.
  std::size_t continuous_frame_count = 0;

  // Worker 0 receives all ARP, fragments and probe replies, and runs the timers that the relay needs only once.
  bool is_first_worker() const { return worker_index == 0; }

  bool may_transmit(TimePoint time) const { return role.is_active && shared.permission.is_granted(role.epoch, time); }

  GroupTime get_group_time() const { return group_clock.to_group_time(now); }
  continuity::StreamTime to_stream_time(TimePoint time) const {
    return std::chrono::floor<continuity::StreamTime>(group_clock.to_group_time(time));
  }

  bool is_local_mac(const MacAddress& address) const { return address == mac || address == service_mac; }

  // Returns the MAC to which the virtual IPs resolve while this relay is active.
  const MacAddress& get_announced_mac() const { return shared.announces_own_mac ? mac : service_mac; }
  bool is_mac_claim_delayed() const { return role.follows_switchover && now < activation_time + kVirtualMacClaimDelay; }
  // Returns the Ethernet source for frames that need the transmit permission.
  const MacAddress& get_fenced_source_mac() const { return is_mac_claim_delayed() ? mac : get_announced_mac(); }

  static void add_count(std::uint64_t& counter, std::uint64_t count = 1) {
    std::atomic_ref(counter).store(counter + count, std::memory_order_relaxed);
  }

  void count_drop(DropReason reason, std::uint64_t count = 1) {
    add_count(channel.counters.drop_counts[to_underlying(reason)], count);
  }

  // Events that come in bulk leave part of the queue to barriers, statistics and probe replies.
  bool has_bulk_event_space() const { return channel.events.write_available() > WorkerChannel::kEventCapacity / 4; }

  // For an event that can wait for the control thread's next probe round.
  void queue_event(const Event& event) {
    check_invariant(channel.events.push(event), "the caller checked for space in the event queue");
  }

  // Also wakes the control thread.
  void emit_event(const Event& event) {
    queue_event(event);
    has_new_events = true;
  }
};

}  // namespace pomona::dataplane
