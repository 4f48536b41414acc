#include "native/division_guard.hpp"

#include <csetjmp>
#include <csignal>

#include "common/result.hpp"

namespace pomona::native {
namespace {

// Set while this thread runs a guarded function.
thread_local sigjmp_buf* volatile jump_target = nullptr;

void handle_signal(int signal_number) {
  if (jump_target != nullptr) siglongjmp(*jump_target, 1);
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

bool install_handler() {
  struct sigaction action {};
  action.sa_handler = handle_signal;
  // The signal stays unblocked, so no call has to save the signal mask, which would take a system call.
  action.sa_flags = SA_NODEFER;
  return sigaction(SIGFPE, &action, nullptr) == 0;
}

}  // namespace

bool call_with_division_guard(absl::FunctionRef<void()> function) {
  static const bool kIsInstalled = install_handler();
  check_invariant(kIsInstalled, "sigaction accepts SIGFPE");
  sigjmp_buf target;
  if (sigsetjmp(target, /*savemask=*/0) != 0) {
    jump_target = nullptr;
    return false;
  }
  jump_target = &target;
  function();
  jump_target = nullptr;
  return true;
}

}  // namespace pomona::native
