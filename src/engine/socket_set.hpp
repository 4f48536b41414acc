#pragma once

#include <functional>

#include "port/datagram_socket.hpp"

namespace pomona::engine {

// Kernel UDP sockets for media, which one thread reads without blocking.
class SocketSet {
 public:
  // It must not destroy a socket. The datagram is valid during the call.
  using Handler = std::function<void(const port::ReceivedDatagram&)>;

  // Marks what it sends as DSCP EF.
  class Socket {
   public:
    // Port 0 in `local` selects a free port. Throws std::system_error.
    Socket(SocketSet& set, Endpoint local, Handler handler);

    // A datagram that the kernel refuses is dropped.
    void send_datagram(Endpoint destination, Bytes payload);
    Endpoint get_local_endpoint() const { return socket_.get_local_endpoint(); }

   private:
    friend SocketSet;

    port::DatagramSocket socket_;
    Handler handler_;
  };

  // Passes a bounded number of datagrams to the handlers of their sockets. Returns whether any socket was readable.
  bool receive_datagrams();
  // Polls readable while any socket does.
  int get_descriptor() const { return epoll_.get(); }

 private:
  port::Descriptor epoll_ = port::create_epoll();
  port::DatagramReceiver receiver_;
};

}  // namespace pomona::engine
