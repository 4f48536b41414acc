// Helpers for tests that use real sockets on loopback.
#pragma once

#include <unistd.h>

#include "common/address.hpp"
#include "net/event_loop.hpp"

namespace pomona::test {

// Returns a new endpoint on a loopback address derived from the process identifier, so that concurrent tests do not
// collide. The ports are below the ephemeral range, which starts at 16384 on some hosts.
inline Endpoint allocate_loopback_endpoint() {
  static std::uint16_t next_port = 15000;
  return {Ipv4Address{0x7F400000U + static_cast<std::uint32_t>(getpid())}, next_port++};
}

// Runs `loop` until `condition` holds. Returns false after `timeout`.
inline bool run_until(net::EventLoop& loop, const std::function<bool()>& condition, Duration timeout = 30s) {
  for (const TimePoint deadline = Clock::now() + timeout; !condition(); loop.run_ready_handlers(5ms)) {
    if (Clock::now() > deadline) return false;
  }
  return true;
}

}  // namespace pomona::test
