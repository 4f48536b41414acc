// The kernel's part of an XDP port. See docs/design/data-plane.md.
#include "port/xdp_admission.hpp"

using namespace pomona::port;
using namespace pomona::port::bpf;

constexpr int kMaxRangeCount = 2;

extern "C" {

// The loader sets these.
[[gnu::section(".rodata")]] const volatile ForwardingConfig forwarding = {};
[[gnu::section(".rodata")]] const volatile uint32_t interface_index = 0;
[[gnu::section(".rodata")]] const volatile uint32_t first_addresses[kMaxRangeCount] = {};
[[gnu::section(".rodata")]] const volatile uint32_t address_counts[kMaxRangeCount] = {};
// The interface takes redirected frames, so forward_queued_frame does the forwarding.
[[gnu::section(".rodata")]] const volatile bool forwards_in_bulk = false;

// See pack_lease.
uint64_t lease;

POMONA_MAPPED_ARRAY(legs, KernelLeg);
POMONA_MAPPED_ARRAY(workers, KernelWorker);
POMONA_MAPPED_ARRAY(batches, TransmitBatch);
POMONA_BPF_MAP(copies, BPF_MAP_TYPE_DEVMAP, bpf_devmap_val, 0);
POMONA_BPF_MAP(bulk_queue, BPF_MAP_TYPE_DEVMAP, bpf_devmap_val, 0);
POMONA_BPF_MAP(queued_legs, BPF_MAP_TYPE_PERCPU_ARRAY, QueuedLegs, 0);
POMONA_BPF_MAP(counters, BPF_MAP_TYPE_PERCPU_ARRAY, KernelCounters, 0);
}

