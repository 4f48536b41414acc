// The kernel's part of a VethFeeder.
#include "lab/bridge/feeder_layout.hpp"
#include "port/xdp_rings.hpp"

using namespace pomona::lab;
using namespace pomona::port;
using namespace pomona::port::bpf;

extern "C" {
POMONA_MAPPED_ARRAY(batches, FeederBatch);
POMONA_BPF_MAP(copies, BPF_MAP_TYPE_DEVMAP, bpf_devmap_val, 0);
// One more than the index of the batch that this CPU has just queued, or 0.
POMONA_BPF_MAP(polled_batch, BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, 0);
}

[[gnu::always_inline]] static uint32_t get_cpu() { return call_helper<BPF_FUNC_get_smp_processor_id>(); }

// Runs on the TAP device. The first byte of the frame is the index of a batch.
extern "C" [[gnu::section("xdp")]] int copy_frame([[maybe_unused]] xdp_md* context) {
  return call_helper<BPF_FUNC_redirect_map>(&copies, 0UL, uint64_t{BPF_F_BROADCAST});
}

extern "C" [[gnu::section("xdp/devmap")]] int fill_frame(xdp_md* context) {
  auto* const batch = find_batch<FeederBatch>(context, &batches);
  if (batch == nullptr) return XDP_DROP;
  if (batch->next_index == kFeederBatchSize) {
    if (auto* const number = find_element<uint32_t>(&polled_batch, 0)) *number = batch->index + 1;
    batch->cpu = get_cpu();
    batch->poll_start_time_ns = read_clock_ns();
  }
  return fill_copy(context, *batch);
}

// Runs on the feeder's end of the veth. The UDP source port of a leg's frames has the leg's steering bucket, so they
// stay in order, and on the thread that fed them.
extern "C" [[gnu::section("xdp")]] int collect_frame(xdp_md* context) {
  if (auto* const number = find_element<uint32_t>(&polled_batch, 0); number != nullptr && *number != 0) {
    if (auto* const batch = find_element<FeederBatch>(&batches, *number - 1)) batch->poll_end_time_ns = read_clock_ns();
    *number = 0;
  }
  const uint8_t* const bytes = get_frame(context);
  if (bytes + 36 > get_frame_end(context)) return XDP_DROP;
  const bool is_udp = bytes[12] == 8 && bytes[13] == 0 && bytes[23] == 17;
  const uint32_t queue_index = is_udp ? (bytes[34] << 8 | bytes[35]) / 2U % kBucketCount % queue_count : 0;
  auto* const batch = find_element<FeederBatch>(&batches, queue_index);
  void* const ring = find_element<void>(&rings, queue_index);
  if (batch == nullptr || ring == nullptr) return XDP_DROP;
  uint64_t index = batch->returned_count;
  uint64_t last_offset = get_frame_size(context) - 1;
  hide_from_optimizer(index);
  hide_from_optimizer(last_offset);
  // The thread reads the batch before the ring, so the batch may take a frame only while the ring is empty.
  if (batch->is_in_progress && batch->poll_start_time_ns != 0 && batch->cpu == get_cpu() && index < kFeederBatchSize &&
      last_offset < sizeof(BatchFrame::bytes) &&
      call_helper<BPF_FUNC_ringbuf_query>(ring, uint64_t{BPF_RB_AVAIL_DATA}) == 0) {
    BatchFrame& frame = batch->frames[index];
    frame.size = last_offset + 1;
    call_helper<BPF_FUNC_xdp_load_bytes>(context, 0UL, frame.bytes, last_offset + 1);
    batch->returned_count = index + 1;
    return XDP_DROP;
  }
  if (FrameRecord* const record = copy_to_record(context, ring)) {
    call_helper<BPF_FUNC_ringbuf_submit>(record, batch->needs_wake ? 0 : uint64_t{BPF_RB_NO_WAKEUP});
  }
  return XDP_DROP;
}
