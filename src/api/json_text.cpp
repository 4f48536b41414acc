#include "api/json_text.hpp"

#include <algorithm>
#include <array>
#include <boost/json/parser.hpp>

namespace pomona::api {

namespace json = boost::json;

Result<json::value> parse_json(std::string_view text, json::storage_ptr storage, std::size_t max_depth) {
  std::array<unsigned char, BOOST_JSON_STACK_BUFFER_SIZE> stack;
  json::parser parser({}, {.max_depth = max_depth}, stack.data(), stack.size());
  parser.reset(std::move(storage));
  json::error_code error;
  const std::string_view valid_prefix = text.substr(0, parser.write(text, error));
  if (!error) return parser.release();
  const std::size_t line_start = valid_prefix.rfind('\n') + 1;
  return make_error("invalid JSON at line {}, column {}: {}", std::ranges::count(valid_prefix, '\n') + 1,
                    valid_prefix.size() - line_start + 1, error.message());
}

}  // namespace pomona::api
