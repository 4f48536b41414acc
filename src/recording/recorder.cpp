#include "recording/recorder.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "common/random.hpp"

namespace pomona::recording {
namespace {

constexpr std::string_view kRingExtension = ".ring";

port::Descriptor lock_directory(const std::filesystem::path& directory) {
  create_directories(directory);
  port::Descriptor descriptor(
      port::check_system_call(open(directory.c_str(), O_DIRECTORY | O_CLOEXEC), "open " + directory.string()));
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error(fmt::format("runtime_directory: another engine is using {:?}", directory.string()));
  return descriptor;
}

}  // namespace

std::vector<std::unique_ptr<WriteRing>> open_old_rings(const std::filesystem::path& directory) {
  std::vector<std::unique_ptr<WriteRing>> rings;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == kRingExtension) rings.push_back(std::make_unique<WriteRing>(entry.path()));
  }
  std::erase_if(rings, [](const auto& ring) { return ring->get_size() == 0; });
  return rings;
}

void finish_recordings(const RecorderConfig& config) {
  const port::Descriptor lock = lock_directory(config.runtime_directory);
  for (const auto& ring : open_old_rings(config.runtime_directory)) finish_ring(*ring, config.directory);
}

Recorder::Recorder(const RecorderConfig& config)
    : directory_lock_(lock_directory(config.runtime_directory)), disk_(absolute(config.directory)) {
  create_directories(config.directory);
  std::vector<std::unique_ptr<WriteRing>> old_rings = open_old_rings(config.runtime_directory);
  if (space(config.runtime_directory).available <
      config.writer_count * WriteRing::get_file_size(config.ring_capacity)) {
    for (const auto& ring : std::exchange(old_rings, {})) finish_ring(*ring, config.directory);
    disk_.request_sync();
  }
  while (writers_.size() < config.writer_count) {
    writers_.emplace_back(
        disk_, config.runtime_directory / fmt::format("{:016x}{}", generate_random_integer(), kRingExtension),
        config.ring_capacity, std::exchange(old_rings, {}));
  }
}

}  // namespace pomona::recording
