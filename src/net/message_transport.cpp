#include "net/message_transport.hpp"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "net/asio_address.hpp"
#include "net/logging.hpp"
#include "net/message_connection.hpp"

namespace pomona::net {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kRetryDelay = 100ms;
// Beyond this many, the oldest inbound handshake is closed: clients without the secret cannot occupy every slot.
constexpr std::size_t kMaxHandshakeCount = 256;

}  // namespace

class MessageTransport::State final : public std::enable_shared_from_this<State>, MessageConnection::Observer {
 public:
  State(EventLoop& loop, TransportOptions options, TransportHandlers handlers)
      : loop_(loop),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        context_(options_.secret, options_.purpose),
        acceptor_(loop.get_context()),
        accept_retry_timer_(loop, [this] { accept_connection(); }),
        tick_timer_(loop, [this] {
          for (const auto& [id, connection] : ConnectionMap(connections_)) connection->handle_tick();
          apply_secret_rotation();
        }) {
    tick_timer_.schedule_every(MessageConnection::kTickInterval);
  }

  void shut_down() {
    is_shut_down_ = true;
    dialers_.clear();
    for (const auto& [id, connection] : ConnectionMap(connections_)) connection->close("shut down");
  }

  Result<Endpoint> listen(Endpoint local) {
    try {
      acceptor_ = tcp::acceptor(loop_.get_context(), to_asio_endpoint<tcp>(local));
    } catch (const boost::system::system_error& error) {
      return make_error("cannot listen on {}: {}", to_string(local), error.code().message());
    }
    accept_connection();
    return to_endpoint(acceptor_.local_endpoint());
  }

  void add_dialer(DialerId id, Endpoint remote) {
    remove_dialer(id);
    dialers_[id] = {.remote = remote, .retry_timer = std::make_unique<Timer>(loop_, [this, id] { dial_peer(id); })};
    dial_peer(id);
  }

  void remove_dialer(DialerId id) {
    const auto entry = dialers_.extract(id);
    if (entry) close_connection(entry.mapped().connection);
  }

  void send_message(ConnectionId id, Bytes message) {
    const auto connection = find_connection(id);
    if (!connection) return;
    // A connection with a non-empty queue is already listed, or is waiting for space in its socket.
    if (connection->get_queued_size() == 0) unflushed_connections_.push_back(connection);
    connection->queue_message(message);
    if (!options_.flushes_automatically || std::exchange(is_flush_posted_, true)) return;
    post_task([this] {
      is_flush_posted_ = false;
      flush_messages();
    });
  }

  void flush_messages() {
    for (const auto& connection : unflushed_connections_) connection->write_queue();
    unflushed_connections_.clear();
  }

  void send_tail_probes(TimePoint now) {
    for (const auto& [id, connection] : connections_) {
      if (connection->queue_tail_probe(now)) unflushed_connections_.push_back(connection);
    }
    flush_messages();
  }

  void close_connection(ConnectionId id) {
    if (const auto connection = find_connection(id)) {
      if (connection->is_authenticated()) connection->write_queue();
      connection->close("closed locally");
    }
  }

  std::shared_ptr<MessageConnection> find_connection(ConnectionId id) const {
    const auto entry = connections_.find(id);
    return entry != connections_.end() ? entry->second : nullptr;
  }

 private:
  using ConnectionMap = absl::flat_hash_map<ConnectionId, std::shared_ptr<MessageConnection>>;

  struct Dialer {
    Endpoint remote;
    std::unique_ptr<Timer> retry_timer;
    ConnectionId connection{};
    // A failure is logged only if it differs from the previous one.
    std::string last_failure;
  };

  void post_task(std::function<void()> task) {
    loop_.post_task([weak_self = weak_from_this(), task = std::move(task)] {
      if (const auto self = weak_self.lock()) task();
    });
  }

  // A dialer reconnects as soon as the signing value changes, so when a value is withdrawn, no member still uses it.
  void apply_secret_rotation() {
    const std::vector<std::string> values = options_.secret.get_values();
    for (const auto& [id, connection] : ConnectionMap(connections_)) {
      const auto dialer = connection->get_dialer();
      const auto value = std::ranges::find(values, connection->get_secret_value());
      if (!connection->is_authenticated() || (dialer ? value == values.begin() : value != values.end())) continue;
      connection->close("the cluster secret was rotated");
      if (dialer) dialers_.at(*dialer).retry_timer->schedule_at(Clock::now());
    }
  }

  void accept_connection() {
    acceptor_.async_accept([weak_self = weak_from_this()](error_code error, tcp::socket socket) {
      const auto self = weak_self.lock();
      if (!self) return;
      // Such as a lack of descriptors; retrying at once would spin.
      if (error) return self->accept_retry_timer_.schedule_at(Clock::now() + kRetryDelay);
      self->handle_inbound_socket(std::move(socket));
      self->accept_connection();
    });
  }

