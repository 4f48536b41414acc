#pragma once

#include <map>

#include "failover/config.hpp"
#include "witness/vote_socket.hpp"

namespace pomona::relay {

// One UDP socket per voter, which sends requests and receives their replies. While ARP fails for a dead host, the
// kernel queues its datagrams against the sending socket's buffer, so two dead hosts would fill a shared socket.
class RequestSockets {
 public:
  RequestSockets(net::EventLoop& loop, Ipv4Address local_address, witness::VoteSocket::Handler handle_reply)
      : loop_(loop), local_address_(local_address), handle_reply_(std::move(handle_reply)) {}

  // Keeps the earlier sockets, because a voter that a reload has removed is asked until the view omits it.
  void add_voters(const std::vector<failover::VoterAddress>& voters);
  // Never blocks. Drops `request` if its destination is unknown or unreachable.
  void send_request(const failover::Datagram& request);

 private:
  net::EventLoop& loop_;
  Ipv4Address local_address_;
  witness::VoteSocket::Handler handle_reply_;
  std::map<Endpoint, witness::VoteSocket> sockets_;
};

}  // namespace pomona::relay
