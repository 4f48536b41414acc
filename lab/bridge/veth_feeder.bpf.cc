// The kernel's part of a VethFeeder.
#include "lab/bridge/feeder_layout.hpp"
#include "port/xdp_rings.hpp"

using namespace pomona::lab;
using namespace pomona::port;
using namespace pomona::port::bpf;

extern "C" {
// The group's virtual IPs. The loader sets them.
[[gnu::section(".rodata")]] const volatile uint32_t first_address = 0;
[[gnu::section(".rodata")]] const volatile uint32_t address_count = 0;

POMONA_MAPPED_ARRAY(batches, FeederBatch);
POMONA_BPF_MAP(copies, BPF_MAP_TYPE_DEVMAP, bpf_devmap_val, 0);
// The index of the batch that this CPU has queued last.
POMONA_BPF_MAP(polled_batch, BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, 0);
}

namespace {

// A longer interval between two returned frames contains a poll of the relay's interface.
constexpr uint64_t kMinPollDurationNs = 400;
// The relay adds a tunnel header, so a buffer loses headroom with each frame to an engine.
constexpr long kMinHeadroom = 32;

[[gnu::always_inline]] uint64_t get_cpu() { return call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>(); }

// Replaces the context's frame with the next one of `batch`.
[[gnu::always_inline]] bool feed_next_frame(xdp_md* context, FeederBatch& batch) {
  uint64_t index = batch.next_index;
  if (index >= batch.frame_count) return false;
  hide_from_optimizer(index);
  if (index >= kFeederBatchSize || !store_frame(context, batch.frames[index])) return false;
  batch.next_index = index + 1;
  return true;
}

[[gnu::always_inline]] bool return_in_batch(xdp_md* context, FeederBatch& batch) {
  uint64_t index = batch.returned_count;
  if (index >= batch.next_index) return false;
  uint64_t last_offset = get_frame_size(context) - 1;
  hide_from_optimizer(index);
  hide_from_optimizer(last_offset);
  if (index >= kFeederBatchSize || last_offset >= sizeof(BatchFrame::bytes)) return false;
  BatchFrame& frame = batch.frames[index];
  frame.size = last_offset + 1;
  call_helper<BPF_FUNC_xdp_load_bytes>(context, 0UL, frame.bytes, last_offset + 1);
  batch.preceding_ring_counts[index] = batch.ring_frame_count;
  batch.returned_count = index + 1;
  return true;
}

[[gnu::always_inline]] void return_in_ring(xdp_md* context, uint32_t queue_index) {
  auto* const batch = find_element<FeederBatch>(&batches, queue_index);
  if (batch == nullptr) return;
  __sync_fetch_and_add(&batch->ring_frame_count, 1);
  if (FrameRecord* const record = copy_to_record(context, find_element<void>(&rings, queue_index))) {
    call_helper<BPF_FUNC_ringbuf_submit>(record, uint64_t{BPF_RB_NO_WAKEUP});
  } else {
    __sync_fetch_and_add(&batch->ring_frame_count, -1);
  }
}

// Keeps a leg's frames in order, and on the thread that fed them. The port at the virtual IP has the leg's steering
// bucket. That is the source port, unless the relay passes the frame on to its successor.
[[gnu::always_inline]] uint32_t select_queue(const uint8_t* bytes) {
  if (bytes[12] != 8 || bytes[13] != 0 || bytes[23] != 17) return 0;
  const uint32_t destination = __builtin_bswap32(*reinterpret_cast<const uint32_t*>(bytes + 30));
  const uint32_t ports = __builtin_bswap32(*reinterpret_cast<const uint32_t*>(bytes + 34));
  const uint16_t port = destination - first_address < address_count ? ports : ports >> 16;
  return port / 2U % kBucketCount % queue_count;
}

[[gnu::always_inline]] void record_poll(FeederBatch& batch) {
  const uint64_t interval_ns = read_clock_ns() - batch.run_time_ns;
  if (interval_ns >= kMinPollDurationNs) batch.poll_time_ns += interval_ns;
}

// Returns the batch that this CPU is feeding, or nullptr.
[[gnu::always_inline]] FeederBatch* lock_polled_batch(uint64_t cpu) {
  const auto* const index = find_element<uint32_t>(&polled_batch, 0);
  auto* const batch = index == nullptr ? nullptr : find_element<FeederBatch>(&batches, *index);
  if (batch == nullptr || batch->owner != cpu) return nullptr;
  return __sync_val_compare_and_swap(&batch->owner, cpu, kLockedByProgram) == cpu ? batch : nullptr;
}

}  // namespace

// Runs on the TAP device. The first byte of the frame is the index of a batch.
extern "C" [[gnu::section("xdp")]] int copy_frame([[maybe_unused]] xdp_md* context) {
  return call_helper<BPF_FUNC_redirect_map>(&copies, 0UL, uint64_t{BPF_F_BROADCAST});
}

// Runs inside the thread's system call, for each copy and then for the original frame, which has no room to grow.
extern "C" [[gnu::section("xdp/devmap")]] int fill_frame(xdp_md* context) {
  auto* const batch = find_batch<FeederBatch>(context, &batches);
  auto* const index = find_element<uint32_t>(&polled_batch, 0);
  if (batch == nullptr || index == nullptr) return XDP_DROP;
  if (batch->remaining_copy_count == 0) {
    *index = batch->index;
    batch->run_time_ns = read_clock_ns();
    batch->has_fed_frame = true;
    batch->owner = get_cpu();
    return XDP_DROP;
  }
  // As in fill_copy, the last copies are the ones that are used.
  const bool is_used = batch->remaining_copy_count-- <= batch->frame_count - batch->next_index;
  return is_used && feed_next_frame(context, *batch) ? XDP_PASS : XDP_DROP;
}

// Runs on the feeder's end of the veth.
extern "C" [[gnu::section("xdp")]] int collect_frame(xdp_md* context) {
  const uint8_t* const bytes = get_frame(context);
  if (bytes + 38 > get_frame_end(context)) return XDP_DROP;
  const uint32_t queue_index = select_queue(bytes);
  const uint64_t cpu = get_cpu();
  FeederBatch* const batch = lock_polled_batch(cpu);
  if (batch != nullptr && batch->is_timed) record_poll(*batch);
  if (batch == nullptr || batch->index != queue_index || !return_in_batch(context, *batch)) {
    return_in_ring(context, queue_index);
  }
  if (batch == nullptr) return XDP_DROP;

  const bool has_fed_frame = call_helper<BPF_FUNC_xdp_adjust_head>(context, -kMinHeadroom) == 0 &&
                             call_helper<BPF_FUNC_xdp_adjust_head>(context, kMinHeadroom) == 0 &&
                             feed_next_frame(context, *batch);
  batch->has_fed_frame = has_fed_frame;
  if (batch->is_timed) batch->run_time_ns = read_clock_ns();
  __sync_lock_test_and_set(&batch->owner, cpu);
  return has_fed_frame ? XDP_TX : XDP_DROP;
}
