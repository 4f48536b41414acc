#pragma once

#include <deque>

#include "port/descriptor.hpp"
#include "recording/file_writer.hpp"

namespace pomona::recording {

struct RecorderConfig {
  std::filesystem::path directory;
  // For the rings. It must be in tmpfs, or the media threads can wait for its disk.
  std::filesystem::path runtime_directory;
  std::size_t writer_count = 1;
  // Per writer, in bytes; a multiple of 64 KiB.
  std::size_t ring_capacity = 32 << 20;
};

// Returns the rings in `directory` that are not empty, and removes the others. No running process may have them.
std::vector<std::unique_ptr<WriteRing>> open_old_rings(const std::filesystem::path& directory);

// Writes what a killed process has left in its rings, and waits for the disk. Throws std::runtime_error.
void finish_recordings(const RecorderConfig& config);

// The writers of an engine, one per media thread. It first finishes the recordings of its predecessor: in the
// background, unless their rings take the space of the new ones.
class Recorder {
 public:
  // Creates both directories. Throws std::runtime_error, also if a running process has `config.runtime_directory`.
  explicit Recorder(const RecorderConfig& config);

  FileWriter& get_writer(std::size_t index) { return writers_.at(index); }

 private:
  port::Descriptor directory_lock_;
  SharedDisk disk_;
  std::deque<FileWriter> writers_;
};

}  // namespace pomona::recording
