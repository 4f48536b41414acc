// The ring buffers through which an XDP program passes frames to XdpQueue. A program includes it once.
#pragma once

#include "port/bpf_helpers.hpp"

extern "C" {
// The loader sets it, and puts one ring buffer per queue into `rings`.
[[gnu::section(".rodata")]] const volatile uint32_t queue_count = 1;
POMONA_BPF_MAP(rings, BPF_MAP_TYPE_ARRAY_OF_MAPS, uint32_t, 0);
}

namespace pomona::port::bpf {

// Reserves a record in `ring`, which may be null, and copies the frame to it. The caller submits any result but
// nullptr.
[[gnu::always_inline]] inline FrameRecord* copy_to_record(xdp_md* context, void* ring) {
  const uint64_t frame_size = get_frame_size(context);
  // The verifier requires a constant size for a reservation.
  const auto copy_frame = [&](uint64_t capacity) __attribute__((always_inline))->FrameRecord* {
    uint64_t size = frame_size;
    hide_from_optimizer(size);
    if (ring == nullptr || size > capacity) return nullptr;
    hide_from_optimizer(size);
    if (size < 2) return nullptr;
    auto* const record = call_helper<BPF_FUNC_ringbuf_reserve, FrameRecord*>(ring, sizeof(FrameRecord) + capacity, 0UL);
    if (record == nullptr) return nullptr;
    *record = {.slot = kNoSlot, .frame_size = static_cast<uint16_t>(size)};
    call_helper<BPF_FUNC_xdp_load_bytes>(context, 0UL, record + 1, size);
    return record;
  };
  // A usual RTP frame takes five cache lines.
  constexpr uint64_t kSmallCapacity = 320 - BPF_RINGBUF_HDR_SZ - sizeof(FrameRecord);
  if (frame_size <= kSmallCapacity) return copy_frame(kSmallCapacity);
  return frame_size <= 1520 ? copy_frame(1520) : copy_frame(kMaxJumboFrameSize);
}

}  // namespace pomona::port::bpf
