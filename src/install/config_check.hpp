// Checks the file of a service, and this host's fitness for it.
#pragma once

#include "relay/host_check.hpp"

namespace pomona::install {

// `service` is "relay", "witness", "agent", "guard" or "engine". Throws std::runtime_error with the file's mistakes.
relay::HostProblems check_service_file(std::string_view service, const std::filesystem::path& path);

}  // namespace pomona::install
