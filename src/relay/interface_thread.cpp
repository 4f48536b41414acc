#include "relay/interface_thread.hpp"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace pomona::relay {
namespace {

constexpr sockaddr_nl kLinkGroup{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};

}  // namespace

InterfaceThread::InterfaceThread(port::Port& port, dataplane::Dataplane& dataplane)
    : port_(port),
      dataplane_(dataplane),
      link_socket_(thread_,
                   boost::asio::generic::raw_protocol::endpoint(&kLinkGroup, sizeof(kLinkGroup), NETLINK_ROUTE)) {
  watch_carrier();
}

InterfaceThread::~InterfaceThread() {
  thread_.stop();
  thread_.join();
}

// The message itself is discarded, so an overflow of the socket loses nothing.
void InterfaceThread::watch_carrier() {
  dataplane_.set_carrier(port_.has_carrier());
  link_socket_.async_receive(boost::asio::mutable_buffer(), [this](auto... /*result*/) { watch_carrier(); });
}

void InterfaceThread::handle_assignment(const failover::Assignment& assignment) {
  const bool needs_virtual_mac =
      assignment.role == failover::Role::active || assignment.switchover_phase == failover::SwitchoverPhase::receiving;
  if (std::exchange(needs_virtual_mac_, needs_virtual_mac) == needs_virtual_mac) return;
  boost::asio::post(thread_, [this, needs_virtual_mac] {
    const Result<> result = port_.register_virtual_mac(needs_virtual_mac);
    if (!result) spdlog::error("event=virtual_mac_not_registered reason={:?}", result.error());
  });
}

}  // namespace pomona::relay
