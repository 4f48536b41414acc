#pragma once

#include <functional>

#include "port/datagram_socket.hpp"

namespace pomona::engine {

// Sets DSCP EF for what `socket` sends. Throws std::system_error.
void mark_as_voice(const port::DatagramSocket& socket);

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

    // From now on, sending or receiving calls `handle_refusal` once an ICMP error shows that `remote` is closed. It
    // must not destroy a socket. Throws std::system_error.
    void connect_to(Endpoint remote, std::function<void()> handle_refusal);

    // A datagram that the kernel refuses is dropped.
    void send_datagram(Endpoint destination, Bytes payload);
    // Sends to the connected endpoint.
    void send_datagram(Bytes payload);
    int get_descriptor() const { return socket_.get_descriptor(); }
    port::PortCounters get_counters() const { return socket_.get_counters(); }
    Endpoint get_local_endpoint() const { return socket_.get_local_endpoint(); }

   private:
    friend SocketSet;

    void handle_error() const;

    port::DatagramSocket socket_;
    Handler handler_;
    std::function<void()> handle_refusal_;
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
