#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "common/time.hpp"

namespace pomona::lab {

// Schedules items in constant time, on ticks of 1 ms. An item is never due early, except that one more than
// kBucketCount ticks ahead is due after that many.
template <typename Item>
class TimingWheel {
 public:
  // `now` positions an empty wheel.
  void schedule_item(Item item, TimePoint due_time, TimePoint now) {
    if (item_count_++ == 0) next_tick_ = now.time_since_epoch() / kTick;
    const std::int64_t due_tick = (due_time.time_since_epoch() - 1ns) / kTick + 1;
    std::vector<Item>& bucket = get_bucket(std::clamp(due_tick, next_tick_, next_tick_ + kBucketCount - 1));
    if (bucket.capacity() == 0 && !spare_buckets_.empty()) {
      bucket = std::move(spare_buckets_.back());
      spare_buckets_.pop_back();
    }
    bucket.push_back(item);
  }

  // Replaces `items` by those of the earliest tick that is due and not empty, if any, and returns that tick's time.
  TimePoint pop_due_items(TimePoint now, std::vector<Item>& items) {
    items.clear();
    while (item_count_ != 0 && TimePoint{next_tick_ * kTick} <= now) {
      std::vector<Item>& bucket = get_bucket(next_tick_++);
      if (bucket.empty()) continue;
      // Reusing the storage keeps the working set at the few buckets that full-rate streams occupy.
      spare_buckets_.push_back(std::exchange(items, std::exchange(bucket, {})));
      item_count_ -= items.size();
      return TimePoint{(next_tick_ - 1) * kTick};
    }
    return now;
  }

  // Returns the time of the earliest item, or `limit` if that is earlier.
  TimePoint find_next_due_time(TimePoint limit) {
    for (std::int64_t tick = next_tick_; item_count_ != 0 && TimePoint{tick * kTick} < limit; ++tick) {
      if (!get_bucket(tick).empty()) return TimePoint{tick * kTick};
    }
    return limit;
  }

 private:
  static constexpr Duration kTick = 1ms;
  static constexpr std::int64_t kBucketCount = 8192;

  std::vector<Item>& get_bucket(std::int64_t tick) { return buckets_[tick & (kBucketCount - 1)]; }

  std::vector<std::vector<Item>> buckets_ = std::vector<std::vector<Item>>(kBucketCount);
  std::vector<std::vector<Item>> spare_buckets_;
  std::int64_t next_tick_ = 0;
  std::size_t item_count_ = 0;
};

}  // namespace pomona::lab
