#include "witness/journal_files.hpp"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include "config/reader.hpp"
#include "net/logging.hpp"

namespace pomona::witness {
namespace {

using port::check_system_call;
using port::Descriptor;

// After the name of the current file, it names the file with the identities of both runtime files.
constexpr const char* kIdentitySuffix = "-identity";

std::string format_identity(std::uint64_t identity) { return fmt::format("{:016x}\n", identity); }

std::string make_path(const std::filesystem::path& directory, const std::string& name) {
  return directory.empty() ? "" : (directory / name).string();
}

const std::filesystem::path& select_runtime_directory(const VoterDirectories& directories) {
  return directories.runtime.empty() ? directories.state : directories.runtime;
}

bool is_in_memory(const std::string& directory) {
  struct statfs status {};
  return directory.empty() ||
         (statfs(directory.c_str(), &status) == 0 && (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC));
}

void check_runtime_directory(const std::string& directory) {
  if (directory.empty()) {
    spdlog::warn("event=journal_not_stored reason=\"without runtime_directory, each restart loses the journal\"");
  } else if (!is_in_memory(directory)) {
    spdlog::warn(
        "event=journal_on_disk directory={:?} reason=\"a disk can delay commits; set runtime_directory to a tmpfs\"",
        directory);
  }
}

}  // namespace

JournalFiles::JournalFiles(const VoterDirectories& directories, GroupId group, failover::VoterId voter,
                           std::function<void()> handle_sync)
    : copy_path_(make_path(directories.state, format_file_stem(group, voter) + ".journal-copy")),
      is_volatile_(is_in_memory(directories.state)),
      boot_id_(read_boot_id()),
      stamp_path_(make_path(select_runtime_directory(directories), format_file_stem(group, voter) + ".journal-stamp")),
      // Before the copier exists, because that removes a temporary file which another process may own.
      stamp_(stamp_path_.empty() ? std::nullopt : std::optional(open_locked_file(stamp_path_, O_RDWR | O_CREAT))),
      copier_(copy_path_, std::move(handle_sync)) {
  const std::filesystem::path& directory = select_runtime_directory(directories);
  check_runtime_directory(directory);
  if (is_volatile_) {
    spdlog::warn(
        "event=state_in_memory directory={:?} reason=\"a power loss erases this voter; set state_directory to a disk\"",
        directories.state.string());
  }
  get_file(File::current).path = directory / (format_file_stem(group, voter) + ".journal");
  get_file(File::next).path = get_file(File::current).path + ".next";
  // A load takes an unreadable file for lost, and then overwrites it. A wrong owner or mode must not cost the calls.
  for (const std::string& path : {stamp_ ? get_file(File::current).path : "", copy_path_}) {
    if (std::filesystem::exists(path)) open_file(path, O_RDWR);
  }
  remove_file(File::next);
}

Result<std::string_view> JournalFiles::read_current_file() {
  return catch_file_error([&]() -> std::string_view {
    auto& [path, descriptor, identity] = get_file(File::current);
    if (!descriptor) {
      if (!stamp_ || !std::filesystem::exists(path)) return {};
      Descriptor opened = open_file(path, O_RDWR);
      identity = get_file_identity(opened, path);
      check_stamp(opened);
      descriptor = std::make_shared<Descriptor>(std::move(opened));
    }
    return map_content(*descriptor, path);
  });
}

void JournalFiles::check_stamp(const Descriptor& descriptor) {
  const std::string& path = get_file(File::current).path;
  const std::string stamp(MappedFile(*stamp_, stamp_path_).get_bytes());
  std::int64_t deadline = 0;
  if (!stamp.starts_with(boot_id_) || !absl::SimpleAtoi(stamp.substr(boot_id_.size()), &deadline)) {
    throw std::runtime_error(fmt::format("{} is not from this boot", path));
  }
  // Release 0.3.0 accepts the sign but writes none, and keeps no identities.
  const std::string identity = format_identity(get_file(File::current).identity);
  if (absl::StrContains(stamp, '+') &&
      !absl::StrContains(config::load_file(path + kIdentitySuffix).value_or(""), identity)) {
    throw std::runtime_error(fmt::format("{} is a copy of the journal", path));
  }
  if (get_change_time(descriptor, path).time_since_epoch().count() > deadline) {
    throw std::runtime_error(fmt::format("another program has changed {}", path));
  }
}

void JournalFiles::update_stamp() {
  if (!stamp_) return;
  if (const std::array identities{files_[0].identity, files_[1].identity}; identities != stored_identities_) {
    const std::string path = get_file(File::current).path + kIdentitySuffix;
    write_bytes(open_file(path, O_WRONLY | O_CREAT), path, 0,
                format_identity(identities[0]) + format_identity(identities[1]));
    stored_identities_ = identities;
  }
  const WallTime now = std::chrono::system_clock::now();
  if (now + kChangeDeadlineDelay / 2 < change_deadline_) return;
  const WallTime deadline = now + kChangeDeadlineDelay;
  write_bytes(*stamp_, stamp_path_, 0, fmt::format("{} {:+20}\n", boot_id_, deadline.time_since_epoch().count()));
  change_deadline_ = deadline;
}

Result<std::string_view> JournalFiles::read_disk_copy() {
  return catch_file_error([&]() -> std::string_view {
    if (!std::filesystem::exists(copy_path_)) return {};
    copier_.set_copy_mapped(true);
    return map_content(open_file(copy_path_, O_RDONLY), copy_path_);
  });
}

void JournalFiles::release_content() {
  content_.reset();
  copier_.set_copy_mapped(false);
}

// At a start, the load follows check_journal, and mapping a large journal takes 30 ms.
std::string_view JournalFiles::map_content(const Descriptor& descriptor, const std::string& path) {
  if (std::exchange(content_path_, path) != path || !content_) content_.emplace(descriptor, path);
  return content_->get_bytes();
}

std::uint64_t JournalFiles::read_total_size() const {
  struct statfs status {};
  // A tmpfs without a limit has no blocks.
  const bool has_limit = stamp_ && fstatfs(stamp_->get(), &status) == 0 && status.f_blocks > 0;
  return has_limit ? status.f_blocks * status.f_frsize : UINT64_MAX;
}

Result<> JournalFiles::create_next_file() {
  remove_file(File::next);
  return catch_file_error([&] {
    auto& [path, descriptor, identity] = get_file(File::next);
    descriptor = std::make_shared<Descriptor>(
        stamp_ ? open_file(path, O_RDWR | O_CREAT | O_EXCL)
               : Descriptor(check_system_call(memfd_create("journal", MFD_CLOEXEC), "create " + path)));
    identity = get_file_identity(*descriptor, path);
  });
}

Result<> JournalFiles::write_file(File file, std::uint64_t offset, std::string_view bytes) {
  return catch_file_error([&] {
    const auto& [path, descriptor, identity] = get_file(file);
    update_stamp();
    write_bytes(*descriptor, path, offset, bytes);
    // The preamble at offset 0 follows each append, and the disk copy does not need it.
    if (file == File::next && offset > 0) copier_.set_next_source({descriptor, offset + bytes.size()});
  });
}

Result<> JournalFiles::replace_current_file() {
  return catch_file_error([&] {
    auto& [current, next] = files_;
    update_stamp();
    if (stamp_) check_system_call(rename(next.path.c_str(), current.path.c_str()), "rename " + next.path);
    close_file(File::current);
    current.descriptor.swap(next.descriptor);
    current.identity = next.identity;
  });
}

void JournalFiles::remove_file(File file) {
  const std::string& path = get_file(file).path;
  if (stamp_ && unlink(path.c_str()) != 0 && errno != ENOENT && file == File::current) {
    // A restart would take the outdated file for the whole journal.
    check_invariant(false, fmt::format("{} can be removed: {}", path, std::strerror(errno)).c_str());
  }
  close_file(file);
}

void JournalFiles::close_file(File file) {
  if (auto& descriptor = get_file(file).descriptor) copier_.release_file(std::move(descriptor));
}

void JournalFiles::publish_version(replication::JournalVersion version, std::uint64_t size) {
  copier_.set_current_source({get_file(File::current).descriptor, size}, version);
}

}  // namespace pomona::witness