namespace {

[[gnu::always_inline]] void increment_counter(uint64_t KernelCounters::*counter) {
  if (auto* const cpu_counters = find_element<KernelCounters>(&counters, 0)) ++(cpu_counters->*counter);
}

[[gnu::always_inline]] bool is_local_address(uint32_t address) {
  for (int index = 0; index < kMaxRangeCount; ++index) {
    if (address - first_addresses[index] < address_counts[index]) return true;
  }
  return false;
}

// `slot` and `direction` name the stream whose later frames must follow this one.
[[gnu::always_inline]] void copy_to_queue(xdp_md* context, uint32_t queue_index, FrameClass frame_class,
                                          uint32_t slot = kNoSlot, Direction direction = {}) {
  void* const ring = find_element<void>(&rings, queue_index);
  auto* const worker = forwarding.address_count == 0 ? nullptr : find_element<KernelWorker>(&workers, queue_index);
  auto* const leg = find_leg(&legs, slot);
  FrameRecord* record = nullptr;
  if (leg == nullptr || get_pending_count(leg->ownership, direction) < kMaxPendingCount) {
    record = worker == nullptr ? copy_to_record(context, ring)
                               : admit_frame(context, forwarding, ring, *worker, frame_class);
  }
  if (record == nullptr) return increment_counter(&KernelCounters::receive_drop_count);
  record->slot = slot;
  record->direction = direction;
  record->arrival_time_ms = read_clock_ns() / 1'000'000;
  if (leg != nullptr) __sync_fetch_and_add(&leg->ownership, get_frame_unit(direction));
  uint64_t flags = 0;
  if (worker != nullptr)
    flags = __sync_lock_test_and_set(&worker->has_wake_request, 0) != 0 ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP;
  call_helper<BPF_FUNC_ringbuf_submit>(record, flags);
}

// Times one frame of this many. It is prime, so that the sample includes every position in a driver's batch.
constexpr uint64_t kTimingInterval = 61;
// A longer run was interrupted, and counts as this long.
constexpr uint64_t kMaxTimedDurationNs = 5000;

[[gnu::always_inline]] void start_timing(KernelCounters& cpu_counters) {
  cpu_counters.timing_start_time_ns = 0;
  if (++cpu_counters.frame_count < kTimingInterval) return;
  cpu_counters.frame_count = 0;
  cpu_counters.timing_start_time_ns = read_clock_ns();
}

[[gnu::always_inline]] void finish_timing(KernelCounters& cpu_counters) {
  if (cpu_counters.timing_start_time_ns == 0) return;
  const uint64_t duration_ns = read_clock_ns() - cpu_counters.timing_start_time_ns;
  ++cpu_counters.timed_packet_count;
  cpu_counters.timed_duration_ns += duration_ns < kMaxTimedDurationNs ? duration_ns : kMaxTimedDurationNs;
}

// Nearly every access of a leg misses the cache and the TLB, and BPF has no prefetch instruction. These loads are
// independent of each other, so their misses overlap. See journal/kernel-bulk-forwarding.md.
[[gnu::always_inline]] void load_queued_legs(const QueuedLegs& queued) {
  // Entries beyond the count repeat the previous bulk's, and hit the cache.
#pragma unroll
  for (const uint32_t index : queued.indexes) {
    if (const auto* const leg = find_element<KernelLeg>(&legs, index)) load_ownership(*leg);
  }
#pragma unroll
  for (const uint32_t index : queued.indexes) {
    const auto* const leg = find_element<KernelLeg>(&legs, index);
    if (leg == nullptr || leg->peer_slot == kNoSlot) continue;
    if (const auto* const peer = find_leg(&legs, leg->peer_slot)) load_ownership(*peer);
  }
}

// Returns the time for the current frame. For the first frame of a bulk, it also loads the legs of all.
[[gnu::always_inline]] uint64_t begin_frame(const KernelWorker& worker) {
  auto* const queued = forwards_in_bulk ? find_element<QueuedLegs>(&queued_legs, 0) : nullptr;
  if (queued == nullptr) return read_time_ns(forwarding, worker);
  if (queued->count > 0) {
    queued->count = 0;
    load_queued_legs(*queued);
    queued->load_time_ns = read_time_ns(forwarding, worker);
  }
  return queued->load_time_ns;
}

// `slot` is that of find_slot().
[[gnu::always_inline]] xdp_action move_frame(xdp_md* context, uint32_t queue_index, uint32_t slot,
                                             Direction direction) {
  const auto* const worker = find_element<KernelWorker>(&workers, queue_index);
  if (worker == nullptr) return XDP_DROP;
  FrameClass frame_class = classify_frame(context, forwarding, *worker, &legs);
  const bool is_in_stream = find_leg(&legs, slot) != nullptr && frame_class != FrameClass::other;
  if (is_in_stream) frame_class = FrameClass::call;
  copy_to_queue(context, queue_index, frame_class, is_in_stream ? slot : kNoSlot, direction);
  return XDP_DROP;
}

// Returns XDP_TX or XDP_DROP.
template <Direction Path>
[[gnu::always_inline]] xdp_action forward_or_move(xdp_md* context, uint32_t queue_index) {
  const uint32_t slot = find_slot<Path>(context, forwarding);
  auto* const leg = find_leg(&legs, slot);
  auto* const worker = find_element<KernelWorker>(&workers, queue_index);
  auto* const cpu_counters = find_element<KernelCounters>(&counters, 0);
  if (worker == nullptr || cpu_counters == nullptr) return XDP_DROP;
  start_timing(*cpu_counters);
  const xdp_action action = leg != nullptr ? forward_frame<Path>({.context = context,
                                                                  .leg = leg,
                                                                  .worker = worker,
                                                                  .counters = cpu_counters,
                                                                  .legs = &legs,
                                                                  .workers = &workers,
                                                                  .now_ns = begin_frame(*worker),
                                                                  .slot = slot},
                                                                 forwarding, lease)
                                           : XDP_PASS;
  if (action == XDP_TX) finish_timing(*cpu_counters);
  return action == XDP_PASS ? move_frame(context, queue_index, slot, Path) : action;
}

// Passes a frame that has the form of a leg's RTP to forward_queued_frame, and any other to a worker.
template <Direction Path>
[[gnu::always_inline]] xdp_action queue_or_move(xdp_md* context, uint32_t queue_index) {
  const uint32_t slot = find_slot<Path>(context, forwarding);
  auto* const queued = find_element<QueuedLegs>(&queued_legs, 0);
  // An interface may refuse a redirected frame of several buffers. Such a frame is too large to forward anyway.
  const uint64_t size = get_frame_end(context) - get_frame(context);
  if (slot == kNoSlot || queued == nullptr || get_frame_size(context) != size) {
    return move_frame(context, queue_index, slot, Path);
  }
  uint64_t index = queued->count;
  hide_from_optimizer(index);
  if (index < QueuedLegs::kCapacity) {
    queued->indexes[index] = get_leg_index(slot);
    queued->count = index + 1;
  }
  return call_helper<BPF_FUNC_redirect_map, xdp_action>(&bulk_queue, 0UL, uint64_t{XDP_DROP});
}

template <Direction Path>
[[gnu::always_inline]] xdp_action receive_datagram(xdp_md* context, uint32_t queue_index) {
  return forwards_in_bulk ? queue_or_move<Path>(context, queue_index) : forward_or_move<Path>(context, queue_index);
}

[[gnu::always_inline]] uint32_t select_queue(uint32_t port) { return port / 2 % kBucketCount % queue_count; }

// Up to the end of a UDP header that follows a VLAN tag and the longest IPv4 options.
constexpr uint32_t kMaxHeaderSize = ETH_HLEN + kVlanTagSize + 60 + sizeof(udphdr);

// `frame` has at least the headers. With `IsInPlace` it is the context's first buffer, and the kernel may forward it.
template <bool IsInPlace>
[[gnu::always_inline]] xdp_action dispatch_frame(xdp_md* context, const uint8_t* frame, const void* frame_end) {
  const auto* const ethernet = reinterpret_cast<const ethhdr*>(frame);
  const auto* payload = reinterpret_cast<const uint8_t*>(ethernet + 1);
  if (payload + kVlanTagSize > frame_end) return XDP_PASS;
  uint16_t ether_type = swap_bytes(ethernet->h_proto);
  uint16_t vlan_id = 0;
  const bool is_tagged = ether_type == ETH_P_8021Q;
  if (is_tagged) {
    vlan_id = (payload[0] & 0x0f) << 8 | payload[1];
    ether_type = payload[2] << 8 | payload[3];
    payload += kVlanTagSize;
  }
  if (ether_type == ETH_P_ARP) copy_to_queue(context, 0, FrameClass::arp);

  const auto* const ipv4 = reinterpret_cast<const iphdr*>(payload);
  if (ether_type != ETH_P_IP || ipv4 + 1 > frame_end) return XDP_PASS;
  if (!is_local_address(swap_bytes(ipv4->daddr))) return XDP_PASS;
  const uint8_t* const ipv4_payload = payload + ipv4->ihl * 4;
  if (ipv4->protocol != IPPROTO_UDP) {
    constexpr uint8_t kEchoReplyType = 0;
    if (ipv4->protocol == IPPROTO_ICMP && ipv4_payload + 1 <= frame_end && *ipv4_payload == kEchoReplyType) {
      copy_to_queue(context, 0, FrameClass::other);
    }
    return XDP_PASS;
  }

  const auto* const udp = reinterpret_cast<const udphdr*>(ipv4_payload);
  const bool has_port = (swap_bytes(ipv4->frag_off) & kFragmentMask) == 0 && udp + 1 <= frame_end;
  const uint32_t port = has_port ? swap_bytes(udp->dest) : 0;
  const uint32_t queue_index = select_queue(port);
  if (!IsInPlace || port == 0 || forwarding.address_count == 0 || vlan_id != forwarding.vlan_id ||
      is_tagged != (vlan_id != 0)) {
    copy_to_queue(context, queue_index, FrameClass::other);
    return XDP_DROP;
  }
  return port < forwarding.first_port ? receive_datagram<Direction::to_remote>(context, queue_index)
                                      : receive_datagram<Direction::to_engine>(context, queue_index);
}

}  // namespace

