// Makes the calls to the media interface that can block, and must not wait for the main thread's next round.
#pragma once

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "failover/assignment.hpp"
#include "port/port.hpp"

namespace pomona::relay {

class InterfaceThread {
 public:
  explicit InterfaceThread(port::Port& port) : port_(port) {}

  // One thread calls it, with every assignment.
  void handle_assignment(const failover::Assignment& assignment) {
    const bool needs_virtual_mac = assignment.role == failover::Role::active ||
                                   assignment.switchover_phase == failover::SwitchoverPhase::receiving;
    if (std::exchange(needs_virtual_mac_, needs_virtual_mac) == needs_virtual_mac) return;
    boost::asio::post(thread_, [this, needs_virtual_mac] {
      const Result<> result = port_.register_virtual_mac(needs_virtual_mac);
      if (!result) spdlog::error("event=virtual_mac_not_registered reason={:?}", result.error());
    });
  }

 private:
  port::Port& port_;
  bool needs_virtual_mac_ = false;
  boost::asio::thread_pool thread_{1};
};

}  // namespace pomona::relay
