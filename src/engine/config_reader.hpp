// The configuration keys that the agent and pomona-engine share.
#pragma once

#include "config/reader.hpp"
#include "engine/config.hpp"

namespace pomona::engine {

// Refuses 0.0.0.0.
Result<Ipv4Address> parse_host_address(std::string_view text);

Config read_config(const config::Table& root, std::optional<std::uint32_t> default_capacity);
// Returns an empty path if the key is absent.
std::filesystem::path read_prompt_directory(const config::Table& root);

}  // namespace pomona::engine
