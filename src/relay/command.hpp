#pragma once

#include <CLI/App.hpp>

namespace pomona::relay {

// Adds `relay`, which runs until SIGTERM or SIGINT and throws std::runtime_error if it cannot start.
void add_relay_command(CLI::App& app);

}  // namespace pomona::relay
