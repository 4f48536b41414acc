#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "replication/journal_storage.hpp"

namespace pomona::witness {

// A load takes a file that it cannot use for lost, and then overwrites it. This throws std::runtime_error if that could
// lose calls: the only file cannot be read, or it has calls whose endpoints `virtual_endpoints` would change or remove.
// It leaves the file's content to the load, which releases it.
void check_journal(replication::JournalStorage& storage, const VirtualEndpointSpace& virtual_endpoints);

}  // namespace pomona::witness
