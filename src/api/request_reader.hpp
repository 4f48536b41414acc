#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <optional>

#include "api/http_message.hpp"

namespace pomona::api {

inline constexpr std::size_t kMaxHeaderSize = 8192;
inline constexpr std::size_t kMaxBodySize = 16384;

// Splits the input of a connection into requests of bounded size.
class RequestReader {
 public:
  RequestReader() { start_request(); }

  // Returns space for input. Do not call parse_input before commit_input.
  boost::asio::mutable_buffer prepare_input();
  void commit_input(std::size_t size) { input_.commit(size); }

  // Parses buffered input up to the end of the current request. Returns an error response if it is malformed.
  std::optional<HttpResponse> parse_input();

  // Returns the current request, or nullptr until it is complete.
  const HttpRequest* get_request() const { return parser_->is_done() ? &parser_->get() : nullptr; }
  // Discards the current request.
  void start_request();

  bool has_partial_request() const { return !parser_->is_done() && (parser_->got_some() || input_.size() > 0); }
  // Returns true, once per request, if the client waits for "100 Continue" before it sends the body.
  bool take_continue_expectation();

 private:
  boost::beast::flat_buffer input_;
  std::optional<http::request_parser<http::string_body>> parser_;
};

}  // namespace pomona::api
