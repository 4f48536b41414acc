#pragma once

#include <CLI/App.hpp>

namespace pomona::relay {

// Adds `import-view`, which throws std::runtime_error if it changes nothing.
void add_import_view_command(CLI::App& app);

}  // namespace pomona::relay
