#include "port/bpf_objects.hpp"

#include <bpf/bpf.h>
#include <linux/if_link.h>

#include <bit>
#include <future>
#include <thread>

#include "common/thread_priority.hpp"

namespace pomona::port {
namespace {

// The kernel detaches a program some time after the process that attached it has exited.
constexpr Duration kBusyTimeout = 2s;

}  // namespace

Descriptor attach_xdp_program(const bpf_program* program, int interface_index, XdpMode mode) {
  bpf_link_create_opts options;
  // libbpf requires zeroed padding too.
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  options.flags = mode == XdpMode::native ? XDP_FLAGS_DRV_MODE : XDP_FLAGS_SKB_MODE;
  for (const TimePoint deadline = Clock::now() + kBusyTimeout;; std::this_thread::sleep_for(20ms)) {
    const int link = bpf_link_create(bpf_program__fd(program), interface_index, BPF_XDP, &options);
    if ((link != -EBUSY && link != -EEXIST) || Clock::now() > deadline) return Descriptor(link);
  }
}

Descriptor create_ring_map(std::size_t size) {
  return Descriptor(
      check_system_call(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "frames", 0, 0, std::bit_floor(size), nullptr),
                        "create a BPF ring buffer (needs CAP_BPF)"));
}

// A kernel without preemption keeps the CPU until it has cleared the map, which has taken 200 ms in a virtual machine.
// The scheduler wakes a real-time thread on another CPU only if the running thread has at least its priority.
void create_large_map(bpf_map* map) {
  std::async(std::launch::async, [map] {
    std::ignore = set_thread_priority(Priority::real_time);
    bpf_map_create_opts options;
    std::memset(&options, 0, sizeof(options));
    options.sz = sizeof(options);
    options.map_flags = bpf_map__map_flags(map);
    const Descriptor descriptor(
        check_system_call(bpf_map_create(bpf_map__type(map), bpf_map__name(map), bpf_map__key_size(map),
                                         bpf_map__value_size(map), bpf_map__max_entries(map), &options),
                          "create a BPF map (needs CAP_BPF)"));
    check_system_call(bpf_map__reuse_fd(map, descriptor.get()), "reuse a BPF map");
  }).get();
}

void load_with_rings(bpf_object_skeleton* skeleton, bpf_map* rings, Port& port) {
  bpf_map__set_max_entries(rings, port.get_queue_count());
  // libbpf needs an example of the inner maps. Ring buffers of all sizes match it.
  const Descriptor example_ring = create_ring_map(getpagesize());
  bpf_map__set_inner_map_fd(rings, example_ring.get());
  check_system_call(bpf_object__load_skeleton(skeleton),
                    "load the XDP programs (needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN)");
  for (std::uint32_t index = 0; index < port.get_queue_count(); ++index) {
    const int ring = port.get_queue(index).get_descriptor();
    check_system_call(bpf_map_update_elem(bpf_map__fd(rings), &index, &ring, 0), "register a ring buffer");
  }
}

void fill_device_map(const bpf_map* copies, const bpf_program* program, int interface_index) {
  const bpf_devmap_val entry{static_cast<std::uint32_t>(interface_index), {bpf_program__fd(program)}};
  for (std::uint32_t index = 0; index < bpf_map__max_entries(copies); ++index) {
    check_system_call(bpf_map_update_elem(bpf_map__fd(copies), &index, &entry, 0), "fill a device map");
  }
}

}  // namespace pomona::port
