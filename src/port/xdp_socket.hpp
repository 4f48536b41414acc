// AF_XDP memory and sockets. Constructors throw std::system_error.
#pragma once

#include <xdp/xsk.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "port/interface.hpp"
#include "port/port.hpp"

namespace pomona::port {

// Frames per receive batch of one socket, and per transmit batch.
inline constexpr std::uint32_t kXdpBatchSize = 64;
inline constexpr std::uint64_t kXdpChunkSize = 2048;
inline constexpr std::uint32_t kTransmitChunkCount = 2048;
inline constexpr Duration kTransmitRetryInterval = 5ms;

// The frame memory of one device queue, shared by all sockets on it. Its first kTransmitChunkCount chunks belong to
// the queue's XdpTransmitter.
class Umem {
 public:
  explicit Umem(std::uint32_t receive_chunk_count);

  std::uint8_t* get_data(std::uint64_t offset) const { return memory_.get() + offset; }

  // Moves `offsets` to the fill ring, unless another thread is using it. Returns whether the driver needs a wake-up.
  bool try_refill(std::vector<std::uint64_t>& offsets);

 private:
  friend class XdpSocket;
  friend class XdpTransmitter;

  std::unique_ptr<std::uint8_t, void (*)(void*)> memory_{nullptr, std::free};
  // libxdp requires zeroed rings.
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons completion_ring_{};
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> handle_{nullptr, xsk_umem__delete};
  std::mutex fill_mutex_;
};

// Receives the frames of one device queue that belong to one port queue.
class XdpSocket {
 public:
  XdpSocket(const Interface& interface, std::uint32_t device_queue, std::shared_ptr<Umem> umem,
            std::uint32_t receive_ring_size);

  // Releases the previous batch and appends the next to `frames`.
  void receive_frames(std::vector<MutableBytes>& frames);

  int get_descriptor() const { return xsk_socket__fd(handle_.get()); }
  bool is_zero_copy() const;
  std::uint64_t get_receive_drop_count() const;

 private:
  friend class XdpTransmitter;

  std::shared_ptr<Umem> umem_;
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod transmit_ring_{};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> handle_{nullptr, xsk_socket__delete};
  std::vector<std::uint64_t> received_offsets_;
};

// The transmit half of a Queue. A Umem has one completion ring, so at most one of its sockets has a transmitter.
class XdpTransmitter {
 public:
  explicit XdpTransmitter(XdpSocket& socket);

  std::uint8_t* allocate_frame(std::size_t size);
  void transmit_frames();
  void discard_frames();
  // Expires and retries the submitted frames that the kernel has not taken, and leaves the batch alone. Returns whether
  // there were any; it is then due again within kTransmitRetryInterval.
  bool service_ring();

  // These two are for any thread.
  std::uint64_t get_drop_count() const { return drop_count_; }
  Duration get_stall_duration() const { return stall_duration_.load(std::memory_order_relaxed); }

 private:
  void reclaim_chunks();
  void run_driver();
  void erase_unsent_frames();
  std::uint32_t get_unsent_count();

  XdpSocket& socket_;
  std::vector<std::uint64_t> free_offsets_;
  std::vector<xdp_desc> batch_;
  // The ring's producer index at `mark_time_`. One mark at a time measures how long frames wait in the ring.
  std::uint32_t marked_index_ = 0;
  TimePoint mark_time_;
  // Of the last batch that the kernel did not take at once.
  TimePoint submit_time_;
  TimePoint retry_time_;
  // The ring's consumer index after the last retry.
  std::uint32_t consumer_index_ = 0;
  std::atomic<Duration> stall_duration_{};
  // The producer index at the last erase_unsent_frames.
  std::uint32_t erased_index_ = 0;
  // Takes the frames that are dropped because the driver holds every chunk.
  std::array<std::uint8_t, kMaxFrameSize> overflow_buffer_{};
  std::atomic<std::uint64_t> drop_count_ = 0;
};

}  // namespace pomona::port