  void handle_inbound_socket(tcp::socket socket) {
    error_code error;
    const Endpoint remote = to_endpoint(socket.remote_endpoint(error));
    if (error) return;
    if (inbound_handshakes_.size() == kMaxHandshakeCount) {
      find_connection(*inbound_handshakes_.begin())->close("too many handshakes");
    }
    const auto connection = add_connection(std::move(socket), remote, std::nullopt);
    inbound_handshakes_.insert(connection->get_id());
    connection->start();
  }

  void dial_peer(DialerId id) {
    Dialer& dialer = dialers_.at(id);
    const auto connection = add_connection(tcp::socket(loop_.get_context()), dialer.remote, id);
    dialer.connection = connection->get_id();
    connection->start();
  }

  std::shared_ptr<MessageConnection> add_connection(tcp::socket socket, Endpoint remote,
                                                    std::optional<DialerId> dialer) {
    Observer& observer = *this;
    auto connection =
        std::make_shared<MessageConnection>(std::move(socket), remote, dialer, context_, options_, observer);
    connections_[connection->get_id()] = connection;
    return connection;
  }

  void handle_open(MessageConnection& connection) override {
    if (const auto dialer = connection.get_dialer()) {
      dialers_.at(*dialer).last_failure.clear();
    } else if (inbound_count_ == options_.max_connection_count) {
      return connection.close(fmt::format("max_connection_count {} reached", options_.max_connection_count));
    } else {
      ++inbound_count_;
      inbound_handshakes_.erase(connection.get_id());
      // The connection may be from a peer that has just started, so the retry delay ends.
      for (const auto& [id, waiting_dialer] : dialers_) {
        if (!connections_.contains(waiting_dialer.connection)) waiting_dialer.retry_timer->schedule_at(Clock::now());
      }
    }
    handlers_.handle_open(connection.get_id(), connection.get_dialer());
  }

  void handle_message(MessageConnection& connection, Bytes message) override {
    handlers_.handle_message(connection.get_id(), message);
  }

  void handle_close(MessageConnection& connection, std::string_view reason) override {
    if (is_shut_down_) return;
    const ConnectionId id = connection.get_id();
    const bool was_open = inbound_handshakes_.erase(id) == 0 && connection.is_authenticated();
    if (was_open) post_task([this, id, reason = std::string(reason)] { handlers_.handle_close(id, reason); });
    if (const auto dialer = connection.get_dialer()) {
      schedule_redial(*dialer, reason);
    } else if (was_open) {
      --inbound_count_;
    } else if (refusal_log_throttle_.try_acquire()) {
      spdlog::warn("event=connection_refused protocol={} remote={} reason={:?}", options_.purpose,
                   to_string(connection.get_remote()), reason);
    }
    connections_.erase(id);
  }

  void schedule_redial(DialerId id, std::string_view reason) {
    const auto entry = dialers_.find(id);
    if (entry == dialers_.end()) return;
    Dialer& dialer = entry->second;
    dialer.retry_timer->schedule_at(Clock::now() +
                                    (reason == MessageConnection::kConnectTimeoutReason ? 0s : kRetryDelay));
    if (std::exchange(dialer.last_failure, reason) == reason) return;
    spdlog::info("event=connection_failed protocol={} remote={} reason={:?}", options_.purpose,
                 to_string(dialer.remote), reason);
  }

  EventLoop& loop_;
  const TransportOptions options_;
  const TransportHandlers handlers_;
  const PskContext context_;
  tcp::acceptor acceptor_;
  Timer accept_retry_timer_;
  Timer tick_timer_;

  ConnectionMap connections_;
  std::map<DialerId, Dialer> dialers_;
  std::set<ConnectionId> inbound_handshakes_;
  std::size_t inbound_count_ = 0;
  std::vector<std::shared_ptr<MessageConnection>> unflushed_connections_;
  bool is_flush_posted_ = false;
  bool is_shut_down_ = false;
  LogThrottle refusal_log_throttle_;
};

MessageTransport::MessageTransport(EventLoop& loop, TransportOptions options, TransportHandlers handlers)
    : state_(std::make_shared<State>(loop, std::move(options), std::move(handlers))) {}
MessageTransport::~MessageTransport() { state_->shut_down(); }

Result<Endpoint> MessageTransport::listen(Endpoint local) { return state_->listen(local); }
void MessageTransport::add_dialer(DialerId dialer, Endpoint remote) { state_->add_dialer(dialer, remote); }
void MessageTransport::remove_dialer(DialerId dialer) { state_->remove_dialer(dialer); }
void MessageTransport::send_message(ConnectionId connection, Bytes message) {
  state_->send_message(connection, message);
}
void MessageTransport::flush_messages() { state_->flush_messages(); }
void MessageTransport::send_tail_probes(TimePoint now) { state_->send_tail_probes(now); }
void MessageTransport::close_connection(ConnectionId connection) { state_->close_connection(connection); }

std::size_t MessageTransport::get_queued_size(ConnectionId connection) const {
  const auto entry = state_->find_connection(connection);
  return entry ? entry->get_queued_size() : 0;
}

}  // namespace pomona::net
