#pragma once

#include <array>
#include <limits>
#include <optional>

#include "replication/journal_storage.hpp"

namespace pomona::replication {

// A host's journal files in memory. It outlives the Journal, as files outlive a process; tests edit its fields.
class MemoryJournalStorage final : public JournalStorage {
 public:
  // Models the background thread's work.
  void sync_disk_copy() {
    if (!sync_error.empty() || !published_size_) return;
    disk_copy = get_file(File::current)->substr(0, *published_size_);
    synced_version_ = published_version_;
    is_sync_requested = false;
  }

  void restart_process() {
    get_file(File::next).reset();
    published_size_.reset();
    published_version_ = synced_version_ = 0;
    is_sync_requested = false;
  }

  void lose_power() {
    restart_process();
    get_file(File::current).reset();
  }

  std::optional<std::string>& get_file(File file) { return files_.at(static_cast<std::size_t>(file)); }

  Result<std::string_view> read_current_file() override {
    if (is_current_file_foreign) return make_error("another program has changed it");
    return get_file(File::current) ? std::string_view(*get_file(File::current)) : std::string_view();
  }
  Result<std::string_view> read_disk_copy() override { return disk_copy; }
  void release_content() override {}

  Result<> create_next_file() override {
    get_file(File::next).emplace();
    return {};
  }

  Result<> write_file(File file, std::uint64_t offset, std::string_view bytes) override {
    std::size_t used_size = 0;
    for (const std::optional<std::string>& content : files_) used_size += content ? content->size() : 0;
    std::string& content = get_file(file).value();
    const std::size_t free_size = capacity - std::min(capacity, used_size);
    const std::size_t end = offset + bytes.size();
    if (end > content.size()) content.resize(content.size() + std::min(end - content.size(), free_size));
    if (offset < content.size()) bytes.copy(&content[offset], content.size() - offset);
    if (end > content.size()) return make_error("No space left on device");
    return {};
  }

  Result<> replace_current_file() override {
    remove_file(File::current);
    get_file(File::current).swap(get_file(File::next));
    return {};
  }

  void remove_file(File file) override {
    get_file(file).reset();
    if (file != File::current) return;
    published_size_.reset();
    is_current_file_foreign = false;
  }

  void publish_version(std::uint64_t version, std::uint64_t size) override {
    published_version_ = version;
    published_size_ = size;
  }

  void request_sync() override {
    is_sync_requested = true;
    if (syncs_on_request) sync_disk_copy();
  }

  std::uint64_t get_synced_version() const override { return synced_version_; }
  std::string get_sync_error() const override { return sync_error; }

  // Of both runtime files together, in bytes.
  std::size_t capacity = std::numeric_limits<std::size_t>::max();
  bool is_current_file_foreign = false;
  std::string disk_copy;
  // If not empty, the disk copy stays as it is.
  std::string sync_error;
  // If false, the owner calls sync_disk_copy some time after is_sync_requested has become true.
  bool syncs_on_request = true;
  bool is_sync_requested = false;

 private:
  std::array<std::optional<std::string>, 2> files_;
  std::optional<std::uint64_t> published_size_;
  std::uint64_t published_version_ = 0;
  std::uint64_t synced_version_ = 0;
};

}  // namespace pomona::replication
