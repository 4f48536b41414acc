#pragma once

#include "common/bytes.hpp"
#include "net/event_loop.hpp"
#include "relay/relay_config.hpp"

namespace pomona::relay {

// One UDP socket receives heartbeats, and one per peer sends them. While ARP fails for a dead peer, the kernel queues
// its datagrams against the sending socket's buffer, so two dead peers would fill a shared socket.
class HeartbeatSockets {
 public:
  // Throws std::runtime_error if it cannot bind to `local`.
  HeartbeatSockets(net::EventLoop& loop, Endpoint local, std::function<void(Bytes)> handle_datagram);
  ~HeartbeatSockets();

  void set_peers(const std::vector<PeerConfig>& peers);
  // For any thread. Never blocks. Drops `payload` if `peer` is unknown or unreachable.
  void send_datagram(RelayId peer, std::string_view payload);
  // Like send_datagram, to every peer.
  void send_to_all_peers(const std::function<std::string(RelayId)>& make_payload);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pomona::relay
