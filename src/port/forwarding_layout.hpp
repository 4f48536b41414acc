// The tables from which the kernel forwards RTP. Freestanding, because it is also compiled for BPF. A MAC address is an
// integer whose first six bytes in memory are the address. Other values are in host byte order.
#pragma once

#include "continuity/reception_statistics.hpp"
#include "port/xdp_layout.hpp"

namespace pomona::port {

// What never changes in a relay's run. With an `address_count` of 0, the kernel forwards nothing.
struct ForwardingConfig {
  uint64_t own_mac;
  // Equal to `own_mac` without a virtual MAC.
  uint64_t service_mac;
  uint32_t first_address;
  uint32_t address_count;
  uint32_t first_port;
  uint32_t port_count;
  uint16_t group;
  uint16_t vlan_id;
  // The forwarder reads KernelWorker::virtual_time_ns instead of CLOCK_MONOTONIC.
  bool uses_virtual_time;
};

// The parts of KernelLeg::ownership. While kKernelOwned is set, only a CPU that has set kKernelBusy may access the rest
// of the entry. The worker takes the entry back by clearing kKernelOwned and waiting for the end of kKernelBusy. So the
// kernel never waits for a worker, which may be paused.
inline constexpr uint64_t kKernelOwned = 1ULL << 63;
inline constexpr uint64_t kKernelBusy = 1ULL << 62;
inline constexpr uint64_t kCountMask = (1 << 15) - 1;
// Each direction has 15 bits for its pending count: the number of its frames that the worker has been given and not yet
// released. Later ones must follow them.
constexpr uint64_t get_pending_unit(Direction direction) { return direction == Direction::to_engine ? 1 : 1 << 15; }
constexpr uint32_t get_pending_count(uint64_t ownership, Direction direction) {
  return ownership / get_pending_unit(direction) & kCountMask;
}
// It has 15 more for its in-order count: the number of its latest pending frames that the kernel has not overtaken.
constexpr uint64_t get_in_order_unit(Direction direction) { return get_pending_unit(direction) << 30; }
constexpr bool has_overtaken_frames(uint64_t ownership, Direction direction) {
  return get_pending_count(ownership, direction) > (ownership / get_in_order_unit(direction) & kCountMask);
}
// What one frame that has not been overtaken adds to KernelLeg::ownership.
constexpr uint64_t get_frame_unit(Direction direction) {
  return get_pending_unit(direction) + get_in_order_unit(direction);
}
// Returns `ownership` without the oldest pending frame of `direction`.
constexpr uint64_t remove_pending_frame(uint64_t ownership, Direction direction) {
  return ownership -
         (has_overtaken_frames(ownership, direction) ? get_pending_unit(direction) : get_frame_unit(direction));
}
// Keeps one stream from filling the queue.
inline constexpr uint32_t kMaxPendingCount = 1024;

enum class StreamValidity : uint8_t {
  none,
  // Under stream.epoch.
  own_epoch,
  // Under any other epoch, which the first packet then fixes. A standby prepares its streams in this way.
  later_epoch,
};

// A copy of all that a leg's steady RTP needs, in both directions.
struct alignas(128) KernelLeg {
  uint64_t ownership;
  uint64_t pin_token;
  uint32_t remote_address;
  uint16_t remote_port;
  uint16_t engine_index;
  uint16_t engine_port;
  uint8_t leg_index;
  // The one payload type from the SBC that needs no worker, and its clock rate.
  uint8_t payload_type;
  uint32_t clock_rate;
  continuity::ReceptionStatistics statistics;

