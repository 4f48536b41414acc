#pragma once

#include <boost/json/value.hpp>

#include "common/result.hpp"

namespace pomona::api {

// Parses one JSON document. A syntax error names its line and its column in bytes, both counted from 1.
Result<boost::json::value> parse_json(std::string_view text, boost::json::storage_ptr storage, std::size_t max_depth);

}  // namespace pomona::api
