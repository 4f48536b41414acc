#pragma once

#include <map>
#include <memory>

#include "agent/route.h"
#include "engine/application.hpp"
#include "net/event_loop.hpp"
#include "port/tc_filter.hpp"

struct tunnel_filter_bpf;  // NOLINT(readability-identifier-naming)

namespace pomona::agent {

// Forwards the packets of published routes in the kernel, with the filters of tunnel_filter.bpf.c.
class KernelForwarder {
 public:
  // Throws std::system_error, with EPERM if the process lacks a capability.
  KernelForwarder(Ipv4Address media_address, Ipv4Address party_address, std::uint32_t route_count);
  ~KernelForwarder();

  // Returns the memory for the route of a session, or nullptr if `index` is not below the route count. It may be
  // changed only while it is not published.
  Route* find_route(engine::SessionIndex index) { return index < routes_.size() ? &routes_[index] : nullptr; }
  // Does nothing if the engine is not reached over loopback, as in a container with a network of its own.
  void publish_route(engine::SessionIndex index, const engine::SessionAddress& address);
  // Does nothing unless the route is published.
  void withdraw_route(engine::SessionIndex index, const engine::SessionAddress& address);

  void set_group_state(const engine::GroupState& group, TimePoint now);
  // The filters stop soon after the last call, because a process that hangs or has ended no longer raises epochs.
  void renew_deadline(TimePoint now);
  // Returns whether the engine has sent a packet on any route since the last call.
  bool take_output_flag();

 private:
  // Installs the filters again if they were removed, or the media address has moved to another interface. May block.
  void restore_filters();
  void check_filters();

  std::unique_ptr<tunnel_filter_bpf, void (*)(tunnel_filter_bpf*)> skeleton_;
  Ipv4Address media_address_;
  std::span<Route> routes_;
  std::optional<Ipv4Address> local_engine_address_;
  // When the route to each group's relay was last looked up.
  std::map<GroupId, TimePoint> lookup_times_;
  // With the address as the handle, an agent replaces the filters of its predecessor, and those of no other agent.
  port::TcFilter ingress_filter_{0, port::TcFilter::Direction::ingress, to_underlying(media_address_)};
  port::TcFilter egress_filter_{0, port::TcFilter::Direction::egress, to_underlying(media_address_)};
  bool has_logged_error_ = false;
  net::EventLoop loop_;
  net::Timer timer_{loop_, [this] { check_filters(); }};
  std::jthread thread_;
};

}  // namespace pomona::agent
