// A multi-queue attachment to an Ethernet segment.
#pragma once

#include <optional>
#include <span>

#include "common/address.hpp"
#include "common/bytes.hpp"
#include "common/result.hpp"
#include "common/time.hpp"

namespace pomona::port {

// Ethernet header, VLAN tag and 1,500 bytes of IPv4.
inline constexpr std::size_t kMaxFrameSize = 1518;

inline void check_frame_size(std::size_t size) {
  check_invariant(size > 0 && size <= kMaxFrameSize, "a frame has 1 to kMaxFrameSize bytes");
}

// What must still hold when a frame reaches the device.
struct TransmitCondition {
  // If set, the port's lease must be valid for this epoch.
  std::optional<Epoch> lease_epoch;
  TimePoint expiry_time = TimePoint::max();
};

// One receive and transmit queue. One thread uses it; only wake() may be called from others.
//
// An unfragmented UDP frame arrives on queue `get_steering_bucket(destination_port) % queue_count`, and every other
// frame on queue 0.
class Queue {
 public:
  virtual ~Queue() = default;

  // Returns a batch of frames without blocking. They stay valid and writable until the next call.
  virtual std::span<const MutableBytes> receive_frames() = 0;
  // Returns the time since the first frame of that batch arrived, or 0 if the port does not record arrival times.
  virtual Duration get_batch_age() const { return {}; }

  // Appends a frame of `size` bytes, at most kMaxFrameSize, to the transmit batch and returns its buffer. Returns
  // nullptr when the batch is full. It never transmits, so the caller can check its lease before every transmission.
  virtual std::uint8_t* allocate_frame(std::size_t size) = 0;

  // Transmits the batch and empties it.
  virtual void transmit_frames() = 0;
  // The same, for a caller that has checked `condition` but may be paused before the call ends. An XDP port checks it
  // again in the kernel. A segment port sends the lease's deadline along, for the segment to check.
  virtual void transmit_frames_if(const TransmitCondition& /*condition*/) { transmit_frames(); }

  // Empties the batch without transmitting.
  virtual void discard_frames() = 0;

  // Blocks until a frame arrives, wake() is called or `timeout` passes. A wake() before the call is not lost. It
  // may return earlier while transmitted frames wait for the device.
  virtual void wait_for_frames(Duration timeout) = 0;
  virtual void wake() = 0;

  // Returns a descriptor that polls readable while frames are pending, for a thread that serves several ports.
  // Returns -1 if receive_frames finds an empty queue without a system call.
  virtual int get_descriptor() const = 0;
};

// Like Queue::allocate_frame, but transmits a full batch first. For a sender that has no lease to check.
inline std::uint8_t* allocate_frame_or_transmit(Queue& queue, std::size_t size) {
  if (std::uint8_t* frame = queue.allocate_frame(size)) return frame;
  queue.transmit_frames();
  return queue.allocate_frame(size);
}

// Losses inside the port since it was opened: frames for XDP, datagrams of many frames for the segment port.
struct PortCounters {
  std::uint64_t receive_drop_count = 0;
  std::uint64_t transmit_drop_count = 0;

  PortCounters& operator+=(const PortCounters& other) {
    receive_drop_count += other.receive_drop_count;
    transmit_drop_count += other.transmit_drop_count;
    return *this;
  }
};

class KernelForwarder;

class Port {
 public:
  virtual ~Port() = default;

  virtual MacAddress get_mac_address() const = 0;
  virtual std::size_t get_queue_count() const = 0;
  virtual Queue& get_queue(std::size_t index) = 0;
  // May be called from any thread.
  virtual PortCounters get_counters() const { return {}; }
  // Replaces the lease for Queue::transmit_frames_if. May be called from any thread.
  virtual void set_lease(Epoch /*epoch*/, TimePoint /*deadline*/) {}
  // Returns nullptr unless the port forwards in the kernel.
  virtual KernelForwarder* get_kernel_forwarder() { return nullptr; }
  // Adds PortConfig::virtual_mac to the NIC's addresses, or removes it. A NIC's embedded switch delivers what other
  // functions of that NIC send to a registered address, and keeps it from the wire. It can block.
  virtual Result<> register_virtual_mac(bool /*is_registered*/) { return {}; }
  // False if the interface is down, absent or without a link.
  virtual bool has_carrier() const { return true; }
  // Returns whether the interface has changed so that the port must be opened again, or the reason why that would
  // fail. It can block, so workers must not call it.
  virtual Result<bool> check_interface_change() const { return false; }
};

}  // namespace pomona::port
