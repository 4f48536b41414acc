// Decides which frames may join a worker's queue. Only xdp_programs.bpf.cc includes it. See journal/kernel-queues.md.
#pragma once

#include "port/xdp_forwarding.hpp"
#include "port/xdp_rings.hpp"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)

namespace pomona::port::bpf {

// For an unfragmented UDP frame. It reads the leg without the lock, which at worst misjudges one frame.
inline FrameClass classify_frame(xdp_md* context, Config& config, const KernelWorker& worker, void* legs) {
  const UdpHeaders* const headers = find_udp_headers(context, config, 0);
  if (headers == nullptr) return FrameClass::other;
  const uint32_t source_address = swap_bytes(headers->ipv4.saddr);
  const uint32_t address_index = swap_bytes(headers->ipv4.daddr) - config.first_address;
  const uint32_t port_index = swap_bytes(headers->udp.dest) - config.first_port;
  if (address_index >= config.address_count || port_index >= config.port_count) {
    return worker.is_cluster_host[hash_address(source_address)] ? FrameClass::cluster : FrameClass::other;
  }
  const auto* const leg = find_leg(legs, (address_index * config.port_count + port_index) / 2);
  const bool is_signaled = leg != nullptr && source_address == leg->remote_address &&
                           swap_bytes(headers->udp.source) == leg->remote_port + port_index % 2;
  return is_signaled ? FrameClass::call : FrameClass::other;
}

// Returns nullptr if the worker's queue has no room for `frame_class`. The caller submits any other result.
inline FrameRecord* admit_frame(xdp_md* context, Config& config, void* ring, KernelWorker& worker,
                                FrameClass frame_class) {
  uint32_t& queued_count = worker.queued_frame_counts[static_cast<uint8_t>(frame_class)];
  if (frame_class == FrameClass::call && queued_count + worker.waiting_frame_count >= kOverloadFrameCount) {
    // In steps of a millisecond, because each store takes the cache line from every CPU that forwards.
    const uint64_t end_time_ns = (read_time_ns(config, worker) + kOverloadDurationNs) >> 20 << 20;
    if (worker.overload_end_time_ns < end_time_ns) worker.overload_end_time_ns = end_time_ns;
  }
  if (queued_count >= get_max_queued_count(frame_class)) return nullptr;
  FrameRecord* const record = copy_to_record(context, ring);
  if (record == nullptr) return nullptr;
  record->frame_class = frame_class;
  __sync_fetch_and_add(&queued_count, 1);
  return record;
}

}  // namespace pomona::port::bpf

#pragma clang attribute pop
