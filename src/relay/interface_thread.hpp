// Makes the calls to the media interface that can block, and must not wait for the main thread's next round.
#pragma once

#include <boost/asio/generic/raw_protocol.hpp>
#include <boost/asio/thread_pool.hpp>

#include "dataplane/dataplane.hpp"
#include "failover/assignment.hpp"

namespace pomona::relay {

class InterfaceThread {
 public:
  // Reports each change of the carrier of `port` to `dataplane`.
  InterfaceThread(port::Port& port, dataplane::Dataplane& dataplane);
  ~InterfaceThread();

  // Registers the virtual MAC while this relay is the active or its successor. One thread calls it.
  void handle_assignment(const failover::Assignment& assignment);

 private:
  void watch_carrier();

  port::Port& port_;
  dataplane::Dataplane& dataplane_;
  bool needs_virtual_mac_ = false;
  boost::asio::thread_pool thread_{1};
  // Receives the kernel's message about each change of any interface.
  boost::asio::generic::raw_protocol::socket link_socket_;
};

}  // namespace pomona::relay
