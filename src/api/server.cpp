#include "api/server.hpp"

#include <sodium.h>

#include <atomic>
#include <boost/asio/steady_timer.hpp>

#include "api/connection.hpp"
#include "api/status_json.hpp"
#include "net/asio_address.hpp"
#include "net/logging.hpp"
#include "net/tls_identity.hpp"

namespace pomona::api {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

constexpr Duration kTimeoutCheckInterval = 250ms;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr std::size_t kMaxSurplusConnectionCount = 8;
constexpr std::size_t kMaxQueuedEventCount = 16384;

std::shared_ptr<asio::ssl::context> make_tls_context(const ServerConfig& config) {
  if (config.tls_certificate_file.empty() && config.tls_key_file.empty()) return nullptr;
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  get_value_or_throw(net::load_tls_identity(*context, config.tls_certificate_file, config.tls_key_file),
                     "the API's TLS certificate");
  return context;
}

// Of the certificate or of an issuer in its file.
std::int64_t find_expiry_time_s(asio::ssl::context& context) {
  const auto get_expiry_time_s = [](const X509* certificate) -> std::int64_t {
    std::tm time{};
    return ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1 ? timegm(&time) : 0;
  };
  std::int64_t time_s = get_expiry_time_s(SSL_CTX_get0_certificate(context.native_handle()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.native_handle(), &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index)
    time_s = std::min(time_s, get_expiry_time_s(sk_X509_value(chain, index)));
  return time_s;
}

// A validated configuration. Each thread has a copy, which it reads without a lock.
struct Settings {
  explicit Settings(const ServerConfig& config) : config(config), tls_context(make_tls_context(config)) {
    if (config.token.empty()) throw std::runtime_error("the API token is empty");
    if (config.thread_count == 0) throw std::runtime_error("the API thread count is 0");
  }

  ServerConfig config;
  std::shared_ptr<asio::ssl::context> tls_context;
  std::int64_t expiry_time_s = tls_context ? find_expiry_time_s(*tls_context) : 0;
};

// One thread and its connections.
class ServerThread {
 public:
  ServerThread(Backend& backend, const FailoverHistory& failovers, Settings settings)
      : settings_(std::move(settings)), router_({settings_.config, backend, loop_, failovers}) {
    schedule_timeout_check();
  }

  FrontEndLoop& get_loop() { return loop_; }
  asio::io_context& get_context() { return loop_.get_context(); }

  // Each thread has an equal share of the connection limit. The limit counts persistent connections, which have
  // shown a token. As many without a token fit too, and the oldest of those makes room for a new one, so a health check
  // is answered. A further one with a token closes after its response.
  void add_connection(Socket socket) {
    remove_closed_connections();
    const std::size_t limit = std::max(1U, settings_.config.max_connection_count / thread_count_);
    connections_
        .emplace_back(std::make_shared<Connection>(std::move(socket), settings_.tls_context.get(), router_,
                                                   settings_.config, [this, limit] { return admit_persistent(limit); }))
        ->start();
    // The requests that have already arrived are read first.
    if (connections_.size() > limit + kMaxSurplusConnectionCount)
      asio::post(get_context(), [this, limit] { evict_connection(limit); });
  }

  void update_settings(const Settings& settings) {
    if (settings.config.token != settings_.config.token ||
        settings.config.read_only_token != settings_.config.read_only_token) {
      for (const auto& connection : connections_) {
        if (connection->is_event_stream()) connection->close();
      }
    }
    settings_ = settings;
    router_.update_tokens();
  }

  void send_events(std::string_view text) {
    for (const auto& connection : connections_) connection->send_events(text);
  }

 private:
  bool admit_persistent(std::size_t limit) {
    const auto is_counted = [](const auto& connection) { return connection->is_open() && connection->is_persistent(); };
    if (std::cmp_less(std::ranges::count_if(connections_, is_counted), limit)) return true;
    if (limit_log_throttle_.try_acquire()) {
      spdlog::warn("event=api_connection_limit max_connections={}", settings_.config.max_connection_count);
    }
    return false;
  }

  void evict_connection(std::size_t limit) {
    remove_closed_connections();
    const auto is_anonymous = [](const auto& connection) { return !connection->is_authenticated(); };
    if (std::cmp_greater(std::ranges::count_if(connections_, is_anonymous), limit + kMaxSurplusConnectionCount))
      (*std::ranges::find_if(connections_, is_anonymous))->close();
  }

  void remove_closed_connections() { std::erase_if(connections_, std::not_fn(&Connection::is_open)); }

  // One periodic scan costs less than a timer operation per request.
  void schedule_timeout_check() {
    timer_.expires_after(kTimeoutCheckInterval);
    timer_.async_wait([this](ErrorCode /*error*/) {
      const TimePoint now = Clock::now();
      for (const auto& connection : connections_) connection->check_timeouts(now);
      remove_closed_connections();
      schedule_timeout_check();
    });
  }

  Settings settings_;
  const std::uint32_t thread_count_ = settings_.config.thread_count;
  FrontEndLoop loop_;
  Router router_;
  asio::steady_timer timer_{loop_.get_context()};
  // In the order accepted.
  std::vector<std::shared_ptr<Connection>> connections_;
  net::LogThrottle limit_log_throttle_;
};

std::deque<ServerThread> make_threads(Backend& backend, const FailoverHistory& failovers, const Settings& settings) {
  check_invariant(sodium_init() >= 0, "libsodium initializes");
  std::deque<ServerThread> threads;
  while (threads.size() < settings.config.thread_count) threads.emplace_back(backend, failovers, settings);
  return threads;
}

asio::ip::tcp::acceptor open_acceptor(asio::io_context& context, Endpoint endpoint) {
  try {
    return {context, net::to_asio_endpoint<asio::ip::tcp>(endpoint)};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("the API cannot listen on {}: {}", to_string(endpoint), error.code().message()));
  }
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(const Settings& settings, Backend& backend)
      : threads_(make_threads(backend, failovers_, settings)),
        acceptor_(open_acceptor(loop_.get_context(), settings.config.listen)),
        expiry_time_s_(settings.expiry_time_s) {
    accept_connection();
    loop_.start_thread("api-accept");
    for (ServerThread& thread : threads_) thread.get_loop().start_thread("api");
  }

  ~Implementation() {
    loop_.stop_thread();
    for (ServerThread& thread : threads_) thread.get_loop().stop_thread();
  }

  std::uint16_t get_port() const { return port_; }
  std::int64_t get_expiry_time_s() const { return expiry_time_s_; }

  void update_settings(const Settings& settings) {
    expiry_time_s_ = settings.expiry_time_s;
    for (ServerThread& thread : threads_) {
      asio::post(thread.get_context(), [&thread, settings] { thread.update_settings(settings); });
    }
  }

  void publish_event(control::Event event) {
    TimedEvent timed_event{std::chrono::system_clock::now(), std::move(event)};
    failovers_.record_event(timed_event);
    if (!events_.push_item(std::move(timed_event))) ++dropped_event_count_;
  }

 private:
  void accept_connection() {
    ServerThread& thread = threads_[accept_count_++ % threads_.size()];
    acceptor_.async_accept(thread.get_context().get_executor(), [this, &thread](ErrorCode error, Socket socket) {
      if (error) {
        accept_timer_.expires_after(kAcceptRetryDelay);
        return accept_timer_.async_wait([this](ErrorCode /*error*/) { accept_connection(); });
      }
      asio::post(thread.get_context(),
                 [&thread, socket = std::move(socket)]() mutable { thread.add_connection(std::move(socket)); });
      accept_connection();
    });
  }

  void broadcast_events(const std::vector<TimedEvent>& events) {
    const auto text = std::make_shared<std::string>();
    for (const TimedEvent& timed_event : events) {
      *text += fmt::format("event: {}\ndata: {}\n\n", get_event_type_name(timed_event.event.type),
                           serialize_event(timed_event));
    }
    if (const std::uint64_t count = dropped_event_count_.exchange(0)) {
      *text += fmt::format("event: overflow\ndata: {{\"dropped_event_count\":{}}}\n\n", count);
    }
    for (ServerThread& thread : threads_) {
      asio::post(thread.get_context(), [&thread, text] { thread.send_events(*text); });
    }
  }

  FailoverHistory failovers_;
  std::deque<ServerThread> threads_;
  // Accepts connections and formats events. Destroyed before threads_, whose socket its pending accept owns.
  FrontEndLoop loop_;
  asio::ip::tcp::acceptor acceptor_;
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  asio::steady_timer accept_timer_{loop_.get_context()};
  std::size_t accept_count_ = 0;
  ContextQueue<TimedEvent> events_{loop_.get_context(), kMaxQueuedEventCount,
                                   std::bind_front(&Implementation::broadcast_events, this)};
  std::atomic<std::uint64_t> dropped_event_count_ = 0;
  std::atomic<std::int64_t> expiry_time_s_;
};

Server::Server(const ServerConfig& config, Backend& backend)
    : implementation_(std::make_unique<Implementation>(Settings(config), backend)) {}

Server::~Server() = default;

std::uint16_t Server::get_port() const { return implementation_->get_port(); }

std::int64_t Server::get_certificate_expiry_time_s() const { return implementation_->get_expiry_time_s(); }

void Server::publish_event(control::Event event) { implementation_->publish_event(std::move(event)); }

void Server::update_config(const ServerConfig& config) { implementation_->update_settings(Settings(config)); }

}  // namespace pomona::api
