#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/prefetch.hpp"
#include "common/result.hpp"

namespace pomona {

// Stores values under keys of its own choice, which repeat only after 2^41 insertions. Unlike in a hash table, values
// that are inserted and extracted in batches stay adjacent in memory.
template <typename Value>
class Slab {
 public:
  std::uint64_t insert_value(Value value) {
    if (free_indexes_.empty()) {
      check_invariant(entries_.size() < kCapacity, "a slab holds at most kCapacity values");
      free_indexes_.push_back(entries_.size());
      entries_.emplace_back();
    }
    const std::uint64_t key = ++insertion_count_ * kCapacity + free_indexes_.back();
    entries_[free_indexes_.back()] = {key, std::move(value)};
    free_indexes_.pop_back();
    if (free_indexes_.size() >= kPrefetchDistance) prefetch_value(free_indexes_.end()[-kPrefetchDistance]);
    return key;
  }

  Value extract_value(std::uint64_t key) {
    auto& [entry_key, value] = entries_.at(key % kCapacity);
    check_invariant(std::exchange(entry_key, 0) == key, "each value of a slab is extracted once");
    free_indexes_.push_back(key % kCapacity);
    return std::exchange(value, {});
  }

  const Value& get_value(std::uint64_t key) const { return entries_.at(key % kCapacity).second; }
  void prefetch_value(std::uint64_t key) const { prefetch_bytes(&entries_[key % kCapacity], sizeof(entries_[0])); }

 private:
  static constexpr std::uint64_t kCapacity = 1 << 23;

  std::vector<std::pair<std::uint64_t, Value>> entries_;
  std::vector<std::uint32_t> free_indexes_;
  std::uint64_t insertion_count_ = 0;
};

}  // namespace pomona
