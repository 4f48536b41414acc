#include "recording/write_ring.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "common/prefetch.hpp"
#include "common/result.hpp"
#include "port/descriptor.hpp"

namespace pomona::recording {
namespace {

// "PMNRING1"
constexpr std::uint64_t kMagic = 0x31474e49524e4d50;
// A multiple of every page size.
constexpr std::size_t kHeaderSize = 64 << 10;
// The ring is larger than the cache, and the writer's unlock waits until an entry is stored.
constexpr std::size_t kPrefetchOffset = 1024;

// The name and the bytes follow it.
struct EntryHeader {
  std::uint64_t offset;
  std::uint32_t name_size;
  std::uint32_t byte_count;

  std::size_t get_entry_size() const { return sizeof(EntryHeader) + std::size_t{name_size} + byte_count; }
};

port::Descriptor open_file(const std::filesystem::path& path, int flags) {
  return port::Descriptor(
      port::check_system_call(open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600), "open " + path.string()));
}

// Without allocated pages, a full file system would raise SIGBUS at a later access.
void allocate_file(const port::Descriptor& file, const std::filesystem::path& path, std::size_t size) {
  if (const int error = posix_fallocate(file.get(), 0, size); error != 0) {
    std::filesystem::remove(path);
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot allocate {} bytes for {}", size, path.string()));
  }
}

}  // namespace

WriteRing::WriteRing(const std::filesystem::path& path, std::size_t capacity) : path_(path), capacity_(capacity) {
  const port::Descriptor file = open_file(path, O_CREAT | O_EXCL);
  allocate_file(file, path, get_file_size(capacity));
  map_file(file.get());
  header_->magic = kMagic;
}

WriteRing::WriteRing(const std::filesystem::path& path)
    : path_(path), capacity_((std::max<std::size_t>(file_size(path) / kHeaderSize, 2) - 1) * kHeaderSize) {
  const port::Descriptor file = open_file(path, 0);
  allocate_file(file, path, get_file_size(capacity_));
  map_file(file.get());
  if (header_->magic != kMagic || get_size() > capacity_) remove_writes(get_end());
}

WriteRing::~WriteRing() {
  if (get_size() == 0) unlink(path_.c_str());
  munmap(header_, kHeaderSize + 2 * capacity_);
}

std::size_t WriteRing::get_file_size(std::size_t capacity) { return kHeaderSize + capacity; }

void WriteRing::map_file(int descriptor) {
  const auto map_range = [&](void* address, std::size_t size, int flags, off_t offset) {
    void* const result =
        mmap(address, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE | flags, descriptor, offset);
    port::check_system_call(result == MAP_FAILED ? -1 : 0, "map " + path_.string());
    return result;
  };
  void* const mapping = map_range(nullptr, kHeaderSize + 2 * capacity_, 0, 0);
  header_ = static_cast<Header*>(mapping);
  data_ = static_cast<std::uint8_t*>(mapping) + kHeaderSize;
  map_range(data_ + capacity_, capacity_, MAP_FIXED, kHeaderSize);
}

bool WriteRing::append_write(std::string_view name, std::uint64_t offset, std::size_t size,
                             absl::FunctionRef<void(std::uint8_t*)> fill_bytes) {
  const EntryHeader entry{offset, static_cast<std::uint32_t>(name.size()), static_cast<std::uint32_t>(size)};
  if (get_size() + entry.get_entry_size() > capacity_) return false;
  const std::uint64_t end = get_end();
  std::uint8_t* const output = data_ + end % capacity_;
  prefetch_bytes(data_ + (end + kPrefetchOffset) % capacity_, entry.get_entry_size());
  std::memcpy(output, &entry, sizeof(entry));
  fill_bytes(std::ranges::copy(to_bytes(name), output + sizeof(entry)).out);
  header_->end.store(end + entry.get_entry_size(), std::memory_order_release);
  return true;
}

void WriteRing::visit_writes(std::uint64_t end, absl::FunctionRef<void(const FileWrite&)> visit_write) const {
  const std::uint64_t start = header_->start;
  EntryHeader entry{};
  for (Bytes bytes(data_ + start % capacity_, end - start); bytes.size() >= sizeof(entry);
       bytes = bytes.subspan(entry.get_entry_size())) {
    std::memcpy(&entry, bytes.data(), sizeof(entry));
    if (entry.get_entry_size() > bytes.size()) return;
    visit_write({to_string_view(bytes.subspan(sizeof(entry), entry.name_size)), entry.offset,
                 bytes.subspan(sizeof(entry) + entry.name_size, entry.byte_count)});
  }
}

}  // namespace pomona::recording
