#pragma once

#include <CLI/CLI.hpp>

namespace pomona::witness {

// Adds `pomona witness`.
void add_witness_command(CLI::App& app);

}  // namespace pomona::witness
