#pragma once

#include <filesystem>
#include <optional>

#include "failover/vote.hpp"
#include "witness/file_io.hpp"

namespace pomona::witness {

// Keeps one voter's vote across restarts and power loss. Its functions block, and throw std::runtime_error.
class VoteFile {
 public:
  // Locks the file, so that no second process casts the same vote. Without a state directory, it keeps nothing.
  VoteFile(const VoterDirectories& directories, GroupId group, failover::VoterId voter);

  // Returns a vote without an incarnation if the file is empty or damaged, or if another program has changed it, which
  // may have put an older vote there. Throws for an intact vote that it cannot decode, which a later release wrote.
  failover::Vote load_vote() const;
  // Returns once `vote` is synced.
  void store_vote(const failover::Vote& vote);

 private:
  // Ignores the file of release 0.2.0.
  failover::Vote load_stored_vote() const;

  std::filesystem::path path_;
  std::optional<port::Descriptor> descriptor_;
  bool is_directory_synced_ = false;
  // The file of release 0.2.0, until its vote has moved. It is the newer of the two, also after a downgrade.
  std::filesystem::path legacy_path_;
  std::optional<port::Descriptor> legacy_descriptor_;
};

}  // namespace pomona::witness
