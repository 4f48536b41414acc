#include "dataplane/memory_region.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <system_error>

namespace pomona::dataplane {
namespace {

// The start of a region keeps small pages, so that a lightly used one stays small.
constexpr std::size_t kSmallPagePrefixSize = 2 << 20;

}  // namespace

MemoryRegion::MemoryRegion(std::size_t size) : size_(size) {
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot map {} bytes", size));
  }
  data_ = static_cast<std::uint8_t*>(address);
  if (size > kSmallPagePrefixSize) madvise(data_ + kSmallPagePrefixSize, size - kSmallPagePrefixSize, MADV_HUGEPAGE);
}

void MemoryRegion::prefault_range(std::size_t byte_offset, std::size_t size) {
  madvise(data_ + byte_offset, size, MADV_POPULATE_WRITE);
}

MemoryRegion::~MemoryRegion() { munmap(data_, size_); }

}  // namespace pomona::dataplane
