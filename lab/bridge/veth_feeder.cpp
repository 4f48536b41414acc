#include "lab/bridge/veth_feeder.hpp"

#include <bpf/bpf.h>
#include <veth_feeder.skel.h>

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
  FeederQueue(std::uint8_t index, port::Descriptor tap_queue)
      : index_(index), queue_(port::create_ring_map(kRingSize), std::move(tap_queue)) {}

  void set_batch(FeederBatch& batch) {
    batch_ = &batch;
    batch.index = index_;
  }

  std::span<const MutableBytes> receive_frames() override {
    returned_frames_.clear();
    for (port::BatchFrame& frame : std::span(batch_->frames, std::exchange(batch_->returned_count, 0))) {
      returned_frames_.emplace_back(frame.bytes, frame.size);
    }
    return returned_frames_.empty() ? queue_.receive_frames() : returned_frames_;
  }

  std::uint8_t* allocate_frame(std::size_t size) override {
    port::check_frame_size(size);
    if (batch_->frame_count == kFeederBatchSize) return nullptr;
    port::BatchFrame& frame = batch_->frames[batch_->frame_count++];
    frame.size = size;
    return frame.bytes;
  }

  // The kernel makes a batch's frames out of copies of one.
  void transmit_frames() override {
    if (batch_->frame_count == 0) return;
    batch_->next_index = batch_->poll_start_time_ns = batch_->poll_end_time_ns = 0;
    batch_->needs_wake = false;
    std::atomic_ref(batch_->is_in_progress).store(true);
    *queue_.allocate_frame(1) = index_;
    queue_.transmit_frames();
    std::atomic_ref(batch_->is_in_progress).store(false);
    const std::uint64_t start_time_ns = batch_->poll_start_time_ns;
    const std::uint64_t end_time_ns =
        batch_->poll_end_time_ns > start_time_ns ? batch_->poll_end_time_ns : port::to_kernel_time(Clock::now());
    if (start_time_ns != 0) poll_time_ns_ += end_time_ns - start_time_ns;
    discard_frames();
  }

  void discard_frames() override { batch_->frame_count = 0; }
  void wait_for_frames(Duration timeout) override {
    std::atomic_ref(batch_->needs_wake).store(true);
    queue_.wait_for_frames(timeout);
  }
  void wake() override { queue_.wake(); }
  int get_descriptor() const override { return queue_.get_descriptor(); }

  port::PortCounters get_counters() const { return queue_.get_counters(); }
  Duration get_poll_time() const { return poll_time_ns_.load() * 1ns; }

 private:
  std::uint8_t index_;
  port::XdpQueue queue_;
  FeederBatch* batch_ = nullptr;
  std::vector<MutableBytes> returned_frames_;
  std::atomic<std::int64_t> poll_time_ns_ = 0;
};

class Feeder final : public port::MultiQueuePort<FeederQueue, VethFeeder> {
 public:
  Feeder(const port::Interface& interface, std::size_t queue_count) : MultiQueuePort(interface.mac_address) {
    port::TapDevice tap = port::create_tap_device(queue_count);
    for (port::Descriptor& tap_queue : tap.queues) queues.emplace_back(queues.size(), std::move(tap_queue));
    check_system_call(programs_ ? 0 : -1, "open the feeder's programs");
    programs_->rodata->queue_count = queue_count;
    bpf_map__set_max_entries(programs_->maps.batches, queue_count);
    bpf_map__set_max_entries(programs_->maps.copies, kFeederBatchSize + 1);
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

std::unique_ptr<VethFeeder> open_veth_feeder(const std::string& interface_name, std::size_t queue_count) {
  return std::make_unique<Feeder>(port::find_interface(interface_name), queue_count);
}

}  // namespace pomona::lab
