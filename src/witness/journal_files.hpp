#pragma once

#include <array>

#include "replication/journal_storage.hpp"
#include "witness/journal_copier.hpp"

namespace pomona::witness {

// One voter's journal in its runtime directory, and the copy in its state directory.
class JournalFiles final : public replication::JournalStorage {
 public:
  // Locks the files against other processes and checks that they open, or throws std::runtime_error. Without a runtime
  // directory, the runtime files are in the state directory. Without either, they end with the process. `handle_sync`
  // is called on another thread, after the sync of a new version.
  JournalFiles(const VoterDirectories& directories, GroupId group, failover::VoterId voter,
               std::function<void()> handle_sync);

  Result<std::string_view> read_current_file() override;
  Result<std::string_view> read_disk_copy() override;
  void release_content() override;

  std::uint64_t read_total_size() const override;
  Result<> create_next_file() override;
  Result<> write_file(File file, std::uint64_t offset, std::string_view bytes) override;
  Result<> replace_current_file() override;
  void remove_file(File file) override;

  void publish_version(replication::JournalVersion version, std::uint64_t size) override;
  replication::JournalVersion get_synced_version() const override { return copier_.get_synced_version(); }
  bool is_volatile() const override { return is_volatile_; }
  std::string get_sync_error() const override { return copier_.get_error(); }

 private:
  struct RuntimeFile {
    std::string path;
    std::shared_ptr<const port::Descriptor> descriptor;
    std::uint64_t identity = 0;
  };

  RuntimeFile& get_file(File file) { return files_.at(to_underlying(file)); }
  // Throws unless the stamp file shows that this boot's last process wrote `descriptor`, and made its last change.
  void check_stamp(const port::Descriptor& descriptor);
  std::string_view map_content(const port::Descriptor& descriptor, const std::string& path);
  // Precedes each change of a runtime file.
  void update_stamp();
  void close_file(File file);

  const std::string copy_path_;
  const bool is_volatile_;
  const std::string boot_id_;
  // Holds the lock, the boot's identifier and change_deadline_. Absent without a directory.
  std::string stamp_path_;
  std::optional<port::Descriptor> stamp_;
  WallTime change_deadline_;
  std::array<std::uint64_t, 2> stored_identities_{};
  std::array<RuntimeFile, 2> files_;
  std::optional<MappedFile> content_;
  std::string content_path_;
  JournalCopier copier_;
};

}  // namespace pomona::witness
