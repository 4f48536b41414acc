// BPF maps and links, as user space holds them.
#pragma once

#include <bpf/libbpf.h>
#include <sys/mman.h>

#include "port/descriptor.hpp"
#include "port/port_config.hpp"

namespace pomona::port {

// The program stays attached until the result is closed. After a failure, the result holds the negated error number.
Descriptor attach_xdp_program(const bpf_program* program, int interface_index, XdpMode mode);

// The rest throw std::system_error.

// `size` is rounded down to a power of two.
Descriptor create_ring_map(std::size_t size);
// Creates `map` before its object is loaded, without delaying this host's real-time threads.
void create_large_map(bpf_map* map);
// Loads `skeleton`, and fills its array `rings` with the ring buffers that are the descriptors of the queues of `port`.
void load_with_rings(bpf_object_skeleton* skeleton, bpf_map* rings, Port& port);
// Makes every entry of the device map `copies` run `program` and transmit on the interface. See FrameBatch.
void fill_device_map(const bpf_map* copies, const bpf_program* program, int interface_index);

// The elements of a BPF array, in this process's address space.
template <typename Element>
class MappedArray : public std::span<Element> {
 public:
  explicit MappedArray(const bpf_map* map) : std::span<Element>(map_elements(map)) {}
  MappedArray(const MappedArray&) = delete;
  ~MappedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static std::span<Element> map_elements(const bpf_map* map) {
    const std::size_t count = bpf_map__max_entries(map);
    void* const data = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(map), 0);
    check_system_call(data == MAP_FAILED ? -1 : 0, "map a BPF array");
    return {static_cast<Element*>(data), count};
  }
};

}  // namespace pomona::port