// Forwards steady RTP, moves other UDP for the port's addresses to the owning queue by the rule of steering.hpp, and
// copies ARP and echo replies to queue 0. The kernel's stack receives every frame that is not forwarded or moved.
extern "C" [[gnu::section("xdp.frags")]] int receive_frame(xdp_md* context) {
  const uint8_t* const frame = get_frame(context);
  const uint8_t* const frame_end = get_frame_end(context);
  uint64_t size = 0;
  if (frame + kMaxHeaderSize > frame_end) size = get_frame_size(context);
  if (size <= static_cast<uint64_t>(frame_end - frame)) return dispatch_frame<true>(context, frame, frame_end);
  // The driver has put headers into a later buffer.
  alignas(8) uint8_t buffer[2 + kMaxHeaderSize] = {};
  // The verifier requires the IPv4 header to be aligned on the stack.
  uint8_t* const headers = buffer + 2;
  if (size > kMaxHeaderSize) size = kMaxHeaderSize;
  hide_from_optimizer(size);
  if (size < ETH_HLEN || size > kMaxHeaderSize) return XDP_PASS;
  call_helper<BPF_FUNC_xdp_load_bytes>(context, 0UL, headers, size);
  return dispatch_frame<false>(context, headers, headers + kMaxHeaderSize);
}

