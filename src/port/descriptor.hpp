// File descriptors, and waiting for them.
#pragma once

#include <unistd.h>

#include <stop_token>
#include <string_view>
#include <utility>

#include "common/time.hpp"

namespace pomona::port {

// Returns `result`. If it is negative, throws a std::system_error for errno that reads "cannot OPERATION: ...".
int check_system_call(int result, std::string_view operation);

class Descriptor {
 public:
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ~Descriptor() {
    if (value_ >= 0) close(value_);
  }

  int get() const { return value_; }

 private:
  int value_;
};

// Raises the soft RLIMIT_NOFILE to the hard one, which it returns, and grows the descriptor table. Call it before
// starting a thread: afterwards, each growth blocks the thread that opens or accepts a descriptor for an RCU grace
// period. See journal/takeover-gap.md.
std::size_t reserve_descriptor_table();

Descriptor create_epoll();
// Watches `descriptor` for input; its events carry `context`.
void add_to_epoll(const Descriptor& epoll, int descriptor, void* context = nullptr);

// A wait that another thread can end.
class Waiter {
 public:
  Waiter();

  // Blocks until `descriptor` is readable, wake() is called or `timeout` passes. An earlier wake() is not lost.
  void wait_until_readable(int descriptor, Duration timeout);
  // Blocks until wake() is called, `timeout` passes or a stop is requested. Returns false in the last case.
  bool wait_unless_stopped(Duration timeout, const std::stop_token& stop);
  void wake();

 private:
  Descriptor event_;
};

}  // namespace pomona::port
