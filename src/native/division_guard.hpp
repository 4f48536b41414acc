// Contains a division by zero inside a C library, which would otherwise end the process with SIGFPE.
#pragma once

#include <absl/functional/function_ref.h>

namespace pomona::native {

// Calls `function`, and returns false if a SIGFPE has interrupted it. No destructor runs in that case, so `function`
// must only compute: it may not allocate, lock or own anything. A SIGFPE outside this call still ends the process.
[[nodiscard]] bool call_with_division_guard(absl::FunctionRef<void()> function);

}  // namespace pomona::native
