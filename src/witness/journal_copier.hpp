#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "net/event_loop.hpp"
#include "witness/file_io.hpp"

namespace pomona::witness {

// Keeps the disk copy of a journal on a thread of its own, so that no other thread waits for the disk.
class JournalCopier {
 public:
  static constexpr Duration kSyncInterval = 100ms;
  // A sync that takes longer counts as an error, and a failed one is repeated after this long.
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
  // after each sync that request_sync has asked for.
  JournalCopier(std::string path, std::function<void()> handle_sync);
  // Syncs the last version first.
  ~JournalCopier();

  // None of these waits for the disk.
  void set_current_source(Source source, std::uint64_t version);
  // The next file is copied while it grows, so that its rename delays no sync.
  void set_next_source(Source source);
  // Closes `file` on a further thread, because freeing a large file takes milliseconds.
  void release_file(std::shared_ptr<const port::Descriptor> file);
  void request_sync();
  std::uint64_t get_synced_version() const { return synced_version_; }
  std::string get_error() const;

 private:
  struct Inputs {
    Source current;
    Source next;
    std::uint64_t version = 0;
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
  // These two return false if the file of `source` was closed before they had read it.
  bool sync_current_file(const Source& source);
  // Creates `copy` under the temporary name, unless it is of the file of `source` already. Syncs what it appends.
  bool extend_copy(std::optional<Copy>& copy, const Source& source);
  void report_result(const Result<>& result);

  const std::string path_;
  const std::string temporary_path_;
  const std::function<void()> handle_sync_;

  // Protects the next three, and is never held during a system call.
  mutable std::mutex mutex_;
  Inputs inputs_;
  std::string error_;
  // TimePoint::max() while the thread waits for inputs.
  TimePoint sync_start_time_ = TimePoint::max();
  std::condition_variable input_condition_;
  std::atomic<std::uint64_t> synced_version_ = 0;

  // The files path_ and temporary_path_, for the thread only.
  std::optional<Copy> current_copy_;
  std::optional<Copy> next_copy_;
  std::string buffer_;
  std::jthread thread_;

  net::EventLoop closer_loop_;
  std::jthread closer_thread_ = closer_loop_.start_thread("journal-closer");
};

}  // namespace pomona::witness
