// User space's side of the forwarding that an XDP port does in the kernel.
#pragma once

#include <atomic>
#include <cstring>
#include <span>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"
#include "port/forwarding_layout.hpp"

namespace pomona::port {

class KernelForwarder {
 public:
  virtual ~KernelForwarder() = default;

  // Indexed by get_leg_index().
  virtual std::span<KernelLeg> get_legs() = 0;
  virtual KernelWorker& get_worker(std::size_t queue_index) = 0;
  // These two are for the thread of the queue. The first returns how many frames with a pending count it has ever
  // received. The second removes the first `frame_count` of those from their pending counts.
  virtual std::uint64_t get_received_count(std::size_t queue_index) const = 0;
  virtual void release_frames(std::size_t queue_index, std::uint64_t frame_count) = 0;
  virtual KernelCounters get_kernel_counters() const = 0;
  // Indexed by CPU.
  virtual std::vector<KernelCounters> read_cpu_counters() const = 0;
};

// Removes the oldest pending frame of `direction`.
inline void release_pending_frame(KernelLeg& leg, Direction direction) {
  const std::atomic_ref ownership(leg.ownership);
  for (std::uint64_t value = ownership;
       !ownership.compare_exchange_weak(value, remove_pending_frame(value, direction));) {
  }
}

// Returns `time` as the BPF programs read it from CLOCK_MONOTONIC.
inline std::uint64_t to_kernel_time(TimePoint time) { return std::max(time.time_since_epoch(), Duration{}) / 1ns; }

inline std::uint64_t to_kernel_mac(const MacAddress& address) {
  std::uint64_t value = 0;
  std::memcpy(&value, address.data(), address.size());
  return value;
}

}  // namespace pomona::port
