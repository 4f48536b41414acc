#pragma once

#include <array>
#include <limits>
#include <optional>

#include "replication/journal_format.hpp"
#include "replication/journal_storage.hpp"

namespace pomona::replication {

// A host's journal files in memory. It outlives the Journal, as files outlive a process; tests edit its fields.
class MemoryJournalStorage final : public JournalStorage {
 public:
  // What a sync covers.
  struct Publication {
    JournalVersion version;
    std::uint64_t size = 0;
    std::uint64_t file_number = 0;
  };

  // These three model the background thread's work. A sync covers only what was published before its start.
  std::optional<Publication> start_sync() {
    is_sync_requested = false;
    return publication_;
  }

  void finish_sync(const std::optional<Publication>& publication) {
    if (!sync_error.empty() || !publication || publication->file_number != file_number_) return;
    if (std::exchange(copied_file_number_, file_number_) != file_number_) disk_copy.assign(kJournalPreambleSize, 0);
    previous_synced_size = disk_copy.size();
    disk_copy.append(*get_file(File::current), disk_copy.size(), publication->size - disk_copy.size());
    disk_copy.replace(0, kJournalPreambleSize, encode_journal_preamble(disk_copy.size()));
    synced_version_ = publication->version;
  }

  void sync_disk_copy() { finish_sync(start_sync()); }

  void restart_process() {
    get_file(File::next).reset();
    forget_publication();
    synced_version_ = {};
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

  std::uint64_t read_total_size() const override { return total_size; }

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
    forget_publication();
    is_current_file_foreign = false;
  }

  void publish_version(JournalVersion version, std::uint64_t size) override {
    publication_ = {version, size, file_number_};
    is_sync_requested = true;
    if (syncs_on_request) sync_disk_copy();
  }

  JournalVersion get_synced_version() const override { return synced_version_; }
  bool is_volatile() const override { return is_in_memory; }
  std::string get_sync_error() const override { return sync_error; }

  // Of both runtime files together, in bytes.
  std::size_t capacity = std::numeric_limits<std::size_t>::max();
  // With the space that other programs use.
  std::uint64_t total_size = UINT64_MAX;
  bool is_current_file_foreign = false;
  bool is_in_memory = false;
  std::string disk_copy;
  // What the preamble of the disk copy had before the last sync.
  std::uint64_t previous_synced_size = 0;
  // If not empty, the disk copy stays as it is.
  std::string sync_error;
  // If false, the owner syncs some time after is_sync_requested has become true.
  bool syncs_on_request = true;
  bool is_sync_requested = false;

 private:
  void forget_publication() {
    publication_.reset();
    ++file_number_;
  }

  std::array<std::optional<std::string>, 2> files_;
  // Increases with each current file and each process.
  std::uint64_t file_number_ = 1;
  std::uint64_t copied_file_number_ = 0;
  std::optional<Publication> publication_;
  JournalVersion synced_version_;
};

}  // namespace pomona::replication
