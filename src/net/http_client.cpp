#include "net/http_client.hpp"

#include <absl/strings/ascii.h>
#include <poll.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "net/host_resolver.hpp"
#include "net/tls_identity.hpp"

namespace pomona::net {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

Result<asio::ssl::context> create_tls_context(const TlsClientConfig& config) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  error_code error;
  if (config.ca_file.empty() ? context.set_default_verify_paths(error)
                             : context.load_verify_file(config.ca_file, error)) {
    return make_error("cannot load ca_file {:?}: {}", config.ca_file.string(), error.message());
  }
  if (config.certificate_file.empty() && config.key_file.empty()) return context;
  if (const Result<> result = load_tls_identity(context, config.certificate_file, config.key_file); !result) {
    return tl::unexpected(result.error());
  }
  return context;
}

// Carries one request at a time, and connects on the first.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(asio::io_context& context, Url server, HostResolver& resolver,
                 std::optional<asio::ssl::context>& tls_context)
      : server_(std::move(server)), resolver_(resolver), socket_(context) {
    if (!tls_context) return;
    tls_stream_.emplace(socket_, *tls_context);
    tls_stream_->set_verify_callback(asio::ssl::host_name_verification(server_.host));
  }

  void send_request(HttpRequest request, std::size_t max_response_size, HttpClient::ResponseHandler handler) {
    handler_ = std::move(handler);
    request_ = {};
    request_.method_string(request.method);
    request_.target(request.target.empty() ? "/" : request.target);
    request_.set(http::field::host, fmt::format("{}:{}", server_.host, server_.port));
    for (const auto& [name, value] : request.headers) request_.set(name, value);
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    parser_.emplace().body_limit(max_response_size);
    parser_->skip(request_.method() == http::verb::head);
    socket_.is_open() ? write_request() : resolve_host();
  }

  // An idle connection that is readable has been closed by the server.
  bool is_reusable() {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN};
    return socket_.is_open() && poll(&descriptor, 1, 0) == 0;
  }

  bool is_in_handshake() const { return is_in_handshake_; }

  // The handler of the current request is not called.
  void close() {
    handler_ = nullptr;
    error_code ignored;
    socket_.close(ignored);
  }

 private:
  // Returns a completion handler that calls `next` with the operation's results, unless it failed or was abandoned.
  template <typename Next>
  auto continue_with(Next next) {
    return [self = shared_from_this(), next](error_code error, const auto&... results) {
      if (!self->handler_) return;
      if (!error) return next(results...);
      const HttpClient::ResponseHandler handler = std::move(self->handler_);
      self->close();
      handler(make_error("{}: {}", self->server_.get_origin(), error.message()));
    };
  }

  void resolve_host() {
    error_code error;
    const asio::ip::address address = asio::ip::make_address(server_.host, error);
    if (!error) return connect_socket({{address, server_.port}});
    if (tls_stream_) SSL_set_tlsext_host_name(tls_stream_->native_handle(), server_.host.c_str());
    resolver_.resolve_host(continue_with([this](const auto& endpoints) { connect_socket(endpoints); }));
  }

  void connect_socket(const HostResolver::Endpoints& endpoints) {
    asio::async_connect(socket_, endpoints, continue_with([this](const auto& /*endpoint*/) {
                          socket_.set_option(tcp::no_delay(true));
                          if (!tls_stream_) return write_request();
                          is_in_handshake_ = true;
                          tls_stream_->async_handshake(asio::ssl::stream_base::client, continue_with([this] {
                                                         is_in_handshake_ = false;
                                                         write_request();
                                                       }));
                        }));
  }

  void write_request() { tls_stream_ ? exchange_messages(*tls_stream_) : exchange_messages(socket_); }

  template <typename Stream>
  void exchange_messages(Stream& stream) {
    http::async_write(stream, request_, continue_with([this, &stream](std::size_t) {
                        http::async_read(stream, buffer_, *parser_,
                                         continue_with([this](std::size_t) { deliver_response(); }));
                      }));
  }

  void deliver_response() {
    const HttpClient::ResponseHandler handler = std::exchange(handler_, nullptr);
    if (!parser_->keep_alive()) close();
    auto message = parser_->release();
    HttpResponse response{.status = message.result_int(), .body = std::move(message.body())};
    for (const auto& field : message) {
      response.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
    }
    handler(std::move(response));
  }

  const Url server_;
  HostResolver& resolver_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  HttpClient::ResponseHandler handler_;
  bool is_in_handshake_ = false;
};

bool contains_line_break(const HttpRequest& request) {
  const auto has_line_break = [](std::string_view text) { return text.find_first_of("\r\n") != text.npos; };
  return has_line_break(request.target) ||
         std::ranges::any_of(request.headers, [&](const auto& header) { return has_line_break(header.second); });
}

}  // namespace

