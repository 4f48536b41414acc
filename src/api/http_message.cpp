#include "api/http_message.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace pomona::api {

void HttpResponse::add_header(std::string_view name, std::string_view value) {
  header_lines.append(name).append(": ").append(value).append("\r\n");
}

HttpResponse make_json_response(const boost::json::object& body, http::status status) {
  return {.status = status, .body = boost::json::serialize(body) + '\n'};
}

HttpResponse make_error_response(http::status status, std::string_view code, std::string_view message) {
  return make_json_response({{"code", code}, {"error", message}}, status);
}

void serialize_response(const HttpResponse& response, bool keeps_alive, std::string& output) {
  output.append("HTTP/1.1 ").append(fmt::format_int(static_cast<unsigned>(response.status)).c_str()).append(" ");
  output.append(http::obsolete_reason(response.status));
  output.append(keeps_alive ? "\r\nConnection: keep-alive\r\n" : "\r\nConnection: close\r\n");
  if (response.status != http::status::no_content) {
    output.append("Content-Type: ").append(response.content_type).append("\r\n");
    if (!response.is_event_stream) {
      output.append("Content-Length: ").append(fmt::format_int(response.body.size()).c_str()).append("\r\n");
    }
  }
  output.append(response.header_lines).append("\r\n").append(response.body);
}

}  // namespace pomona::api
