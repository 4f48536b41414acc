#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <optional>
#include <thread>

#include "common/prefetch.hpp"
#include "common/result.hpp"
#include "common/time.hpp"
#include "recording/shared_disk.hpp"
#include "recording/write_ring.hpp"

namespace pomona::recording {

// Performs the writes of a ring that an earlier process has left, adds the end record to each recording that was open,
// and empties the ring. Waits for the disk.
void finish_ring(WriteRing& ring, const std::filesystem::path& directory);

// Appends to files without waiting for their disk: data enters a WriteRing, which a thread empties. All functions may
// be called from several threads at once.
class FileWriter {
 public:
  // A longer interval gathers more packets per system call. The thread writes earlier if a quarter of the ring is full.
  static constexpr Duration kWriteInterval = 250ms;
  // A setup waits no longer for its file, and not at all behind a file that has waited this long.
  static constexpr Duration kCreationTimeout = 500ms;

  // The mutex guards what can change.
  class File {
   public:
    const std::string& get_name() const { return name_; }
    [[gnu::always_inline]] void prefetch_fields() const {
      prefetch_bytes(name_.data(), name_.size() + 1);
      prefetch_bytes(this, sizeof(*this));
    }

   private:
    friend FileWriter;

    std::string name_;
    std::vector<std::uint8_t> header_;
    TimePoint request_time_;
    std::uint64_t size_ = 0;
    bool is_created_ = false;
    std::optional<std::string> error_;
  };

  struct FileStatus {
    bool is_created = false;
    // Appended data is lost from now on, and the file ends with the last whole piece before.
    bool has_failed = false;
    // Unset while the file is being created. It is also an error while data is not lost yet, but soon would be.
    std::optional<Result<>> result;
  };

  // The thread first finishes `old_rings`. `disk` must outlive this object. Throws std::system_error.
  FileWriter(SharedDisk& disk, const std::filesystem::path& ring_path, std::size_t ring_capacity,
             std::vector<std::unique_ptr<WriteRing>> old_rings);

  // `name` must be new. Data can be appended at once, and is written even if the result is released before that.
  std::shared_ptr<File> create_file(std::string name, Bytes header, TimePoint now);
  // Returns a file that is never written. Its status shows whether the disk has room for one more, and answers.
  std::shared_ptr<File> check_disk(TimePoint now) { return create_file("", {}, now); }
  // `fill_bytes` must write `size` bytes.
  void append_bytes(File& file, std::size_t size, absl::FunctionRef<void(std::uint8_t*)> fill_bytes);
  FileStatus get_status(const File& file, TimePoint now);
  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
  };

  void run_thread(const std::stop_token& stop_token, std::vector<std::unique_ptr<WriteRing>> old_rings);
  void create_requested_files();
  void write_files(bool is_last);
  void list_open_files_in_ring();
  // `added_file_count` files are about to be created.
  Result<> check_space(std::size_t added_file_count);
  bool has_backlog() const { return ring_.get_size() > ring_.get_capacity() / 4; }
  // Requires `mutex_`.
  void set_error(File& file, std::string reason);

  SharedDisk& disk_;
  const std::filesystem::path& directory_ = disk_.get_directory();
  WriteRing ring_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<std::shared_ptr<File>> requested_files_;
  // Of the files that the thread has yet to create.
  TimePoint oldest_request_time_ = TimePoint::max();
  // Until then, the failure of a file that was never created is not logged.
  TimePoint next_log_time_;
  Result<> space_status_;
  // Only the thread uses these.
  std::size_t counted_file_count_ = 0;
  absl::flat_hash_map<std::string, std::weak_ptr<File>, NameHash, std::equal_to<>> created_files_;
  std::jthread thread_;
};

}  // namespace pomona::recording
