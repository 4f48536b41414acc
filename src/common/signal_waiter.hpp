#pragma once

#include <algorithm>
#include <chrono>
#include <csignal>

namespace pomona {

// Blocks signals, so that the caller receives them synchronously. Construct it before any thread starts, so that every
// thread inherits the mask.
class SignalWaiter {
 public:
  explicit SignalWaiter(std::initializer_list<int> signal_numbers) {
    sigemptyset(&signals_);
    for (const int signal_number : signal_numbers) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns the number of the next signal, or 0 if the wait times out or is interrupted.
  int wait_for_signal(std::chrono::seconds timeout) const {
    const timespec limit{.tv_sec = timeout.count()};
    return std::max(sigtimedwait(&signals_, nullptr, &limit), 0);
  }

 private:
  sigset_t signals_{};
};

}  // namespace pomona
