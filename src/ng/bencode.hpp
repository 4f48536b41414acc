// Bencode (BEP 3) over Boost.JSON's value type, so that both encodings of ng share one data model. Strings may hold
// any bytes.
#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "common/result.hpp"

namespace pomona::ng {

inline constexpr std::size_t kMaxNestingDepth = 16;

// Accepts unsorted keys and trailing whitespace. Of duplicate keys, the last one counts.
Result<boost::json::value> decode_bencode(std::string_view text, const boost::json::storage_ptr& storage = {});

// Appends `value` to `output`, with keys in insertion order. Booleans become 0 or 1; null and fractions become strings.
void encode_bencode(const boost::json::value& value, std::string& output);

}  // namespace pomona::ng
