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
    // These two may. After handle_close, the link carries no messages unless it resumes, and its connection should be
    // closed.
    std::function<void(ConnectionId, std::string_view message)> handle_message;
    std::function<void(ConnectionId, std::string_view reason)> handle_close;
    // See MultipathLink::take_backlog_progress. It must not call the transport.
    std::function<void(ConnectionId)> handle_backlog_progress = [](ConnectionId) {};
  };

  // Datagrams arrive at `local`. `secret` is that of the connections.
  MultipathTransport(Endpoint local, ClusterSecret secret, Handlers handlers)
      : local_(local), secret_(std::move(secret)), handlers_(std::move(handlers)) {}

  // The events of the connections. `handle_resume` is called when a link that was closed for silence opens again, with
  // new streams. It must not close the link. Only close_link rules that out.
  void handle_open(
      ConnectionId id, LinkOptions options, std::function<void()> handle_resume = [] {});
  // Replaces handle_open for the dialer. The peer's last link `previous_id` may still work by datagrams, so it ends
  // only when the peer has answered on the new connection. `handle_start` is called then, and for each resumption.
  void handle_dial(ConnectionId id, ConnectionId previous_id, std::function<void()> handle_start);
  void handle_frame(ConnectionId id, std::string_view frame, TimePoint now);
  void handle_close(ConnectionId id, std::string_view reason, TimePoint now);
  // Returns the link of `datagram` if it is authentic and no replay.
  std::optional<ConnectionId> handle_datagram(std::string_view datagram, TimePoint now);

  bool is_open(ConnectionId id) const { return entries_.contains(id) && entries_.at(id).is_open; }
  // Drops `message` if the link is closed.
  void send_message(ConnectionId id, std::string_view message);
  // Ends the link for good, and calls Handlers::handle_close if it was open.
  void close_link(ConnectionId id, std::string_view reason);
  // Call it after each batch of the calls above, and again no later than the time that it returns.
  TimePoint poll(TimePoint now);

 private:
  struct Entry {
    MultipathLink link;
    std::function<void()> handle_resume;
    // As the handlers know it.
    bool is_open = true;
    // Once it has no connection: the values that the secret then had. It must not outlive any of them.
    std::vector<std::string> secret_values;
    // The link that this one is waiting to replace.
    std::optional<ConnectionId> previous_id;
  };

  void report_suspension(ConnectionId id);
  bool has_withdrawn_secret(const Entry& entry) const;

  Endpoint local_;
  ClusterSecret secret_;
  Handlers handlers_;
  std::map<ConnectionId, Entry> entries_;
};

}  // namespace pomona::net
