#pragma once

#include <atomic>

namespace pomona {

// Raises `target` to `value`, unless it is already at least that.
template <typename Value>
void store_maximum(std::atomic<Value>& target, Value value) {
  Value current = target;
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace pomona
