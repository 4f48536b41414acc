#pragma once

#include <string_view>
#include <thread>

#include "common/time.hpp"

namespace pomona::lab {

// While it exists, one thread of a child process runs for only a quarter of each period, as under a CPU quota. It uses
// ptrace, which needs no privilege and also stops a real-time thread.
class ThreadThrottle {
 public:
  // Throws if process `pid` has no thread named `thread_name`, or if that may not be traced.
  ThreadThrottle(int pid, std::string_view thread_name, Duration period);

 private:
  std::jthread tracer_;
};

}  // namespace pomona::lab
