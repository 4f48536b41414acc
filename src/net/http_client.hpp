// An HTTP/1.1 client for one server, with a pool of keep-alive connections. It does not follow redirects.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/result.hpp"
#include "net/event_loop.hpp"

namespace pomona::net {

struct Url {
  bool uses_tls = false;
  std::string host;
  std::uint16_t port = 0;
  // Path and query, percent-encoded. May be empty.
  std::string target;

  // Returns "SCHEME://HOST:PORT".
  std::string get_origin() const;
  bool operator==(const Url&) const = default;
};

// Parses an http or https URL.
Result<Url> parse_url(std::string_view text);

// PEM files. The server's certificate and host name are always verified.
struct TlsClientConfig {
  // Empty: the system's trust store.
  std::filesystem::path ca_file;
  // Empty: no client certificate.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;

  bool operator==(const TlsClientConfig&) const = default;
};

// Returns an error if a file of `config` cannot be loaded.
Result<> check_tls_config(const TlsClientConfig& config);

struct HttpClientOptions {
  TlsClientConfig tls;
  // Each connection carries one request at a time. Further requests wait, and beyond max_waiting_count fail at once.
  std::size_t max_connection_count = 4;
  std::size_t max_waiting_count = 1024;
  std::size_t max_response_size = 64 << 20;
  // While this many TLS handshakes are unanswered, a request without an idle connection fails at once.
  std::optional<std::size_t> max_handshake_count;
};

struct HttpRequest {
  std::string method = "GET";
  std::string target;
  std::map<std::string, std::string> headers;
  std::string body;
  // Covers waiting, connecting and the exchange.
  Duration timeout = 5s;
};

struct HttpResponse {
  unsigned status = 0;
  // Names are in lower case.
  std::map<std::string, std::string> headers;
  std::string body;
};

class HttpClient {
 public:
  // After an error, the server may or may not have executed the request.
  using ResponseHandler = std::function<void(Result<HttpResponse>)>;

  // `server.target` is ignored. Throws std::runtime_error if check_tls_config(options.tls) fails.
  HttpClient(EventLoop& loop, const Url& server, const HttpClientOptions& options = {});
  ~HttpClient();

  // Calls `handler` once, from the event loop.
  void send_request(HttpRequest request, ResponseHandler handler);

 private:
  class State;
  std::shared_ptr<State> state_;
};

class BlockingHttpClient {
 public:
  explicit BlockingHttpClient(const Url& server, const HttpClientOptions& options = {})
      : client_(loop_, server, options) {}

  Result<HttpResponse> send_request(HttpRequest request);

 private:
  EventLoop loop_;
  HttpClient client_;
};

}  // namespace pomona::net