class HttpClient::State {
 public:
  State(EventLoop& loop, const Url& server, const HttpClientOptions& options)
      : loop_(loop),
        server_(server),
        options_(options),
        resolver_(std::make_shared<HostResolver>(loop.get_context(), server.host, server.port)) {
    if (server.uses_tls) tls_context_.emplace(get_value_or_throw(create_tls_context(options.tls)));
  }

  ~State() {
    for (const Exchange& exchange : exchanges_) {
      if (exchange.connection) exchange.connection->close();
    }
  }

  void send_request(HttpRequest request, ResponseHandler handler) {
    std::string refusal;
    if (waiting_exchanges_.size() >= options_.max_waiting_count && active_count_ == options_.max_connection_count) {
      refusal = fmt::format("max_waiting_count {} reached", options_.max_waiting_count);
    }
    if (idle_connections_.empty() && options_.max_handshake_count &&
        count_handshakes() >= *options_.max_handshake_count) {
      refusal = fmt::format("{} TLS handshakes are unanswered", *options_.max_handshake_count);
    }
    if (contains_line_break(request)) refusal = "line break in the request's target or headers";
    const Duration timeout = refusal.empty() ? request.timeout : Duration::zero();
    const auto exchange = exchanges_.insert(exchanges_.end(), {std::move(request), std::move(handler)});
    exchange->timer = std::make_unique<Timer>(loop_, [this, exchange, timeout, refusal] {
      const std::string cause =
          refusal.empty() ? fmt::format("timeout after {:g} ms", to_milliseconds(timeout)) : refusal;
      finish_exchange(exchange, make_error("{}: {}", server_.get_origin(), cause));
    });
    exchange->timer->schedule_at(Clock::now() + timeout);
    if (refusal.empty()) waiting_exchanges_.push_back(exchange);
    start_exchanges();
  }

 private:
  struct Exchange {
    HttpRequest request;
    ResponseHandler handler;
    std::unique_ptr<Timer> timer;
    std::shared_ptr<HttpConnection> connection;
  };
  using ExchangeIterator = std::list<Exchange>::iterator;

  std::size_t count_handshakes() const {
    return std::ranges::count_if(exchanges_, [](const Exchange& exchange) {
      return exchange.connection && exchange.connection->is_in_handshake();
    });
  }

  void start_exchanges() {
    for (; !waiting_exchanges_.empty() && active_count_ < options_.max_connection_count; ++active_count_) {
      const ExchangeIterator exchange = waiting_exchanges_.front();
      waiting_exchanges_.pop_front();
      exchange->connection = acquire_connection();
      exchange->connection->send_request(
          std::move(exchange->request), options_.max_response_size,
          [this, exchange](Result<HttpResponse> response) { finish_exchange(exchange, std::move(response)); });
    }
  }

  std::shared_ptr<HttpConnection> acquire_connection() {
    while (!idle_connections_.empty()) {
      auto connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      if (connection->is_reusable()) return connection;
    }
    return std::make_shared<HttpConnection>(loop_.get_context(), server_, *resolver_, tls_context_);
  }

  void finish_exchange(ExchangeIterator exchange, Result<HttpResponse> response) {
    if (exchange->connection) {
      --active_count_;
      response ? idle_connections_.push_back(exchange->connection) : exchange->connection->close();
    } else {
      waiting_exchanges_.remove(exchange);
    }
    const ResponseHandler handler = std::move(exchange->handler);
    exchanges_.erase(exchange);
    start_exchanges();
    // Last, because the handler may destroy the client.
    handler(std::move(response));
  }

  EventLoop& loop_;
  const Url server_;
  const HttpClientOptions options_;
  const std::shared_ptr<HostResolver> resolver_;
  std::optional<asio::ssl::context> tls_context_;
  std::list<Exchange> exchanges_;
  std::list<ExchangeIterator> waiting_exchanges_;
  std::vector<std::shared_ptr<HttpConnection>> idle_connections_;
  std::size_t active_count_ = 0;
};

Result<> check_tls_config(const TlsClientConfig& config) {
  return create_tls_context(config).map([](const asio::ssl::context&) {});
}

HttpClient::HttpClient(EventLoop& loop, const Url& server, const HttpClientOptions& options)
    : state_(std::make_shared<State>(loop, server, options)) {}
HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, ResponseHandler handler) {
  state_->send_request(std::move(request), std::move(handler));
}

Result<HttpResponse> BlockingHttpClient::send_request(HttpRequest request) {
  std::optional<Result<HttpResponse>> result;
  client_.send_request(std::move(request), [&](Result<HttpResponse> response) { result = std::move(response); });
  while (!result) loop_.run_ready_handlers(1s);
  return std::move(*result);
}

}  // namespace pomona::net
