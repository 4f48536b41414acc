#pragma once

#include <CLI/CLI.hpp>

namespace pomona::agent {

// Adds `pomona agent`.
void add_agent_command(CLI::App& app);

}  // namespace pomona::agent
