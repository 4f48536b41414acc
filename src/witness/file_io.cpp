#include "witness/file_io.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <bit>

#include "config/reader.hpp"

namespace pomona::witness {

using port::check_system_call;
using port::Descriptor;

std::string format_file_stem(GroupId group, failover::VoterId voter) {
  return fmt::format("group-{}-{}", to_underlying(group), format_voter_name(voter));
}

Descriptor open_file(const std::string& path, int flags) {
  return Descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), "open " + path));
}

Descriptor open_locked_file(const std::string& path, int flags) {
  Descriptor descriptor = open_file(path, flags);
  check_system_call(flock(descriptor.get(), LOCK_EX | LOCK_NB), "lock " + path + " against other processes");
  return descriptor;
}

struct stat get_file_status(const Descriptor& descriptor, const std::string& path) {
  struct stat status {};
  check_system_call(fstat(descriptor.get(), &status), "stat " + path);
  return status;
}

WallTime get_change_time(const Descriptor& descriptor, const std::string& path) {
  const timespec time = get_file_status(descriptor, path).st_ctim;
  return WallTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

std::uint64_t get_file_identity(const Descriptor& descriptor, const std::string& path) {
  // The birth time is 0 on a file system that has none.
  struct statx status {};
  check_system_call(statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "stat " + path);
  const std::uint64_t birth_time_ns = status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  return birth_time_ns ^ std::rotl(std::uint64_t{status.stx_ino}, 32);
}

void write_bytes(const Descriptor& descriptor, const std::string& path, std::uint64_t offset, std::string_view bytes) {
  const auto size = static_cast<int>(pwrite(descriptor.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
  if (size == std::ssize(bytes)) return;
  if (size < 0) check_system_call(size, "write " + path);
  throw std::runtime_error(fmt::format("cannot write {}: only {} of {} bytes fit", path, size, bytes.size()));
}

void sync_parent_directory(const std::filesystem::path& path) {
  const std::string directory = path.parent_path();
  check_system_call(fsync(open_file(directory, O_RDONLY).get()), "sync " + directory);
}

std::string read_boot_id() { return get_value_or_throw(config::load_trimmed_file("/proc/sys/kernel/random/boot_id")); }

Duration read_wall_clock_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

MappedFile::MappedFile(const Descriptor& descriptor, const std::string& path)
    : size_(get_file_status(descriptor, path).st_size) {
  if (size_ == 0) return;
  address_ = mmap(nullptr, size_, PROT_READ, MAP_SHARED, descriptor.get(), 0);
  if (address_ == MAP_FAILED) check_system_call(-1, "map " + path);
  // Reports an I/O error here, which would otherwise be a SIGBUS at the first access. Linux before 5.14 has EINVAL.
  if (madvise(address_, size_, MADV_POPULATE_READ) == 0 || errno == EINVAL) return;
  munmap(address_, size_);
  throw std::system_error(EIO, std::generic_category(), "cannot read " + path);
}

MappedFile::~MappedFile() {
  if (size_ != 0) munmap(address_, size_);
}

}  // namespace pomona::witness
