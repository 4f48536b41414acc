#include "lab/traffic/record_store.hpp"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <boost/align/align_up.hpp>
#include <system_error>
#include <utility>

namespace pomona::lab {
namespace {

constexpr std::size_t kExtentSize = 2 << 20;
static_assert(kExtentSize % kRecordChunkSize == 0);

}  // namespace

RecordStore::RecordStore(Retention retention) : retention_(retention) {}

RecordStore::RecordStore(const std::filesystem::path& path)
    : retention_(path.empty() ? Retention::discard : Retention::keep) {
  if (path.empty()) return;
  descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
}

RecordStore::~RecordStore() {
  for (char* extent : extents_) ::munmap(extent, kExtentSize);
  if (descriptor_ >= 0) ::close(descriptor_);
}

void RecordStore::map_extent() {
  auto* const reservation =
      static_cast<char*>(::mmap(nullptr, 2 * kExtentSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (reservation == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map records");
  auto* const extent = static_cast<char*>(boost::alignment::align_up(static_cast<void*>(reservation), kExtentSize));
  ::munmap(reservation, extent - reservation);
  ::munmap(extent + kExtentSize, reservation + kExtentSize - extent);
  const bool has_file = descriptor_ >= 0;
  if (::mmap(extent, kExtentSize, PROT_READ | PROT_WRITE,
             MAP_FIXED | (has_file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS), descriptor_,
             has_file ? size_ : 0) == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map records");
  }
  extents_.push_back(extent);
}

RecordChunkHeader* RecordStore::allocate_chunk(RecordType type) {
  const std::scoped_lock lock(mutex_);
  // Reserving the blocks turns a full file system into this error instead of a later SIGBUS.
  if (const int error = descriptor_ >= 0 ? ::posix_fallocate(descriptor_, size_, kRecordChunkSize) : 0; error != 0) {
    throw std::system_error(error, std::generic_category(), fmt::format("cannot extend the record file at {}", size_));
  }
  if (size_ % kExtentSize == 0) map_extent();
  char* const chunk = extents_.back() + size_ % kExtentSize;
  size_ += kRecordChunkSize;
  ::madvise(chunk, kRecordChunkSize, MADV_POPULATE_WRITE);
  // Each packet reads a leg, and on small pages the TLB misses cost more than the check. See journal/packet-cost.md.
  if (type == RecordType::leg) {
    char* const previous_extent = std::exchange(leg_extent_, extents_.back());
    if (previous_extent != nullptr && previous_extent != leg_extent_)
      ::madvise(previous_extent, kExtentSize, MADV_COLLAPSE);
  }
  return new (chunk) RecordChunkHeader{.type = type};
}

void RecordWriter::reserve_gap_chunk(std::size_t size) {
  if (!is_keeping_records() || spare_chunks_.size() * kRecordChunkSize >= size) return;
  spare_chunks_.push_back(store_.allocate_chunk(RecordType::gap));
}

RecordChunkHeader* RecordWriter::take_chunk(RecordType type) {
  if (type != RecordType::gap || spare_chunks_.empty()) return store_.allocate_chunk(type);
  RecordChunkHeader* const chunk = spare_chunks_.front();
  spare_chunks_.pop_front();
  return chunk;
}

std::string RecordStore::copy_content() const {
  std::string content;
  for (const char* extent : extents_) content.append(extent, std::min(kExtentSize, size_ - content.size()));
  return content;
}

}  // namespace pomona::lab
