#include "api/request_reader.hpp"

#include <fmt/format.h>

namespace pomona::api {
namespace {

constexpr std::size_t kReadSize = 16384;

HttpResponse make_parse_error_response(const boost::beast::error_code& error) {
  if (error == http::error::header_limit) {
    return make_error_response(http::status::request_header_fields_too_large, "too_large",
                               fmt::format("header: larger than {} bytes", kMaxHeaderSize));
  }
  if (error == http::error::body_limit) {
    return make_error_response(http::status::payload_too_large, "too_large",
                               fmt::format("body: larger than {} bytes", kMaxBodySize));
  }
  return make_error_response(http::status::bad_request, "invalid", "malformed HTTP request: " + error.message());
}

}  // namespace

boost::asio::mutable_buffer RequestReader::prepare_input() { return input_.prepare(kReadSize); }

std::optional<HttpResponse> RequestReader::parse_input() {
  boost::beast::error_code error;
  while (!error && !parser_->is_done() && input_.size() > 0) input_.consume(parser_->put(input_.data(), error));
  if (error == http::error::need_more) {
    // The parser's own limits do not cover chunk extensions and trailers.
    if (input_.size() <= kMaxHeaderSize) return std::nullopt;
    error = http::error::header_limit;
  }
  return error ? std::optional(make_parse_error_response(error)) : std::nullopt;
}

void RequestReader::start_request() {
  parser_.emplace();
  parser_->header_limit(kMaxHeaderSize);
  parser_->body_limit(kMaxBodySize);
}

bool RequestReader::take_continue_expectation() {
  return parser_->is_header_done() && !parser_->is_done() && parser_->get().erase(http::field::expect) > 0;
}

}  // namespace pomona::api
