#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "net/http_client.hpp"

namespace pomona::ctl {

struct ClientOptions {
  std::string url = "http://127.0.0.1:8400";
  std::string token;
  // Takes precedence over `token`.
  std::string token_file;
  std::string ca_file;
  std::uint32_t timeout_s = 10;
};

// Sends one request, follows redirects to the active relay, and returns the response's JSON (null if it has no body).
// Throws std::runtime_error unless the status is 2xx.
boost::json::value send_api_request(const ClientOptions& options, std::string method, const std::string& target);

// Percent-encodes `text` for use as a path segment or a query value.
std::string encode_url_component(std::string_view text);

}  // namespace pomona::ctl
