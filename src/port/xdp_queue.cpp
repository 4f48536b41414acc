#include "port/xdp_queue.hpp"

#include <bpf/libbpf.h>

#include <cstring>

#include "port/xdp_layout.hpp"

namespace pomona::port {
namespace {

constexpr std::size_t kMaxBatchFrameCount = 4UL * TransmitBatch::kCapacity;
// A batch is also full once it has this many bytes.
constexpr std::size_t kFullBatchSize = 32 << 10;
// The kernel makes all copies of a TransmitBatch, which costs about as much as this many system calls.
constexpr std::size_t kMinKernelBatchSize = 4;

}  // namespace

XdpQueue::Batch::Batch() : buffer_(kFullBatchSize + kMaxJumboFrameSize) { frames_.reserve(kMaxBatchFrameCount); }

bool XdpQueue::Batch::is_full() const { return frames_.size() == kMaxBatchFrameCount || used_size_ >= kFullBatchSize; }

MutableBytes XdpQueue::Batch::append_frame(std::size_t size) {
  return frames_.emplace_back(&buffer_[std::exchange(used_size_, used_size_ + size)], size);
}

void XdpQueue::Batch::clear_frames() {
  frames_.clear();
  used_size_ = 0;
}

XdpQueue::XdpQueue(Descriptor ring_map, Descriptor tap_queue)
    : ring_map_(std::move(ring_map)),
      tap_queue_(std::move(tap_queue)),
      ring_(ring_buffer__new(ring_map_.get(), store_record, this, nullptr), ring_buffer__free) {
  check_system_call(ring_ ? 0 : -1, "map a ring buffer");
}

void XdpQueue::set_tables(std::span<KernelLeg> legs, KernelWorker& worker) {
  legs_ = legs;
  worker_ = &worker;
}

void XdpQueue::set_batch(TransmitBatch& batch, std::uint8_t batch_index) {
  kernel_batch_ = &batch;
  kernel_batch_index_ = batch_index;
}

std::span<const MutableBytes> XdpQueue::receive_frames() {
  receive_batch_.clear_frames();
  ring_buffer__consume(ring_.get());
  for (std::size_t index = 0; index < kFrameClassCount; ++index) {
    if (class_counts_[index] > 0)
      std::atomic_ref(worker_->queued_frame_counts[index]) -= std::exchange(class_counts_[index], 0);
  }
  return receive_batch_.get_frames();
}

Duration XdpQueue::get_batch_age() const {
  const auto now_ms = static_cast<std::uint32_t>(Clock::now().time_since_epoch() / 1ms);
  return std::chrono::milliseconds{static_cast<std::int32_t>(now_ms - batch_arrival_time_ms_)};
}

// A negative result ends ring_buffer__consume after this record.
int XdpQueue::store_record(void* queue, void* data, std::size_t /*size*/) {
  XdpQueue& self = *static_cast<XdpQueue*>(queue);
  Batch& batch = self.receive_batch_;
  const auto* const record = static_cast<const FrameRecord*>(data);
  if (batch.get_frames().empty()) self.batch_arrival_time_ms_ = record->arrival_time_ms;
  std::memcpy(batch.append_frame(record->frame_size).data(), record + 1, record->frame_size);
  if (self.worker_ != nullptr) ++self.class_counts_[to_underlying(record->frame_class)];
  if (const std::uint32_t index = get_leg_index(record->slot); index < self.legs_.size()) {
    self.pending_records_.push_back(*record);
    __builtin_prefetch(&self.legs_[index], 1);
  }
  return batch.is_full() ? -1 : 0;
}

void XdpQueue::release_frames(std::uint64_t frame_count) {
  for (; released_count_ < frame_count; ++released_count_, pending_records_.pop_front()) {
    const FrameRecord& record = pending_records_.front();
    release_pending_frame(legs_[get_leg_index(record.slot)], record.direction);
  }
}

void XdpQueue::wait_for_frames(Duration timeout) {
  if (worker_ != nullptr) std::atomic_ref(worker_->has_wake_request).store(1);
  waiter_.wait_until_readable(ring_map_.get(), timeout);
}

std::uint8_t* XdpQueue::allocate_frame(std::size_t size) {
  check_frame_size(size);
  return transmit_batch_.is_full() ? nullptr : transmit_batch_.append_frame(size + sizeof(FrameTrailer)).data();
}

// When write() returns, the frame is with the driver or has been dropped. None is kept for a retry.
void XdpQueue::transmit_frames_if(const TransmitCondition& condition) {
  const FrameTrailer trailer{.expiry_time_ns = to_kernel_time(condition.expiry_time),
                             .epoch = to_underlying(condition.lease_epoch.value_or(Epoch{})),
                             .needs_lease = condition.lease_epoch.has_value()};
  std::span<const MutableBytes> frames = transmit_batch_.get_frames();
  while (kernel_batch_ != nullptr && frames.size() >= kMinKernelBatchSize) {
    const std::size_t count = std::min<std::size_t>(frames.size(), TransmitBatch::kCapacity);
    if (!write_batch(frames.first(count), trailer)) transmit_drop_count_ += count;
    frames = frames.subspan(count);
  }
  for (const MutableBytes frame : frames) {
    if (!write_frame(frame, trailer)) ++transmit_drop_count_;
  }
  transmit_batch_.clear_frames();
}

// In these two, each frame ends with the space for its trailer.
bool XdpQueue::write_frame(MutableBytes frame, const FrameTrailer& trailer) {
  std::memcpy(frame.last(sizeof(trailer)).data(), &trailer, sizeof(trailer));
  return write(tap_queue_.get(), frame.data(), frame.size()) >= 0;
}

bool XdpQueue::write_batch(std::span<const MutableBytes> frames, const FrameTrailer& trailer) {
  kernel_batch_->next_index = kernel_batch_->frame_count = 0;
  for (const Bytes frame : frames) {
    BatchFrame& copy = kernel_batch_->frames[kernel_batch_->frame_count++];
    copy.size = frame.size() - sizeof(trailer);
    std::memcpy(copy.bytes, frame.data(), copy.size);
  }
  std::array<std::uint8_t, 1 + sizeof(trailer)> request{kernel_batch_index_};
  return write_frame(request, trailer);
}

}  // namespace pomona::port