// Runs for each frame that queue_or_move has queued, when the kernel passes up to 16 of them to the interface's driver.
// That is within the poll in which they arrived.
extern "C" [[gnu::section("xdp.frags/devmap")]] int forward_queued_frame(xdp_md* context) {
  const UdpHeaders* const headers = find_udp_headers(context, forwarding, 0);
  if (headers == nullptr) return XDP_DROP;
  const uint32_t port = swap_bytes(headers->udp.dest);
  const xdp_action action = port < forwarding.first_port
                                ? forward_or_move<Direction::to_remote>(context, select_queue(port))
                                : forward_or_move<Direction::to_engine>(context, select_queue(port));
  return action == XDP_TX ? XDP_PASS : XDP_DROP;
}

// The transmit hook. It runs on the port's TAP device, inside the write() of a queue, and the kernel passes the frame
// to the interface's driver before that thread can be stopped or preempted.
extern "C" [[gnu::section("xdp")]] int transmit_frame(xdp_md* context) {
  FrameTrailer trailer{};
  if (call_helper<BPF_FUNC_xdp_load_bytes>(context, get_frame_size(context) - sizeof(trailer), &trailer,
                                           sizeof(trailer)) != 0) {
    return XDP_DROP;
  }
  const uint64_t now_ns = read_clock_ns();
  if (now_ns >= trailer.expiry_time_ns || (trailer.needs_lease != 0 && !is_lease_valid(lease, trailer.epoch, now_ns))) {
    increment_counter(&KernelCounters::fenced_frame_count);
    return XDP_DROP;
  }
  if (get_frame_size(context) == 1 + sizeof(trailer)) {
    return call_helper<BPF_FUNC_redirect_map>(&copies, 0UL, uint64_t{BPF_F_BROADCAST});
  }
  if (call_helper<BPF_FUNC_xdp_adjust_tail>(context, -static_cast<long>(sizeof(trailer))) != 0) return XDP_DROP;
  return call_helper<BPF_FUNC_redirect>(uint64_t{interface_index}, 0UL);
}

// Runs between transmit_frame and the driver. See FrameBatch.
extern "C" [[gnu::section("xdp/devmap")]] int fill_frame(xdp_md* context) {
  auto* const batch = find_batch<TransmitBatch>(context, &batches);
  return batch == nullptr ? XDP_DROP : fill_copy(context, *batch);
}
