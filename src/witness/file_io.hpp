// System calls on a voter's files. They block, and throw std::runtime_error with the path and the cause.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "common/result.hpp"
#include "failover/voter_sets.hpp"
#include "port/descriptor.hpp"

namespace pomona::witness {

using WallTime = std::chrono::sys_time<std::chrono::nanoseconds>;

// The kernel sets a file's change time at each write, and no program can set it back. A voter stores a deadline for
// that time before it writes. A later change time then shows that the file has been restored from a backup, or copied.
inline constexpr Duration kChangeDeadlineDelay = 50ms;

// Either may be empty.
struct VoterDirectories {
  std::filesystem::path state;
  // Lasts until the host reboots.
  std::filesystem::path runtime;
};

// Returns the name of the voter's files, without an extension.
std::string format_file_stem(GroupId group, failover::VoterId voter);

// A file that `flags` creates is readable only by its owner.
port::Descriptor open_file(const std::string& path, int flags);
// Also fails if another descriptor holds the lock.
port::Descriptor open_locked_file(const std::string& path, int flags);
struct stat get_file_status(const port::Descriptor& descriptor, const std::string& path);
WallTime get_change_time(const port::Descriptor& descriptor, const std::string& path);
// Differs between a file and any copy of it, and survives a rename and a reboot. It detects a copy that was made before
// the deadline of kChangeDeadlineDelay, because renaming a directory changes none of its files' times.
std::uint64_t get_file_identity(const port::Descriptor& descriptor, const std::string& path);
void write_bytes(const port::Descriptor& descriptor, const std::string& path, std::uint64_t offset,
                 std::string_view bytes);
// Makes the name of the file `path` survive a power loss.
void sync_parent_directory(const std::filesystem::path& path);
std::string read_boot_id();
// For replication::Config.
Duration read_wall_clock_offset();

// The bytes of a file, which must not shrink meanwhile. A mapping costs a tenth of what reading into new memory does.
class MappedFile {
 public:
  MappedFile(const port::Descriptor& descriptor, const std::string& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  std::string_view get_bytes() const { return {static_cast<const char*>(address_), size_}; }

 private:
  std::size_t size_;
  void* address_ = nullptr;
};

// Returns the value of `function`, or the message of the std::runtime_error that it throws.
template <typename Function>
Result<std::invoke_result_t<Function>> catch_file_error(Function function) {
  try {
    return Result<>().map(function);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace pomona::witness
