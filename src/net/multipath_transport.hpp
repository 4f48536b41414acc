// Sits between a MessageTransport and its user, and gives each connection a MultipathLink, which can outlive it. No I/O
// and no clock.
#pragma once

#include <functional>
#include <map>

#include "common/cluster_secret.hpp"
#include "net/connection_id.hpp"
#include "net/multipath_link.hpp"

namespace pomona::net {

class MultipathTransport {
 public:
  struct Handlers {
    // These two must not call the transport.
    std::function<void(ConnectionId, std::string frame)> send_frame;
    std::function<void(ConnectionId, Endpoint remote, std::string datagram)> send_datagram;
    // These two may. After handle_close, the link is gone, and its connection should be closed.
    std::function<void(ConnectionId, std::string_view message)> handle_message;
    std::function<void(ConnectionId, std::string_view reason)> handle_close;
  };

  // Datagrams arrive at `local`. `secret` is that of the connections.
  MultipathTransport(Endpoint local, ClusterSecret secret, Handlers handlers)
      : local_(local), secret_(std::move(secret)), handlers_(std::move(handlers)) {}

  // The events of the connections.
  void handle_open(ConnectionId id, LinkOptions options);
  void handle_frame(ConnectionId id, std::string_view frame, TimePoint now);
  void handle_close(ConnectionId id, std::string_view reason, TimePoint now);
  // Returns the link of `datagram` if it is authentic and no replay.
  std::optional<ConnectionId> handle_datagram(std::string_view datagram, TimePoint now);

  // Both do nothing if the link is closed. close_link calls Handlers::handle_close.
  void send_message(ConnectionId id, std::string_view message);
  void close_link(ConnectionId id, std::string_view reason);
  // Call it after each batch of the calls above, and again no later than the time that it returns.
  TimePoint poll(TimePoint now);

 private:
  struct Entry {
    MultipathLink link;
    // Once it has no connection: the values that the secret then had. It must not outlive any of them.
    std::vector<std::string> secret_values;
  };

  bool has_withdrawn_secret(const Entry& entry) const;

  Endpoint local_;
  ClusterSecret secret_;
  Handlers handlers_;
  std::map<ConnectionId, Entry> entries_;
};

}  // namespace pomona::net
