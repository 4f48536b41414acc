#pragma once

#include <string>

namespace pomona::engine {

// Returns `call_id` if its percent-encoding has at most 200 characters. Otherwise returns a prefix, "-" and the first
// 16 hexadecimal digits of its SHA-256 digest, which together are within that limit.
std::string shorten_call_id(std::string_view call_id);

// Returns `call_id` shortened and percent-encoded, for use in a file name.
std::string encode_call_id(std::string_view call_id);

}  // namespace pomona::engine
