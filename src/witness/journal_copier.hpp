#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "net/event_loop.hpp"
#include "replication/journal_storage.hpp"
#include "witness/file_io.hpp"

namespace pomona::witness {

// Keeps the disk copy of a journal on a thread of its own, so that no other thread waits for the disk.
class JournalCopier {
 public:
  // A sync that takes longer counts as an error. A failed one is repeated after this long, and an idle disk is tested.
  static constexpr Duration kSyncTimeout = 1s;

  // The final bytes of a runtime file.
  struct Source {
    // The thread owns no file while it waits for the disk, so that a hung disk keeps no replaced file in memory.
    std::weak_ptr<const port::Descriptor> file;
    // 0 if there is no file.
    std::uint64_t size = 0;

    bool has_same_file(const Source& other) const {
      return !file.owner_before(other.file) && !other.file.owner_before(file);
    }
  };

  // With an empty `path`, it copies nothing and every version counts as synced. `handle_sync` is called on the thread,
  // after the sync of a new version.
  JournalCopier(std::string path, std::function<void()> handle_sync);
  // Syncs the last version first.
  ~JournalCopier();

  // None of these waits for the disk.
  // The versions that are set during one sync share the next.
  void set_current_source(Source source, replication::JournalVersion version);
  // The next file is copied while it grows, so that its rename delays no sync.
  void set_next_source(Source source);
  // Closes `file` on a further thread, because freeing a large file takes milliseconds.
  void release_file(std::shared_ptr<const port::Descriptor> file);
  // Set it before the disk copy is opened for a load. A replaced copy then keeps its content.
  void set_copy_mapped(bool is_mapped) { is_copy_mapped_ = is_mapped; }
  replication::JournalVersion get_synced_version() const;
  std::string get_error() const;

 private:
  struct Inputs {
    Source current;
    Source next;
    replication::JournalVersion version;
    bool is_sync_requested = false;
    bool is_stopping = false;
  };

  struct Copy {
    // Its size is that of the copied bytes.
    Source source;
    port::Descriptor target;
  };

  void run_thread();
  Inputs wait_for_inputs(TimePoint deadline, bool accepts_request);
  // Without this write, a disk that has failed would show only at the next change.
  void test_idle_disk();
  // These two return false if the file of `source` was closed before they had read it.
  bool sync_current_file(const Source& source);
  // Creates `copy` under the temporary name, unless it is of the file of `source` already. Syncs nothing.
  bool extend_copy(std::optional<Copy>& copy, const Source& source);
  // Starts the disk's writes for a part of the next file, so that the sync before its rename has little left to do.
  void write_next_file(const Source& source);
  void report_sync(replication::JournalVersion version);
  void report_result(const Result<>& result);

  const std::string path_;
  const std::string temporary_path_;
  const std::function<void()> handle_sync_;

  std::atomic<bool> is_copy_mapped_ = false;
  std::atomic<bool> is_stopping_ = false;

  // Protects the next four, and is never held during a system call.
  mutable std::mutex mutex_;
  Inputs inputs_;
  std::string error_;
  replication::JournalVersion synced_version_;
  // TimePoint::max() while the thread waits for inputs.
  TimePoint sync_start_time_ = TimePoint::max();
  std::condition_variable input_condition_;

  // The files path_ and temporary_path_, for the thread only.
  std::optional<Copy> current_copy_;
  std::optional<Copy> next_copy_;
  std::string buffer_;
  // When the disk last completed a sync.
  TimePoint sync_time_;
  // Frees a replaced copy in steps. Unlike `closer_thread_`, this thread may wait for the disk.
  net::EventLoop copy_closer_loop_;
  std::jthread copy_closer_thread_ = copy_closer_loop_.start_thread("copy-closer");
  std::jthread thread_;

  net::EventLoop closer_loop_;
  std::jthread closer_thread_ = closer_loop_.start_thread("journal-closer");
};

}  // namespace pomona::witness
