#pragma once

#include <CLI/App.hpp>

namespace pomona::guard {

// Adds the subcommand `guard` to `app`. It runs as a CLI11 callback and throws std::runtime_error on failure.
void add_guard_command(CLI::App& app);

}  // namespace pomona::guard
