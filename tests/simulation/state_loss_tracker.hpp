#pragma once

#include <vector>

#include "failover/view.hpp"
#include "tests/simulation/voter_files.hpp"

namespace pomona::simulation {

class Cluster;

// Decides from the voters' files which changes a group may have lost: none while one listed journal or the disks of a
// quorum are intact, and otherwise those that no listed voter still has on its disk.
class StateLossTracker {
 public:
  explicit StateLossTracker(Cluster& cluster);

  void record_view(std::size_t group);
  // Call it after each fault that changes a stopped voter's files.
  void record_file_changes();
  // The active of `epoch` says that its log may lack commits. Tells the checker and the border which ones it may lack.
  void record_incomplete_start(std::size_t group, Epoch epoch);

 private:
  struct Group {
    // Of the last view that had journals.
    std::map<failover::VoterId, failover::JournalId> journals;
    failover::VoterSets voters;
  };

  VoterFiles& get_files(std::size_t group, failover::VoterId voter) const;
  bool has_listed_journal(std::size_t group) const;
  bool has_intact_quorum(std::size_t group) const;

  Cluster& cluster_;
  std::vector<Group> groups_;
};

}  // namespace pomona::simulation
