#pragma once

#include <cstddef>
#include <cstdint>

namespace pomona::dataplane {

// Zero-filled, page-aligned address space that takes memory only once it is written. Large regions use huge pages.
class MemoryRegion {
 public:
  explicit MemoryRegion(std::size_t size);
  ~MemoryRegion();
  MemoryRegion(const MemoryRegion&) = delete;
  MemoryRegion& operator=(const MemoryRegion&) = delete;

  template <typename Element>
  Element* get_pointer(std::size_t byte_offset = 0) const {
    return reinterpret_cast<Element*>(data_ + byte_offset);
  }

  // Makes the pages of a range resident, without changing their content. `byte_offset` is a multiple of the page size.
  void prefault_range(std::size_t byte_offset, std::size_t size);

  std::size_t get_size() const { return size_; }

 private:
  std::uint8_t* data_;
  std::size_t size_;
};

}  // namespace pomona::dataplane
