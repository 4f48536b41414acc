#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

namespace pomona::service {

struct Load {
  // What the relays count: Call.cost.
  std::uint64_t cost = 0;
  // What the engine counts: the larger of that and the cost of the call's codecs.
  std::uint64_t work = 0;

  bool operator==(const Load&) const = default;
};

// Keeps an engine's work within its capacity, although the relays count a transcoded call like any other unless its
// client says otherwise. Any thread may call its functions.
class LoadAccount {
 public:
  explicit LoadAccount(std::uint32_t capacity) : capacity_(capacity) {}

  // Replaces `previous` by `next`, unless that adds work of which the relays do not know, and exceeds the capacity.
  bool try_replace_load(Load previous, Load next) {
    const std::scoped_lock lock(mutex_);
    const Load total{total_.cost - previous.cost + next.cost, total_.work - previous.work + next.work};
    if (total.work > capacity_ && next.work > std::max(next.cost, previous.work)) return false;
    total_ = total;
    return true;
  }

  Load get_load() const {
    const std::scoped_lock lock(mutex_);
    return total_;
  }

  // Returns the capacity to offer, in the relays' units. From a quarter of the capacity on, the present calls are taken
  // as a sample of those to come, so that the relays' reserve holds the calls of an engine like this one.
  std::uint32_t compute_usable_capacity() const {
    const auto [cost, work] = get_load();
    return 4 * work < capacity_ ? capacity_ - work + cost : capacity_ * cost / std::max<std::uint64_t>(work, 1);
  }

  std::uint32_t get_capacity() const { return capacity_; }

 private:
  std::uint64_t capacity_;
  mutable std::mutex mutex_;
  Load total_;
};

}  // namespace pomona::service
