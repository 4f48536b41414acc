// The files through which a lab's processes and later commands find its plan.
#pragma once

#include "lab/node/plan.hpp"

#include "port/descriptor.hpp"

namespace pomona::lab {

// Replaces `path` atomically with a file that only its owner can read.
void write_private_file(const std::filesystem::path& path, std::string_view content);

// Creates the subdirectories and the files that load_plan() and the relays read.
void write_state_directory(const ClusterPlan& plan, std::string_view scenario_text);

// Throws LabError if no lab has used `state_directory`.
ClusterPlan load_plan(const std::filesystem::path& state_directory);

inline std::filesystem::path get_log_path(const std::filesystem::path& state_directory, const std::string& name) {
  return state_directory / "logs" / (name + ".log");
}

// A running lab holds this lock, until its cleanup process has finished too.
class StateDirectoryLock {
 public:
  // Creates `state_directory` if necessary.
  explicit StateDirectoryLock(const std::filesystem::path& state_directory);

  bool try_lock() const;

 private:
  port::Descriptor descriptor_;
};

}  // namespace pomona::lab
