// Priorities within a process that was started under a real-time policy. See journal/scheduling.md.
#pragma once

#include <sched.h>

namespace pomona {

// Lets the calling thread preempt those that keep the process's real-time priority. Otherwise it could wait behind one
// of them for a whole SCHED_RR time slice, which is 100 ms by default. Has no effect under other policies.
inline void raise_media_thread_priority() {
  sched_param parameters{};
  if (sched_getparam(0, &parameters) != 0 || parameters.sched_priority == 0) return;
  ++parameters.sched_priority;
  sched_setparam(0, &parameters);
}

}  // namespace pomona
