#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <map>
#include <mutex>

#include "common/identifiers.hpp"
#include "common/result.hpp"

namespace pomona::service {

struct Load {
  // What the relays count: Call.cost.
  std::uint64_t cost = 0;
  // What the engine counts: the larger of that and the cost of the call's codecs.
  std::uint64_t work = 0;

  bool operator==(const Load&) const = default;
};

struct GroupShare {
  GroupId group{};
  // Of the capacity.
  double fraction = 1;
};

// Keeps an engine's work within its capacity, and that of each group within its share, although the relays count a
// transcoded call like any other unless its client says otherwise. Any thread may call its functions.
class LoadAccount {
 public:
  explicit LoadAccount(std::uint32_t capacity) : capacity_(capacity) {}

  // Replaces `previous` by `next`, unless that adds work of which the relays do not know, and exceeds a limit.
  Result<> replace_load(Load previous, Load next, GroupShare share = {}) {
    const std::scoped_lock lock(mutex_);
    std::uint64_t& group_work = group_works_[share.group];
    if (next.work > std::max(next.cost, previous.work)) {
      const std::uint64_t added_work = next.work - previous.work;
      const std::uint64_t group_capacity = std::llround(share.fraction * capacity_);
      if (total_.work + added_work > capacity_) {
        return make_error("the engine is full: the call's codecs cost {}, and {} of its capacity of {} are in use",
                          next.work, total_.work, capacity_);
      }
      if (group_work + added_work > group_capacity) {
        return make_error("the engine is full: the call's codecs cost {}, and {} of the group's share of {} are in use",
                          next.work, group_work, group_capacity);
      }
    }
    total_ = {total_.cost - previous.cost + next.cost, total_.work - previous.work + next.work};
    group_work += next.work - previous.work;
    return {};
  }

  Load get_load() const {
    const std::scoped_lock lock(mutex_);
    return total_;
  }

 private:
  std::uint32_t capacity_;
  mutable std::mutex mutex_;
  Load total_;
  std::map<GroupId, std::uint64_t> group_works_;
};

}  // namespace pomona::service
