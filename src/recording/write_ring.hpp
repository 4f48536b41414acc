#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>

#include "common/bytes.hpp"

namespace pomona::recording {

// Bytes that belong at `offset` of a file. Performing it twice does no harm.
struct FileWrite {
  std::string_view name;
  std::uint64_t offset = 0;
  Bytes bytes;
};

// A queue of FileWrites in a mapped file, so that it outlasts a killed process. In tmpfs, no access waits for a disk.
// It has one producer and one consumer at a time.
class WriteRing {
 public:
  // Creates the file, and allocates `capacity` bytes, a multiple of the page size. Throws std::system_error.
  WriteRing(const std::filesystem::path& path, std::size_t capacity);
  // Opens the ring of an earlier process. It is empty unless the file is valid. Throws std::system_error.
  explicit WriteRing(const std::filesystem::path& path);
  // Removes the file if the ring is empty.
  ~WriteRing();
  WriteRing(const WriteRing&) = delete;

  static std::size_t get_file_size(std::size_t capacity);

  // Returns false if there is no room for `size` bytes. Otherwise `fill_bytes` must write them.
  bool append_write(std::string_view name, std::uint64_t offset, std::size_t size,
                    absl::FunctionRef<void(std::uint8_t*)> fill_bytes);

  // Returns the position after the last write.
  std::uint64_t get_end() const { return header_->end; }
  // Visits the writes before the position `end`, up to the first malformed one. They stay valid until remove_writes.
  void visit_writes(std::uint64_t end, absl::FunctionRef<void(const FileWrite&)> visit_write) const;
  void remove_writes(std::uint64_t end) { header_->start = end; }

  std::size_t get_size() const {
    const std::uint64_t start = header_->start;
    return header_->end - start;
  }
  std::size_t get_capacity() const { return capacity_; }

 private:
  // A later release must still read this layout, because an upgrade can follow a crash.
  struct Header {
    std::uint64_t magic;
    alignas(64) std::atomic<std::uint64_t> start;
    alignas(64) std::atomic<std::uint64_t> end;
  };

  void map_file(int descriptor);

  std::filesystem::path path_;
  std::size_t capacity_ = 0;
  Header* header_ = nullptr;
  // Mapped twice in a row, so that an entry is contiguous where the ring wraps.
  std::uint8_t* data_ = nullptr;
};

}  // namespace pomona::recording
