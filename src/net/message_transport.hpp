// Message connections over TCP: TLS 1.3 with a pre-shared key, then a 4-byte big-endian length before each message.
//
// The key is HMAC-SHA256(secret, purpose) and the PSK identity is `purpose`, optionally followed by a colon and a hash
// that tells which value of the secret the client uses. The length 0xFFFFFFFF, with no message, is a keepalive:
// an idle side sends one every 250 ms, and a side that hears nothing for a second closes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/address.hpp"
#include "common/bytes.hpp"
#include "common/cluster_secret.hpp"
#include "net/connection_id.hpp"
#include "net/event_loop.hpp"

namespace pomona::net {

// Chosen by the caller of add_dialer.
enum class DialerId : std::uint64_t {};

struct TransportOptions {
  ClusterSecret secret;
  // Names the protocol, such as "engine". Both sides must give the same value.
  std::string purpose;
  // A connection that receives a larger message, or whose unsent bytes exceed max_queued_size, is closed.
  std::size_t max_message_size = 16 << 20;
  std::size_t max_queued_size = 64 << 20;
  // Further authenticated inbound connections are closed.
  std::size_t max_connection_count = 2048;
  // Clear it if the owner calls flush_messages after every batch anyway. That saves one event loop iteration per batch.
  bool flushes_automatically = true;
};

// Handlers run from the event loop, never from inside a call to the transport, and may call the transport.
struct TransportHandlers {
  // The peer is authenticated. `dialer` is empty for an inbound connection.
  std::function<void(ConnectionId, std::optional<DialerId> dialer)> handle_open;
  // `message` is valid during the call.
  std::function<void(ConnectionId, Bytes message)> handle_message;
  // Called once for each handle_open, also after close_connection and remove_dialer.
  std::function<void(ConnectionId, std::string_view reason)> handle_close;
};

class MessageTransport {
 public:
  MessageTransport(EventLoop& loop, TransportOptions options, TransportHandlers handlers);
  ~MessageTransport();

  // Accepts connections on `local`. Returns the bound endpoint, which differs from `local` if its port is 0.
  Result<Endpoint> listen(Endpoint local);

  // Keeps one connection to `remote` open, dialing again 100 ms after each failure or when a peer connects. An attempt
  // without a TCP answer is replaced after 250 ms, so a healed partition does not wait for TCP's back-off.
  void add_dialer(DialerId dialer, Endpoint remote);
  void remove_dialer(DialerId dialer);

  // Queues `message`; does nothing if `connection` is closed. The messages queued by the handlers of one event loop
  // iteration leave in one write.
  void send_message(ConnectionId connection, Bytes message);
  // Writes the queued messages now instead of at the end of the iteration.
  void flush_messages();
  // TCP retransmits a lost segment when a later one arrives, or else only after 200 ms. This sends a few keepalives
  // behind the last message of each connection. An owner that cannot wait 200 ms calls it every few milliseconds.
  void send_tail_probes(TimePoint now);
  std::size_t get_queued_size(ConnectionId connection) const;
  // Writes as much of the queue as the socket takes without blocking, then closes.
  void close_connection(ConnectionId connection);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace pomona::net
