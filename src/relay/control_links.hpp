// Joins the controller to its links with the other voters and the engines. No I/O and no clock.
#pragma once

#include <map>
#include <set>

#include "control/controller.hpp"
#include "net/multipath_transport.hpp"
#include "relay/control_io.hpp"

namespace pomona::relay {

// A relay sends to a peer on the link that it dialed, and receives on those that it accepted. A witness dials no
// link, and answers on the relay's.
class ControlLinks {
 public:
  ControlLinks(const control::Config& config, control::Controller& controller, ControlIo& io);

  // For the datagrams of a link on which `peer` states no endpoint.
  void set_media_endpoint(failover::VoterId peer, Endpoint endpoint) { media_endpoints_[peer] = endpoint; }

  // The events of the connections. `dialed_peer` is empty for one that was accepted.
  void handle_peer_open(net::ConnectionId id, std::optional<failover::VoterId> dialed_peer);
  void handle_engine_open(net::ConnectionId id);
  void handle_frame(net::ConnectionId id, std::string_view frame) {
    transport_.handle_frame(id, frame, io_.read_clock());
  }
  void handle_close(net::ConnectionId id, std::string_view reason) {
    transport_.handle_close(id, reason, io_.read_clock());
  }
  // Returns false if `datagram` is neither for a link nor from another group.
  bool handle_datagram(const dataplane::ControlDatagram& datagram, TimePoint now);

  // Returns Progress::linked_voters.
  std::vector<failover::VoterId> list_linked_voters() const;

  // Both drop the message if there is no link.
  void send_to_peer(failover::VoterId peer, std::string_view message) {
    transport_.send_message(peer_links_[peer], message);
  }
  void send_to_engine(control::ConnectionId connection, std::string_view message) {
    transport_.send_message(static_cast<net::ConnectionId>(connection), message);
  }
  // Returns the time of the next call.
  TimePoint poll(TimePoint now) { return transport_.poll(now); }

 private:
  void handle_message(net::ConnectionId id, std::string_view message);
  void send_datagram(net::ConnectionId id, Endpoint remote, std::string datagram);
  void handle_link_close(net::ConnectionId id);

  control::Controller& controller_;
  ControlIo& io_;
  Endpoint local_;
  ClaimAuthenticator claim_authenticator_;
  net::MultipathTransport transport_;
  std::map<failover::VoterId, net::ConnectionId> peer_links_;
  std::map<failover::VoterId, Endpoint> media_endpoints_;
  std::set<net::ConnectionId> engine_links_;
};

}  // namespace pomona::relay
