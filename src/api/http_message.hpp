#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/json/object.hpp>
#include <functional>
#include <string>

namespace pomona::api {

namespace http = boost::beast::http;

using HttpRequest = http::request<http::string_body>;

struct HttpResponse {
  http::status status = http::status::ok;
  std::string body;
  std::string_view content_type = "application/json";
  // Complete header lines, each ending in CRLF.
  std::string header_lines;
  // The connection stays open and carries server-sent events after `body`.
  bool is_event_stream = false;

  void add_header(std::string_view name, std::string_view value);
};

// Must be called exactly once, on the connection's thread.
using Responder = std::function<void(HttpResponse)>;

HttpResponse make_json_response(const boost::json::object& body, http::status status = http::status::ok);
// `code` is a stable identifier for programs.
HttpResponse make_error_response(http::status status, std::string_view code, std::string_view message);

// Appends the wire format of `response` to `output`, so that many responses share one write.
void serialize_response(const HttpResponse& response, bool keeps_alive, std::string& output);

}  // namespace pomona::api
