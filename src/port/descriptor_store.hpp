// systemd's file descriptor store, which keeps a descriptor open until the service is stopped, through any restart.
#pragma once

#include <optional>
#include <string>

#include "port/descriptor.hpp"

namespace pomona::port {

// Has no effect outside systemd.
void store_descriptor(const std::string& name, const Descriptor& descriptor);
// Returns what an earlier process stored under `name`, and empties the store of all else. Only a process's first call
// can succeed.
std::optional<Descriptor> take_stored_descriptor(const std::string& name);

}  // namespace pomona::port
