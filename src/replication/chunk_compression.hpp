// The compressed form in which a journal stores the chunks of a snapshot (journal/restart-time.md).
#pragma once

#include <string>
#include <string_view>

#include "common/result.hpp"

namespace pomona::replication {

// Returns a Zstandard frame.
std::string compress_chunk(std::string_view chunk);

// Returns `payload` itself unless it is a Zstandard frame, and else its content, which is stored in `buffer`.
Result<std::string_view> decompress_chunk(std::string_view payload, std::string& buffer);

}  // namespace pomona::replication
