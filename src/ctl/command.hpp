#pragma once

#include <CLI/App.hpp>
#include <iostream>

namespace pomona::ctl {

// Adds `ctl` and its subcommands to `app`. They run as CLI11 callbacks during parsing, print to `output`, and throw
// std::runtime_error on failure.
void add_ctl_command(CLI::App& app, std::ostream& output = std::cout);

}  // namespace pomona::ctl
