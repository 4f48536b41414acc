#pragma once

#include <string>

namespace pomona::engine {

// Returns `call_id` percent-encoded, and shortened, for use in a file name. The result is not unique.
std::string encode_call_id(std::string_view call_id);

}  // namespace pomona::engine
