// Keeps a copy of a file that only grows or changes in place, by sending the blocks that differ.
#pragma once

#include <string>
#include <string_view>

namespace pomona::lab {

// Returns about 1 MiB at most of what `copy` lacks of `content`, and applies that to `copy`.
std::string make_file_delta(std::string_view content, std::string& copy);

// Returns whether `delta` makes the copy equal to the content.
bool is_final_delta(std::string_view delta);

void apply_file_delta(std::string_view delta, std::string& copy);

}  // namespace pomona::lab
