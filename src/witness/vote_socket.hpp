#pragma once

#include "common/address.hpp"
#include "common/bytes.hpp"
#include "net/event_loop.hpp"

namespace pomona::witness {

// A UDP socket for heartbeats, on an event loop.
class VoteSocket {
 public:
  using Handler = std::function<void(VoteSocket& socket, Bytes datagram, Endpoint source)>;

  // Throws a std::runtime_error that names `config_key` if it cannot bind to `local`.
  VoteSocket(net::EventLoop& loop, Endpoint local, std::string_view config_key, Handler handler);
  VoteSocket(const VoteSocket&) = delete;
  VoteSocket& operator=(const VoteSocket&) = delete;
  ~VoteSocket();

  // Never blocks. Drops `payload` if the kernel refuses it.
  void send_datagram(Endpoint destination, std::string_view payload);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pomona::witness