  // The Ethernet source of the latest packet from the SBC.
  uint64_t source_mac;
  continuity::SteadyState stream;
  uint32_t ssrc;
  uint16_t next_hop_index;
  // To the SBC, since the worker wrote the entry.
  uint16_t sent_packet_count;
  StreamValidity stream_validity;
  // Of a direct call, whose RTP from the SBC continues the peer leg's `stream`. Otherwise `peer_slot` is kNoSlot.
  uint8_t peer_payload_type;
  uint8_t peer_worker_index;
  uint32_t peer_slot;
};
static_assert(sizeof(KernelLeg) == 128);

// BPF arrays have small pages, so each page has legs of one steering bucket. The two legs of a call then mostly share
// a page, and a worker's sweep touches no page of another worker.
inline constexpr uint32_t kLegsPerPage = 4096 / sizeof(KernelLeg);
// The size of the table of legs is a multiple of this.
inline constexpr uint32_t kLegsPerTile = kLegsPerPage * kBucketCount;

// Returns the index of the leg in `slot`. That of kNoSlot is beyond every table.
constexpr uint32_t get_leg_index(uint32_t slot) {
  return slot / kLegsPerTile * kLegsPerTile + slot % kBucketCount * kLegsPerPage + slot / kBucketCount % kLegsPerPage;
}

struct KernelEngine {
  // Until then, the worker holds the engine's RTP for a re-pin.
  uint64_t hold_end_time_ns;
  uint32_t address;
  uint16_t next_hop_index;
};

inline constexpr uint32_t kKernelEngineCount = 1024;
inline constexpr uint32_t kKernelPeerCount = 8;

// A worker is overloaded when this many frames of calls wait for it. That can leave a gap in every stream, so it lasts
// until each has had its next packet.
inline constexpr uint32_t kOverloadFrameCount = 2048;
inline constexpr uint64_t kOverloadDurationNs = 60'000'000;

// A longer queue would delay probes and votes. ARP has the lowest limit, because each request may need a signed reply.
constexpr uint32_t get_max_queued_count(FrameClass frame_class) {
  if (frame_class == FrameClass::arp) return 256;
  return frame_class == FrameClass::other ? 1024 : 16384;
}

// Addresses in one /16 never collide.
constexpr uint16_t hash_address(uint32_t address) { return address + (address >> 16) * 40503; }

// In this last part of a lease, the kernel forwards only while the worker has polled within kMaxPollAgeNs. The final
// packets of a stopped process thus leave the network before its successor can begin.
inline constexpr uint64_t kLeaseMarginNs = 7'000'000;
inline constexpr uint64_t kMaxPollAgeNs = 1'000'000;

// A copy of one worker's state, for the legs of that worker.
struct alignas(128) KernelWorker {
  // In the format of pack_lease: the epoch under which the worker forwards, and when it counts as stalled.
  uint64_t permission;
  uint64_t group_clock_origin_ns;
  uint64_t activation_time_ns;
  // The group time after which earlier actives sent nothing.
  uint64_t takeover_time_ms;
  // For frames to the SBCs.
  uint64_t source_mac;
  // All bits of the epoch in `permission`.
  uint32_t epoch;
  // Until then, steady packets overtake pending and missing ones. Otherwise legs would never return to the kernel.
  uint64_t overload_end_time_ns;
  // In a switchover, frames go to this relay until the end time.
  uint64_t successor_mac;
  uint64_t successor_end_time_ns;
  // After a switchover, engine frames of the previous epoch count if they come from one of these. Otherwise all are 0.
  uint64_t predecessor_macs[kKernelPeerCount];
  // Frames that the worker has taken from its ring buffer but not yet handled.
  alignas(128) uint32_t waiting_frame_count;
  uint64_t poll_time_ns;
  uint64_t virtual_time_ns;
  // Frames in the ring buffer, by FrameClass.
  alignas(128) uint32_t queued_frame_counts[kFrameClassCount];
  // The worker sets it before it waits. Only the next frame wakes it, because each wake-up costs an interrupt.
  uint32_t has_wake_request;
  alignas(128) KernelEngine engines[kKernelEngineCount];
  // 0 while a neighbor is not resolved.
  uint64_t neighbor_macs[UINT16_MAX + 1];
  // By hash_address. Set for every engine, relay and witness that the worker has known.
  bool is_cluster_host[UINT16_MAX + 1];
};

// Per CPU: the legs of the frames that wait in the kernel's bulk queue, until they have been loaded.
struct QueuedLegs {
  // That queue holds 16 frames, and is emptied when a further one arrives.
  static constexpr uint32_t kCapacity = 17;
  uint32_t count;
  uint32_t indexes[kCapacity];
  // When the previous legs were loaded. That is within the poll in which their frames leave.
  uint64_t load_time_ns;
};

// Per CPU.
struct KernelCounters {
  uint64_t to_engine_packet_count;
  uint64_t to_remote_packet_count;
  uint64_t to_successor_frame_count;
  uint64_t receive_drop_count;
  uint64_t fenced_frame_count;
  // A sample of the forwarded packets, and the program's run time for them.
  uint64_t timed_packet_count;
  uint64_t timed_duration_ns;
  // These two are the program's own. The time is 0 unless the current frame is timed.
  uint64_t frame_count;
  uint64_t timing_start_time_ns;
};

}  // namespace pomona::port
