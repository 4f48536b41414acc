// What XDP programs in C++ share. libbpf's declarations of the kernel's helper functions are valid only in C.
#pragma once

#include <linux/bpf.h>
#include <stdint.h>

#include "port/xdp_layout.hpp"

// Defines a map with one entry, unless the loader sets more. libbpf reads the attributes from the types of the members.
// The kernel refuses the name of a template as that of the type.
#define POMONA_BPF_MAP(name, map_type, Value, flags) \
  [[gnu::section(".maps")]] struct {                 \
    int (*type)[map_type];                           \
    int (*map_flags)[flags];                         \
    int (*max_entries)[1];                           \
    int (*key_size)[sizeof(uint32_t)];               \
    int (*value_size)[sizeof(Value)];                \
  } name
#define POMONA_MAPPED_ARRAY(name, Value) POMONA_BPF_MAP(name, BPF_MAP_TYPE_ARRAY, Value, BPF_F_MMAPABLE)

namespace pomona::port::bpf {

// BPF encodes a helper call as a call to the address `Helper`.
template <bpf_func_id Helper, typename Result = long, typename... Arguments>
[[gnu::always_inline]] inline Result call_helper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Helper)(arguments...);
}

template <typename Value>
[[gnu::always_inline]] inline Value* find_element(void* map, uint32_t key) {
  return call_helper<BPF_FUNC_map_lookup_elem, Value*>(map, &key);
}

// Keeps the compiler from rewriting the uses of `value` into a form from which the verifier derives no bounds.
template <typename Value>
[[gnu::always_inline]] inline void hide_from_optimizer(Value& value) {
  asm volatile("" : "+r"(value));
}

[[gnu::always_inline]] inline uint8_t* get_frame(const volatile xdp_md* context) {
  return reinterpret_cast<uint8_t*>(context->data);
}

[[gnu::always_inline]] inline uint8_t* get_frame_end(const volatile xdp_md* context) {
  return reinterpret_cast<uint8_t*>(context->data_end);
}

// CLOCK_MONOTONIC.
[[gnu::always_inline]] inline uint64_t read_clock_ns() { return call_helper<BPF_FUNC_ktime_get_ns, uint64_t>(); }

[[gnu::always_inline]] inline uint64_t get_frame_size(xdp_md* context) {
  return call_helper<BPF_FUNC_xdp_get_buff_len, uint64_t>(context);
}

// Returns the element of the array `batches` that the first byte of the frame names, or nullptr.
template <typename Batch>
[[gnu::always_inline]] inline Batch* find_batch(xdp_md* context, void* batches) {
  const uint8_t* const bytes = get_frame(context);
  return bytes + 1 > get_frame_end(context) ? nullptr : find_element<Batch>(batches, bytes[0]);
}

// Replaces the context's frame. Returns false if its buffer is too small.
[[gnu::always_inline]] inline bool store_frame(xdp_md* context, const BatchFrame& frame) {
  uint64_t last_offset = frame.size - 1;
  hide_from_optimizer(last_offset);
  const long growth = last_offset + 1 - (get_frame_end(context) - get_frame(context));
  return last_offset < sizeof(frame.bytes) &&
         (growth == 0 || call_helper<BPF_FUNC_xdp_adjust_tail>(context, growth) == 0) &&
         call_helper<BPF_FUNC_xdp_store_bytes>(context, 0UL, frame.bytes, last_offset + 1) == 0;
}

// For the program of a device map with `Capacity` + 1 entries. Turns a copy of a broadcast frame into the next frame of
// `batch`. The last entry gets the original, which has no room to grow.
template <uint32_t Capacity>
[[gnu::always_inline]] inline xdp_action fill_copy(xdp_md* context, FrameBatch<Capacity>& batch) {
  // The last copies are the ones that are used, because the kernel flushes the device only if one of them remains.
  uint64_t index = batch.next_index++ - (Capacity - batch.frame_count);
  if (index >= batch.frame_count) return XDP_DROP;
  hide_from_optimizer(index);
  return index < Capacity && store_frame(context, batch.frames[index]) ? XDP_PASS : XDP_DROP;
}

}  // namespace pomona::port::bpf
