// The epoch filter as BPF on the ports of a Linux bridge. Everything here throws std::system_error.
#pragma once

#include <optional>

#include "guard/epoch_store.hpp"
#include "guard/guard_config.hpp"

struct epoch_filter_bpf;  // NOLINT(readability-identifier-naming)

namespace pomona::guard {

// The same as GroupState in epoch_filter.bpf.c.
struct GroupState {
  std::uint64_t epoch = 0;
  std::uint64_t drop_count = 0;
};

// Installs the filters and saves their epochs. The filters stay in force, and keep learning, after this object and its
// process have ended. The next KernelGuard takes over their state and replaces them without a gap.
class KernelGuard {
 public:
  explicit KernelGuard(GuardConfig config);

  // Installs the filter on each configured interface that has been created anew.
  void restore_filters();

  GroupState get_group_state(GroupId group) const;
  // Of the announcements since this object was constructed.
  std::uint64_t get_invalid_tag_count() const;
  // Of those whose group is not the configured one for their address.
  std::uint64_t get_other_group_count() const;

 private:
  // Returns whether an installed filter's state was found.
  bool adopt_group_states(const std::vector<std::string>& interface_names);
  void load_program(const std::vector<std::string>& interface_names);
  void install_filter(const std::string& interface_name);
  EpochTable get_epochs() const;

  GuardConfig config_;
  std::unique_ptr<epoch_filter_bpf, void (*)(epoch_filter_bpf*)> skeleton_;
  std::optional<EpochWriter> epoch_writer_;
};

// Removes the filters. The state file stays.
void remove_filters(const GuardConfig& config);

}  // namespace pomona::guard
