#include "lab/bridge/veth_feeder.hpp"

#include <bpf/bpf.h>
#include <veth_feeder.skel.h>

#include <random>

#include "port/bpf_objects.hpp"
#include "port/interface.hpp"
#include "port/multi_queue_port.hpp"
#include "port/xdp_queue.hpp"

namespace pomona::lab {
namespace {

using port::check_system_call;

constexpr std::size_t kRingSize = 2 << 20;

class FeederQueue final : public port::Queue {
 public:
  FeederQueue(std::uint8_t index, port::Descriptor tap_queue, std::uint32_t timing_interval)
      : index_(index),
        timing_interval_(timing_interval),
        queue_(port::create_ring_map(kRingSize), std::move(tap_queue)) {}

  void set_batch(FeederBatch& batch) {
    batch_ = &batch;
    batch.index = index_;
    batch.owner = kOwnedByThread;
  }

  // Merges the frames of the batch and of the ring in their order of arrival.
  std::span<const MutableBytes> receive_frames() override {
    returned_frames_.clear();
    const auto take_returned_frame = [&] {
      port::BatchFrame& frame = batch_->frames[returned_index_++];
      returned_frames_.emplace_back(frame.bytes, frame.size);
    };
    while (returned_index_ < batch_->returned_count &&
           static_cast<std::int32_t>(batch_->preceding_ring_counts[returned_index_] - ring_frame_count_) <= 0) {
      take_returned_frame();
    }
    if (!returned_frames_.empty()) return returned_frames_;
    if (ring_frames_.empty()) ring_frames_ = queue_.receive_frames();
    if (!ring_frames_.empty()) {
      ++ring_frame_count_;
      return std::exchange(ring_frames_, ring_frames_.subspan(1)).first(1);
    }
    // The ring was full, or another CPU is still writing the frame that was counted.
    if (returned_index_ < batch_->returned_count) take_returned_frame();
    return returned_frames_;
  }

  std::uint8_t* allocate_frame(std::size_t size) override {
    port::check_frame_size(size);
    if (batch_->frame_count == kFeederBatchSize) return nullptr;
    port::BatchFrame& frame = batch_->frames[batch_->frame_count++];
    frame.size = size;
    return frame.bytes;
  }

  void transmit_frames() override {
    if (batch_->frame_count == 0) return;
    batch_->next_index = batch_->returned_count = returned_index_ = 0;
    batch_->is_timed = random_generator_() % timing_interval_ == 0;
    batch_->poll_time_ns = 0;
    while (batch_->next_index < batch_->frame_count && feed_frames()) {
    }
    poll_time_ns_ += batch_->poll_time_ns * timing_interval_;
    discard_frames();
  }

  void discard_frames() override { batch_->frame_count = 0; }
  void wait_for_frames(Duration timeout) override { queue_.wait_for_frames(timeout); }
  void wake() override { queue_.wake(); }
  int get_descriptor() const override { return queue_.get_descriptor(); }

  port::PortCounters get_counters() const { return queue_.get_counters(); }
  Duration get_poll_time() const { return poll_time_ns_.load() * 1ns; }

 private:
  // Feeds frames until the relay has kept all buffers, which the kernel makes out of copies of one frame. Returns false
  // if it fed none.
  bool feed_frames() {
    const std::uint32_t first_index = batch_->next_index;
    batch_->remaining_copy_count = kFeederBufferCount;
    *queue_.allocate_frame(1) = index_;
    queue_.transmit_frames();
    // This thread may have moved to another CPU, while ksoftirqd finishes a poll on the previous one.
    const std::atomic_ref owner(batch_->owner);
    for (std::uint64_t value = owner;
         value == kLockedByProgram || !owner.compare_exchange_weak(value, kOwnedByThread);) {
      value = owner;
    }
    if (std::exchange(batch_->has_fed_frame, false) && batch_->is_timed)
      batch_->poll_time_ns += port::to_kernel_time(Clock::now()) - batch_->run_time_ns;
    return batch_->next_index > first_index;
  }

  std::uint8_t index_;
  std::uint32_t timing_interval_;
  std::minstd_rand random_generator_{std::random_device{}()};
  port::XdpQueue queue_;
  FeederBatch* batch_ = nullptr;
  std::vector<MutableBytes> returned_frames_;
  // Of the next returned frame in the batch.
  std::uint32_t returned_index_ = 0;
  // Those that receive_frames() has taken from the ring and not yet returned, and the number of earlier ones.
  std::span<const MutableBytes> ring_frames_;
  std::uint32_t ring_frame_count_ = 0;
  std::atomic<std::int64_t> poll_time_ns_ = 0;
};

class Feeder final : public port::MultiQueuePort<FeederQueue, VethFeeder> {
 public:
  Feeder(const port::Interface& interface, std::size_t queue_count, const VirtualEndpointSpace& endpoint_space,
         std::uint32_t timing_interval)
      : MultiQueuePort(interface.mac_address) {
    port::TapDevice tap = port::create_tap_device(queue_count);
    for (port::Descriptor& tap_queue : tap.queues)
      queues.emplace_back(queues.size(), std::move(tap_queue), timing_interval);
    check_system_call(programs_ ? 0 : -1, "open the feeder's programs");
    programs_->rodata->queue_count = queue_count;
    programs_->rodata->first_address = to_underlying(endpoint_space.first_address);
    programs_->rodata->address_count = endpoint_space.address_count;
    bpf_map__set_max_entries(programs_->maps.batches, queue_count);
    bpf_map__set_max_entries(programs_->maps.copies, kFeederBufferCount + 1);
    port::load_with_rings(programs_->skeleton, programs_->maps.rings, *this);
    batches_.emplace(programs_->maps.batches);
    for (std::size_t index = 0; index < queue_count; ++index) queues[index].set_batch((*batches_)[index]);

    port::fill_device_map(programs_->maps.copies, programs_->progs.fill_frame, interface.index);
    attach_program(programs_->progs.collect_frame, interface.index);
    attach_program(programs_->progs.copy_frame, tap.index);
  }

  Duration get_poll_time() const override {
    Duration time{};
    for (const FeederQueue& queue : queues) time += queue.get_poll_time();
    return time;
  }

 private:
  void attach_program(const bpf_program* program, int interface_index) {
    links_.push_back(port::attach_xdp_program(program, interface_index, port::XdpMode::native));
    check_system_call(links_.back().get(), "attach a feeder program");
  }

  std::unique_ptr<veth_feeder_bpf, void (*)(veth_feeder_bpf*)> programs_{veth_feeder_bpf__open(),
                                                                         veth_feeder_bpf__destroy};
  std::optional<port::MappedArray<FeederBatch>> batches_;
  std::vector<port::Descriptor> links_;
};

}  // namespace

std::unique_ptr<VethFeeder> open_veth_feeder(const std::string& interface_name, std::size_t queue_count,
                                             const VirtualEndpointSpace& endpoint_space,
                                             std::uint32_t timing_interval) {
  return std::make_unique<Feeder>(port::find_interface(interface_name), queue_count, endpoint_space, timing_interval);
}

}  // namespace pomona::lab
