#include "witness/vote_file.hpp"

#include <fcntl.h>

#include <boost/endian/arithmetic.hpp>

#include "common/keyed_hash.hpp"
#include "net/logging.hpp"

namespace pomona::witness {
namespace {

using failover::Vote;
using port::check_system_call;
using port::Descriptor;

// The content of the file. It is overwritten in place, so a write needs one sync and no free space. The vote of five
// voters fits in the first sector, which disks write atomically; the tag detects those that do not.
struct Page {
  boost::endian::little_uint64_t tag = 0;
  boost::endian::little_uint64_t size = 0;
  std::array<char, 4072> content{};
  // Of the file that the page was written to. It is 0 in the pages of release 0.3.0.
  boost::endian::little_uint64_t file_identity = 0;
};

// Precedes the vote in Page::content. See kChangeDeadlineDelay.
using ChangeDeadline = boost::endian::little_int64_t;

KeyedHash make_page_hash(std::string_view key = "vote file") { return {key, "voter state"}; }

bool is_copy(const Descriptor& descriptor, const std::string& path) {
  Page page;
  return pread(descriptor.get(), &page, sizeof(page), 0) == sizeof(page) && page.file_identity != 0 &&
         page.file_identity != get_file_identity(descriptor, path);
}

std::optional<std::string> read_page(const Descriptor& descriptor, const KeyedHash& hash) {
  Page page;
  if (pread(descriptor.get(), &page, sizeof(page), 0) != sizeof(page)) return std::nullopt;
  std::string content(page.content.data(), std::min<std::size_t>(page.size, page.content.size()));
  return hash.compute_tag(to_bytes(content)) == page.tag ? std::optional(content) : std::nullopt;
}

void write_page(const Descriptor& descriptor, const std::string& path, const std::string& content) {
  Page page{make_page_hash().compute_tag(to_bytes(content)), content.size()};
  page.file_identity = get_file_identity(descriptor, path);
  check_invariant(content.copy(page.content.data(), page.content.size()) == content.size(), "a vote fits in a page");
  write_bytes(descriptor, path, 0, {reinterpret_cast<const char*>(&page), sizeof(page)});
}

}  // namespace

VoteFile::VoteFile(const VoterDirectories& directories, GroupId group, failover::VoterId voter) {
  const std::string name = format_file_stem(group, voter);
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
  Vote stored_vote = load_stored_vote();
  if (!legacy_descriptor_) return stored_vote;
  // Release 0.2.0 does not sync, so its vote counts only in the boot that wrote it.
  const std::optional<std::string> content = read_page(*legacy_descriptor_, make_page_hash(read_boot_id()));
  Vote vote = content ? get_value_or_throw(failover::decode_vote(*content), legacy_path_.string()) : Vote{};
  // import_view writes only to the file in the state directory.
  vote.min_epoch = std::max(vote.min_epoch, stored_vote.min_epoch);
  return vote;
}

Vote VoteFile::load_stored_vote() const {
  if (!descriptor_) return {};
  if (get_file_status(*descriptor_, path_).st_size == 0) return {};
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
  if (get_change_time(*descriptor_, path_).time_since_epoch().count() <= deadline && !is_copy(*descriptor_, path_)) {
    return vote;
  }
  report_discarded_vote("another program has changed or copied the file, so it may hold an old vote");
  return discard_vote(vote);
}

void VoteFile::store_vote(const Vote& vote) {
  if (!descriptor_) return;
  const std::string encoded_vote = encode_vote(vote);
  // Repeats only if this thread has stalled, or the file system has another clock.
  for (WallTime deadline = WallTime::min(), time = std::chrono::system_clock::now(); time > deadline;) {
    deadline = time + kChangeDeadlineDelay;
    const ChangeDeadline prefix = deadline.time_since_epoch().count();
    write_page(*descriptor_, path_, std::string(to_string_view({prefix.data(), sizeof(prefix)})) + encoded_vote);
    time = get_change_time(*descriptor_, path_);
  }
  check_system_call(fdatasync(descriptor_->get()), "sync " + path_.string());
  if (!is_directory_synced_) sync_parent_directory(path_);
  is_directory_synced_ = true;
  // After a downgrade, release 0.2.0 would take it for the newest vote.
  if (legacy_descriptor_) remove(legacy_path_);
  legacy_descriptor_.reset();
}

}  // namespace pomona::witness
