#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "net/http_client.hpp"

namespace pomona::ctl {

struct ClientOptions {
  // Comma-separated URLs of relays of one group.
  std::string urls = "http://127.0.0.1:8400";
  std::string token;
  // Takes precedence over `token`.
  std::string token_file;
  std::string ca_file;
  std::uint32_t timeout_s = 10;
};

// Returns `options` unless they have neither a URL nor a token, and `path` names a file that supplies both. Throws
// std::runtime_error.
ClientOptions apply_client_file(ClientOptions options, const std::string& path);

// A relay has answered 400.
struct InvalidRequestError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A relay has answered 404.
struct NotFoundError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Its functions throw std::runtime_error.
class ApiClient {
 public:
  // Of several URLs, selects the active relay, or else the first that answers.
  explicit ApiClient(const ClientOptions& options);

  // Returns the JSON of a 2xx response (null if it has no body). Follows redirects to the active relay, which then
  // gets the later requests too.
  boost::json::value send_request(std::string method, const std::string& target);
  // Returns the status of the active, which then gets the later requests.
  boost::json::value fetch_active_status();
  // Returns a client with a short timeout for other relays, of which it selects one as the constructor does.
  ApiClient select_peer(const boost::json::array& urls) const;
  // Returns whether the relay at `url` answers, and is a serving active or a healthy standby. It gets no token.
  bool is_relay_healthy(std::string_view url) const;

 private:
  // Refuses a `url` that protects the token less than the present one.
  net::Url parse_peer_url(std::string_view url, std::string_view purpose) const;

  net::HttpClientOptions http_options_;
  Duration timeout_;
  std::string token_;
  net::Url server_;
};

// Percent-encodes `text` for use as a path segment or a query value.
std::string encode_url_component(std::string_view text);

}  // namespace pomona::ctl
