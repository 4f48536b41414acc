// Call identifiers and prompt names are untrusted text. These functions make them safe as parts of a path.
#pragma once

#include <filesystem>

#include "common/result.hpp"

namespace pomona::engine {

// Returns `call_id` percent-encoded, and shortened so that a file name has room for more. It is not unique.
std::string encode_call_id(std::string_view call_id);

// Returns the path of the regular file `name` directly in `directory`. It accesses the disk.
Result<std::filesystem::path> find_prompt_file(const std::filesystem::path& directory, const std::string& name);

}  // namespace pomona::engine
