// Runs other programs.
#pragma once

#include <string>
#include <vector>

#include "common/result.hpp"

namespace pomona {

// Returns whether `program` has exited with status 0, or why it could not start. A program of that name beside the
// running one takes precedence over those in $PATH. `output`, if given, gets its standard output and error.
Result<bool> run_program(const std::string& program, std::vector<std::string> arguments, std::string* output = nullptr);

}  // namespace pomona
