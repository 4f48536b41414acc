#include "witness/journal_copier.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/thread_priority.hpp"
#include "net/logging.hpp"
#include "replication/journal_format.hpp"

namespace pomona::witness {
namespace {

using port::check_system_call;
using replication::encode_journal_preamble;
using replication::kJournalPreambleSize;

constexpr std::uint64_t kMaxReadSize = 256 << 10;
// The next file's copy is written in steps of at least this size.
constexpr std::uint64_t kNextFileStepSize = 128 << 10;
// Of the next file's copy, while no version is published.
constexpr Duration kPollInterval = 100ms;

// Freeing a large file at once stalls the disk's syncs for up to 100 ms, above all if the file system discards blocks.
void shrink_unlinked_file(const port::Descriptor& file, const std::atomic<bool>& is_stopping) {
  constexpr off_t kMinStepSize = 512 << 10;
  constexpr off_t kMaxStepCount = 128;
  constexpr Duration kStepInterval = 15ms;
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_nlink != 0) return;
  const off_t step_size = std::max(kMinStepSize, status.st_size / kMaxStepCount);
  for (off_t size = status.st_size - step_size; size > 0 && !is_stopping; size -= step_size) {
    if (ftruncate(file.get(), size) != 0) return;
    std::this_thread::sleep_for(kStepInterval);
  }
}

// Replaces `buffer` with bytes of `source` from `offset` on. Returns false if its file has been closed.
bool read_source(const JournalCopier::Source& source, std::uint64_t offset, std::string& buffer) {
  const std::shared_ptr<const port::Descriptor> file = source.file.lock();
  if (!file) return false;
  buffer.resize(std::min(source.size - offset, kMaxReadSize));
  const auto size = static_cast<int>(pread(file->get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
  if (check_system_call(size, "read the runtime file") == std::ssize(buffer)) return true;
  throw std::runtime_error(fmt::format("the runtime file has {} bytes, expected {}", offset + size, source.size));
}

}  // namespace

JournalCopier::JournalCopier(std::string path, std::function<void()> handle_sync)
    : path_(std::move(path)),
      temporary_path_(path_ + ".next"),
      handle_sync_(std::move(handle_sync)),
      thread_([this] { run_thread(); }) {}

JournalCopier::~JournalCopier() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = inputs_.is_stopping = true;
  input_condition_.notify_one();
}

void JournalCopier::set_current_source(Source source, replication::JournalVersion version) {
  std::unique_lock lock(mutex_);
  if (inputs_.next.has_same_file(source)) inputs_.next = {};
  inputs_.current = std::move(source);
  inputs_.version = version;
  if (std::exchange(inputs_.is_sync_requested, true)) return;
  lock.unlock();
  input_condition_.notify_one();
}

void JournalCopier::set_next_source(Source source) {
  const std::scoped_lock lock(mutex_);
  inputs_.next = std::move(source);
}

void JournalCopier::release_file(std::shared_ptr<const port::Descriptor> file) {
  std::unique_lock lock(mutex_);
  for (Source* source : {&inputs_.current, &inputs_.next}) {
    if (source->has_same_file({file})) *source = {};
  }
  lock.unlock();
  closer_loop_.post_task([file = std::move(file)] {});
}

replication::JournalVersion JournalCopier::get_synced_version() const {
  const std::scoped_lock lock(mutex_);
  return synced_version_;
}

std::string JournalCopier::get_error() const {
  const std::scoped_lock lock(mutex_);
  if (!error_.empty() || sync_start_time_ > Clock::now() - kSyncTimeout) return error_;
  return fmt::format("a sync of {} has taken more than {} ms", path_, kSyncTimeout / 1ms);
}

void JournalCopier::run_thread() {
  pthread_setname_np(pthread_self(), "journal-copier");
  // Responses wait for it.
  if (!set_thread_priority(Priority::high)) spdlog::info("event=priority_not_permitted thread=journal-copier");
  Result<> result;
  for (TimePoint deadline = Clock::now();;) {
    const Inputs inputs = wait_for_inputs(deadline, result.has_value());
    deadline = Clock::now() + kPollInterval;
    result = catch_file_error([&] {
      if (inputs.current.size > 0 && (path_.empty() || sync_current_file(inputs.current))) {
        report_sync(inputs.version);
      }
      if (inputs.next.size > 0 && !path_.empty()) write_next_file(inputs.next);
      test_idle_disk();
    });
    if (!result) {
      // After a failed sync, the kernel may have dropped the unwritten pages. So the next attempt writes a new file.
      current_copy_.reset();
      deadline = Clock::now() + kSyncTimeout;
    }
    if (!result || inputs.is_stopping || (next_copy_ && inputs.current.size > 0 && inputs.next.size == 0)) {
      next_copy_.reset();
      if (!path_.empty()) unlink(temporary_path_.c_str());
    }
    report_result(result);
    if (inputs.is_stopping) return;
  }
}

JournalCopier::Inputs JournalCopier::wait_for_inputs(TimePoint deadline, bool accepts_request) {
  std::unique_lock lock(mutex_);
  sync_start_time_ = TimePoint::max();
  input_condition_.wait_until(lock, deadline,
                              [&] { return inputs_.is_stopping || (accepts_request && inputs_.is_sync_requested); });
  sync_start_time_ = Clock::now();
  Inputs inputs = inputs_;
  inputs_.is_sync_requested = false;
  return inputs;
}

bool JournalCopier::sync_current_file(const Source& source) {
  const bool is_new_file = !current_copy_ || !current_copy_->source.has_same_file(source);
  if (!is_new_file && current_copy_->source.size >= source.size) return true;
  std::optional<Copy>& copy = is_new_file ? next_copy_ : current_copy_;
  if (!extend_copy(copy, source)) return false;
  check_system_call(fdatasync(copy->target.get()), "sync " + path_);
  sync_time_ = Clock::now();
  // It reaches the disk with the next sync, and lets a load tell damage from a torn write.
  write_bytes(copy->target, path_, 0, encode_journal_preamble(copy->source.size));
  if (!is_new_file) return true;
  check_system_call(rename(temporary_path_.c_str(), path_.c_str()), "rename " + temporary_path_);
  sync_parent_directory(path_);
  // A load that starts from now on opens the new copy.
  copy_closer_loop_.post_task([this, copy = std::make_shared<std::optional<Copy>>(std::move(current_copy_)),
                               is_mapped = is_copy_mapped_.load()] {
    if (*copy && !is_mapped) shrink_unlinked_file((*copy)->target, is_stopping_);
  });
  current_copy_.emplace(std::move(*next_copy_));
  next_copy_.reset();
  return true;
}

void JournalCopier::write_next_file(const Source& source) {
  const std::uint64_t offset = next_copy_ && next_copy_->source.has_same_file(source) ? next_copy_->source.size : 0;
  if (source.size < offset + kNextFileStepSize || !extend_copy(next_copy_, source)) return;
  // This waits for nothing. The sync before the rename reports any error of these writes.
  check_system_call(sync_file_range(next_copy_->target.get(), 0, 0, SYNC_FILE_RANGE_WRITE), "write " + temporary_path_);
}

bool JournalCopier::extend_copy(std::optional<Copy>& copy, const Source& source) {
  if (!copy || !copy->source.has_same_file(source)) {
    copy.emplace(Copy{{source.file, kJournalPreambleSize}, open_file(temporary_path_, O_WRONLY | O_CREAT | O_TRUNC)});
    write_bytes(copy->target, path_, 0, encode_journal_preamble(kJournalPreambleSize));
  }
  for (std::uint64_t offset = copy->source.size; offset < source.size; offset += buffer_.size()) {
    if (!read_source(source, offset, buffer_)) return false;
    write_bytes(copy->target, path_, offset, buffer_);
  }
  copy->source.size = std::max(copy->source.size, source.size);
  return true;
}

void JournalCopier::test_idle_disk() {
  if (!current_copy_ || Clock::now() < sync_time_ + kSyncTimeout) return;
  write_bytes(current_copy_->target, path_, 0, encode_journal_preamble(current_copy_->source.size));
  check_system_call(fdatasync(current_copy_->target.get()), "sync " + path_);
  sync_time_ = Clock::now();
}

void JournalCopier::report_sync(replication::JournalVersion version) {
  std::unique_lock lock(mutex_);
  if (std::exchange(synced_version_, version).number == version.number || inputs_.is_stopping) return;
  lock.unlock();
  handle_sync_();
}

void JournalCopier::report_result(const Result<>& result) {
  const std::string error = result ? "" : result.error();
  std::unique_lock lock(mutex_);
  if (std::exchange(error_, error) == error) return;
  lock.unlock();
  if (result) return spdlog::info("event=journal_copy_resumed path={:?}", path_);
  spdlog::error("event=journal_copy_failed reason={:?}", error);
}

}  // namespace pomona::witness
