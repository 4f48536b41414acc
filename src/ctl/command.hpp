#pragma once

#include <CLI/App.hpp>

namespace pomona::ctl {

// Adds `ctl` and its subcommands to `app`. They run as CLI11 callbacks during parsing and throw std::runtime_error on
// failure.
void add_ctl_command(CLI::App& app);

}  // namespace pomona::ctl
