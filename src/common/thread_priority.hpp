#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace pomona {

enum class Priority : std::uint8_t {
  // For threads that can use a whole core, and so must not be able to starve the rest of the host.
  high,
  real_time,
};

// Returns whether the process is permitted to give the calling thread this `priority`.
inline bool set_thread_priority(Priority priority) {
  if (priority == Priority::high) {
    // A process that was started with a higher priority keeps it.
    return setpriority(PRIO_PROCESS, gettid(), std::min(-10, getpriority(PRIO_PROCESS, gettid()))) == 0;
  }
  const sched_param parameters{.sched_priority = 10};
  return sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) == 0;
}

}  // namespace pomona
