// A directory of numbered segments, each a file of JSON lines and an index of their call identifiers. Each function
// starts from what the directory holds, so a crash, a failed write or a removed file needs no recovery of its own.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "records/config.hpp"

namespace pomona::records {

struct Record {
  std::string call_id;
  // A JSON object without a line feed, whose first member is "id".
  std::string json;
  // The table's, after the call's end. Records are appended in this order.
  std::uint64_t revision = 0;
  // Its "key" if an earlier process may have written it, and otherwise empty.
  std::string repeated_key;
};

// The newest ones; a proxy may use one Call-ID for several attempts.
inline constexpr std::size_t kMaxFoundRecordCount = 16;

// Appends at least the first of `records`, and returns how many. It removes the oldest segments to keep within
// `config.max_size`, and to leave free 1 GiB or a tenth of the file system, whichever is less. Throws
// std::runtime_error.
std::size_t append_records(const FileConfig& config, std::span<const Record> records);

// Returns whether `record` has a repeated_key, and has been appended before, even if its file was removed since. Throws
// std::runtime_error.
bool is_repeated(const std::filesystem::path& directory, const Record& record);

// Returns the JSON of the records of `call_id`, newest first, in the newest `max_segment_count` segments. Throws
// std::runtime_error.
std::vector<std::string> find_records(const std::filesystem::path& directory, std::string_view call_id,
                                      std::size_t max_segment_count = SIZE_MAX);

}  // namespace pomona::records
