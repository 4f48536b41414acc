#include "lab/traffic/record_store.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace pomona::lab {

RecordStore::RecordStore(Retention retention) : retention_(retention) {}

RecordStore::RecordStore(const std::filesystem::path& path)
    : retention_(path.empty() ? Retention::discard : Retention::keep) {
  if (path.empty()) return;
  descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
}

RecordStore::~RecordStore() {
  for (void* chunk : chunks_) ::munmap(chunk, kRecordChunkSize);
  if (descriptor_ >= 0) ::close(descriptor_);
}

RecordChunkHeader* RecordStore::allocate_chunk(RecordType type) {
  const std::scoped_lock lock(mutex_);
  const bool has_file = descriptor_ >= 0;
  const off_t offset = has_file ? chunks_.size() * kRecordChunkSize : 0;
  // Reserving the blocks turns a full file system into this error instead of a later SIGBUS.
  if (const int error = has_file ? ::posix_fallocate(descriptor_, offset, kRecordChunkSize) : 0; error != 0) {
    throw std::system_error(error, std::generic_category(), fmt::format("cannot extend the record file at {}", offset));
  }
  void* chunk = ::mmap(nullptr, kRecordChunkSize, PROT_READ | PROT_WRITE,
                       has_file ? MAP_SHARED | MAP_POPULATE : MAP_PRIVATE | MAP_ANONYMOUS, descriptor_, offset);
  if (chunk == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map a record chunk");
  chunks_.push_back(chunk);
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
  for (const void* chunk : chunks_) content.append(static_cast<const char*>(chunk), kRecordChunkSize);
  return content;
}

}  // namespace pomona::lab
