#pragma once

#include <CLI/App.hpp>

namespace pomona::install {

// Adds `init` and `join`.
void add_install_commands(CLI::App& app);

}  // namespace pomona::install
