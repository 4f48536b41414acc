// A queue of an XDP port. It receives from a BPF ring buffer, and transmits through the hook on a TAP device.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "port/descriptor.hpp"
#include "port/kernel_forwarder.hpp"
#include "port/port.hpp"

struct ring_buffer;

namespace pomona::port {

class XdpQueue final : public Queue {
 public:
  // Throws std::system_error.
  XdpQueue(Descriptor ring_map, Descriptor tap_queue);

  std::span<const MutableBytes> receive_frames() override;
  Duration get_batch_age() const override;
  std::uint8_t* allocate_frame(std::size_t size) override;
  void transmit_frames() override { transmit_frames_if({}); }
  void transmit_frames_if(const TransmitCondition& condition) override;
  void discard_frames() override { transmit_batch_.clear_frames(); }
  void wait_for_frames(Duration timeout) override;
  void wake() override { waiter_.wake(); }
  int get_descriptor() const override { return ring_map_.get(); }

  // From now on, received frames stay in the pending counts of `legs` until release_frames().
  void set_tables(std::span<KernelLeg> legs, KernelWorker& worker);
  // From now on, one system call can transmit several frames.
  void set_batch(TransmitBatch& batch, std::uint8_t batch_index);
  // See KernelForwarder for these two.
  std::uint64_t get_received_count() const { return released_count_ + pending_records_.size(); }
  void release_frames(std::uint64_t frame_count);

  PortCounters get_counters() const { return {.transmit_drop_count = transmit_drop_count_}; }

 private:
  // Frames in one buffer.
  class Batch {
   public:
    Batch();
    bool is_full() const;
    // Requires !is_full(), and a `size` of at most kMaxJumboFrameSize.
    MutableBytes append_frame(std::size_t size);
    std::span<const MutableBytes> get_frames() const { return frames_; }
    void clear_frames();

   private:
    std::vector<std::uint8_t> buffer_;
    std::size_t used_size_ = 0;
    std::vector<MutableBytes> frames_;
  };

  static int store_record(void* queue, void* data, std::size_t size);
  bool write_frame(MutableBytes frame, const FrameTrailer& trailer);
  bool write_batch(std::span<const MutableBytes> frames, const FrameTrailer& trailer);

  Descriptor ring_map_;
  Descriptor tap_queue_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
  std::span<KernelLeg> legs_;
  KernelWorker* worker_ = nullptr;
  TransmitBatch* kernel_batch_ = nullptr;
  std::uint8_t kernel_batch_index_ = 0;
  // Of the frames in a pending count.
  std::deque<FrameRecord> pending_records_;
  std::uint64_t released_count_ = 0;
  // Of `receive_batch_`, by FrameClass.
  std::array<std::uint32_t, kFrameClassCount> class_counts_{};
  // Of the first frame in `receive_batch_`.
  std::uint32_t batch_arrival_time_ms_ = 0;
  Batch receive_batch_;
  Batch transmit_batch_;
  Waiter waiter_;
  std::atomic<std::uint64_t> transmit_drop_count_ = 0;
};

}  // namespace pomona::port
