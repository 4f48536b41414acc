#pragma once

#include "rules/hash_index.hpp"
#include "rules/timed_queue.hpp"

namespace pomona::rules {

// Keys that each exist until a deadline, which is rounded up to whole seconds. Lookups compare the deadline, so the
// many keys that expire in the same second can be erased a few at a time.
class TombstoneSet {
 public:
  bool contains(std::uint64_t key, GroupTime now) const {
    const auto* entry = deadlines_.find_entry(pack_key(key));
    return entry != nullptr && now < entry->value;
  }

  // Replaces the deadline if `key` has one.
  void insert_key(std::uint64_t key, GroupTime deadline) {
    queue_.push_value(key, deadline);
    const QueueDeadline rounded_deadline = queue_.get_deadline(queue_.get_size() - 1);
    last_deadline_ = rounded_deadline;
    if (auto* entry = deadlines_.find_entry(pack_key(key))) {
      entry->value = rounded_deadline;
    } else {
      deadlines_.insert_entry(pack_key(key), rounded_deadline);
    }
  }

  void erase_expired_keys(GroupTime now, int max_count) {
    // A key with a long lifetime must not keep the ones behind it from being erased.
    if (queue_.get_size() > 1 && queue_.get_deadline(0) > last_deadline_ + 1s && !queue_.is_due(0, now)) {
      queue_.push_value(queue_.get_value(0), queue_.get_deadline(0));
      queue_.pop_value();
    }
    for (; max_count > 0 && queue_.is_due(0, now); --max_count, queue_.pop_value()) {
      if (queue_.get_size() > kPrefetchDistance) prefetch_key(queue_.get_value(kPrefetchDistance));
      const auto* entry = deadlines_.find_entry(pack_key(queue_.get_value(0)));
      if (entry != nullptr && entry->value <= now) deadlines_.erase_entry(entry);
    }
  }

  void restore_keys(const proto::TimedValues& input) {
    for (int index = 0; index < input.values_size(); ++index) {
      prefetch_key(input.values(std::min(index + kPrefetchDistance, input.values_size() - 1)));
      // The queue can have a key twice, with its later deadline first.
      const QueueDeadline deadline(input.deadlines_s(index));
      if (!contains(input.values(index), deadline - 1us)) insert_key(input.values(index), deadline);
    }
  }

  void prefetch_key(std::uint64_t key) const { deadlines_.prefetch_entry(pack_key(key)); }
  const TimedQueue<std::uint64_t>& get_queue() const { return queue_; }

 private:
  // With this alignment, an entry has no padding.
  using PackedKey = std::pair<std::uint32_t, std::uint32_t>;

  // Keys are hashes, so it is harmless that 0 collides with 1.
  static PackedKey pack_key(std::uint64_t key) { return {key >> 32, key == 0 ? 1 : key}; }

  HashIndex<PackedKey, QueueDeadline, 1024> deadlines_;
  TimedQueue<std::uint64_t> queue_;
  // Of the key that was inserted last.
  QueueDeadline last_deadline_{};
};

}  // namespace pomona::rules
