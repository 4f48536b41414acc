#include "witness/vote_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <boost/endian/arithmetic.hpp>

#include "common/keyed_hash.hpp"
#include "config/reader.hpp"
#include "net/logging.hpp"

namespace pomona::witness {
namespace {

using failover::Vote;
using port::check_system_call;
using port::Descriptor;
using WallTime = std::chrono::sys_time<std::chrono::nanoseconds>;

// The content of the file. It is overwritten in place, so a write needs one sync and no free space. A vote fits in the
// first sector, which disks write atomically; the tag detects those that do not.
struct Page {
  boost::endian::little_uint64_t tag = 0;
  boost::endian::little_uint64_t size = 0;
  std::array<char, 4080> content{};
};

// Precedes the vote in Page::content. The kernel sets a file's change time at each write, and no program can set it
// back. So a later one than this shows that the file has been restored from a backup, or copied.
using ChangeDeadline = boost::endian::little_int64_t;
constexpr Duration kWriteDuration = 50ms;

KeyedHash make_page_hash(std::string_view key = "vote file") { return {key, "voter state"}; }

Descriptor open_locked_file(const std::string& path, int flags) {
  Descriptor descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), "open " + path));
  check_system_call(flock(descriptor.get(), LOCK_EX | LOCK_NB), "lock " + path + " against other processes");
  return descriptor;
}

struct stat get_file_status(const Descriptor& descriptor, const std::string& path) {
  struct stat status {};
  check_system_call(fstat(descriptor.get(), &status), "stat " + path);
  return status;
}

WallTime get_change_time(const struct stat& status) {
  return WallTime(std::chrono::seconds(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec));
}

std::optional<std::string> read_page(const Descriptor& descriptor, const KeyedHash& hash) {
  Page page;
  if (pread(descriptor.get(), &page, sizeof(page), 0) != sizeof(page)) return std::nullopt;
  std::string content(page.content.data(), std::min<std::size_t>(page.size, page.content.size()));
  return hash.compute_tag(to_bytes(content)) == page.tag ? std::optional(content) : std::nullopt;
}

void write_page(const Descriptor& descriptor, const std::string& path, const std::string& content) {
  Page page{make_page_hash().compute_tag(to_bytes(content)), content.size()};
  check_invariant(content.copy(page.content.data(), page.content.size()) == content.size(), "a vote fits in a page");
  const auto size = static_cast<int>(pwrite(descriptor.get(), &page, sizeof(page), 0));
  if (check_system_call(size, "write " + path) != sizeof(page)) {
    throw std::runtime_error(fmt::format("cannot write {}: only {} of {} bytes fit", path, size, sizeof(page)));
  }
}

}  // namespace

VoteFile::VoteFile(const VoteDirectories& directories, GroupId group, failover::VoterId voter) {
  const std::string name = fmt::format("group-{}-{}", to_underlying(group), format_voter_name(voter));
  if (directories.state.empty()) {
    spdlog::warn("event=vote_not_stored voter={} reason=\"without state_directory, each restart loses the vote\"",
                 name);
    return;
  }
  path_ = directories.state / (name + ".voter");
  descriptor_.emplace(open_locked_file(path_, O_RDWR | O_CREAT));
  legacy_path_ = directories.runtime / (name + ".vote");
  if (!directories.runtime.empty() && exists(legacy_path_)) {
    legacy_descriptor_.emplace(open_locked_file(legacy_path_, O_RDONLY));
  }
}

Vote VoteFile::load_vote() const {
  if (legacy_descriptor_) {
    // Release 0.2.0 does not sync, so its vote counts only in the boot that wrote it.
    const std::string boot_id = get_value_or_throw(config::load_trimmed_file("/proc/sys/kernel/random/boot_id"));
    const std::optional<std::string> content = read_page(*legacy_descriptor_, make_page_hash(boot_id));
    return content ? get_value_or_throw(failover::decode_vote(*content), legacy_path_.string()) : Vote{};
  }
  if (!descriptor_) return {};
  const struct stat status = get_file_status(*descriptor_, path_);
  if (status.st_size == 0) return {};
  const auto report_discarded_vote = [&](std::string_view reason) {
    spdlog::warn("event=vote_discarded path={:?} reason={:?}", path_.string(), reason);
  };
  const std::optional<std::string> content = read_page(*descriptor_, make_page_hash());
  ChangeDeadline deadline = 0;
  if (!content || content->copy(reinterpret_cast<char*>(deadline.data()), sizeof(deadline)) != sizeof(deadline)) {
    report_discarded_vote("the file is damaged");
    return {};
  }
  Vote vote = get_value_or_throw(failover::decode_vote(content->substr(sizeof(deadline))), path_.string());
  if (get_change_time(status).time_since_epoch().count() <= deadline) return vote;
  report_discarded_vote("another program has changed the file, so it may hold an old vote");
  return discard_vote(vote);
}

void VoteFile::store_vote(const Vote& vote) {
  if (!descriptor_) return;
  const std::string encoded_vote = encode_vote(vote);
  // Repeats only if this thread has stalled, or the file system has another clock.
  for (WallTime deadline = WallTime::min(), time = std::chrono::system_clock::now(); time > deadline;) {
    deadline = time + kWriteDuration;
    const ChangeDeadline prefix = deadline.time_since_epoch().count();
    write_page(*descriptor_, path_, std::string(to_string_view({prefix.data(), sizeof(prefix)})) + encoded_vote);
    time = get_change_time(get_file_status(*descriptor_, path_));
  }
  check_system_call(fdatasync(descriptor_->get()), "sync " + path_.string());
  if (!is_directory_synced_) {
    const std::string directory = path_.parent_path();
    const Descriptor descriptor(check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "open " + directory));
    check_system_call(fsync(descriptor.get()), "sync " + directory);
    is_directory_synced_ = true;
  }
  // After a downgrade, release 0.2.0 would take it for the newest vote.
  if (legacy_descriptor_) remove(legacy_path_);
  legacy_descriptor_.reset();
}

}  // namespace pomona::witness
