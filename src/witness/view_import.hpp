#pragma once

#include "witness/vote_file.hpp"

namespace pomona::witness {

// Makes the vote file of `voter` record the epoch of `etcd_value`, the value of the group's key under release 0.1.0 or
// 0.2.0. The voter must be stopped, and keeps its vote. Returns the epoch that the group will not go below.
Result<Epoch> import_view(std::string_view etcd_value, const std::filesystem::path& state_directory, GroupId group,
                          failover::VoterId voter);

}  // namespace pomona::witness
