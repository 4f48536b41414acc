// The memory that an XDP port shares with its programs. Freestanding, because it is also compiled for BPF.
#pragma once

#include <stdint.h>

namespace pomona::port {

// The largest frame that a queue receives: an MTU of 9,216 with a VLAN tag.
inline constexpr uint32_t kMaxJumboFrameSize = 9234;

// The same as in common/virtual_endpoint_space.hpp.
inline constexpr uint32_t kBucketCount = 64;
constexpr uint16_t get_tunnel_port_of(uint32_t slot) { return 4096 + 2 * (slot % kBucketCount); }

inline constexpr uint32_t kNoSlot = UINT32_MAX;

enum class Direction : uint8_t { to_engine, to_remote };

// Each class has its own share of a worker's queue, so that a flood displaces only frames of its own class.
enum class FrameClass : uint8_t {
  // Unknown sources, ng and fragments.
  other,
  arp,
  // Probe replies, RTCP, votes and the like, from an engine, a relay or a witness.
  cluster,
  // RTP from an engine, and anything from the signaled source of a leg.
  call,
};
inline constexpr uint32_t kFrameClassCount = 4;

// Precedes each frame in a queue's ring buffer.
struct FrameRecord {
  // The leg whose pending count for `direction` includes the frame, or kNoSlot.
  uint32_t slot;
  // The low bits of CLOCK_MONOTONIC.
  uint32_t arrival_time_ms;
  uint16_t frame_size;
  Direction direction;
  FrameClass frame_class;
};

// Follows each frame that a queue transmits. The transmit hook removes it.
struct FrameTrailer {
  uint64_t expiry_time_ns;
  uint32_t epoch;
  uint32_t needs_lease;
};

struct alignas(64) BatchFrame {
  uint32_t size;
  // An odd number of cache lines spreads the frames over all cache sets.
  uint8_t bytes[1596];
};

// Frames that one system call transmits. It writes a frame of one byte, the index of the batch. The kernel broadcasts
// that to a device map whose entries all name one interface, and a program there fills in each copy.
template <uint32_t Capacity>
struct FrameBatch {
  static constexpr uint32_t kCapacity = Capacity;
  uint32_t frame_count;
  uint32_t next_index;
  BatchFrame frames[Capacity];
};

// With the original frame, as many as the kernel passes to a driver in one call.
using TransmitBatch = FrameBatch<15>;

// A lease is one word, so that a program never combines the epoch of one lease with the deadline of another. The low 16
// bits of the epoch replace those of the deadline, which ends the lease up to 66 microseconds early.
constexpr uint64_t pack_lease(uint32_t epoch, uint64_t deadline_ns) {
  return deadline_ns >> 16 << 16 | (epoch & 0xffff);
}

constexpr bool is_lease_valid(uint64_t lease, uint32_t epoch, uint64_t now_ns) {
  return (lease & 0xffff) == (epoch & 0xffff) && now_ns < lease >> 16 << 16;
}

}  // namespace pomona::port
