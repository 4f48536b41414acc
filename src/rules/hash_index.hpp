#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>
#include <utility>
#include <vector>

#include "common/prefetch.hpp"
#include "common/result.hpp"

namespace pomona::rules {

// A hash multimap for tables that exceed the cache and whose keys keep changing. Unlike in Abseil's, a lookup reads one
// memory location instead of two, and an erasure leaves no marker, so churn causes neither a rehash nor growth
// (journal/setup-path.md). It is sharded, so that growing never stalls the control thread for long.
//
// Key{} cannot be stored. An insertion or erasure invalidates pointers to entries.
template <typename Key, typename Value, std::size_t kShardCount = 256>
class HashIndex {
 public:
  struct Entry {
    Key key{};
    Value value{};

    bool is_empty() const { return key == Key{}; }
  };

  Entry& insert_entry(Key key, Value value) {
    check_invariant(key != Key{}, "the key of an index entry is not Key{}");
    Shard& shard = shards_[get_shard_index(key)];
    if (++shard.size * 4 > shard.entries.size() * 3) {
      for (const Entry& entry : std::exchange(shard.entries, std::vector<Entry>(2 * shard.entries.size()))) {
        if (!entry.is_empty()) shard.store_entry(entry);
      }
    }
    return shard.store_entry({key, value});
  }

  // Returns an entry of `key` whose value satisfies `is_match`, or null.
  const Entry* find_entry(Key key, auto is_match) const {
    const Shard& shard = shards_[get_shard_index(key)];
    for (std::size_t index = compute_hash(key);; ++index) {
      const Entry& entry = shard.entries[shard.wrap_index(index)];
      if (entry.is_empty()) return nullptr;
      if (entry.key == key && is_match(entry.value)) return &entry;
    }
  }

  const Entry* find_entry(Key key) const {
    return find_entry(key, [](const Value&) { return true; });
  }
  Entry* find_entry(Key key) { return const_cast<Entry*>(std::as_const(*this).find_entry(key)); }

  // `entry` is a result of find_entry.
  void erase_entry(const Entry* entry) {
    check_invariant(entry != nullptr, "an erased index entry exists");
    Shard& shard = shards_[get_shard_index(entry->key)];
    std::size_t gap_index = entry - shard.entries.data();
    // Each later entry of the cluster moves into the gap, unless its probe sequence starts after the gap.
    for (auto index = shard.wrap_index(gap_index + 1); !shard.entries[index].is_empty();
         index = shard.wrap_index(index + 1)) {
      if (shard.wrap_index(index - compute_hash(shard.entries[index].key)) < shard.wrap_index(index - gap_index))
        continue;
      shard.entries[std::exchange(gap_index, index)] = shard.entries[index];
    }
    shard.entries[gap_index] = {};
    --shard.size;
  }

  void prefetch_entry(Key key) const {
    const Shard& shard = shards_[get_shard_index(key)];
    const std::size_t index = shard.wrap_index(compute_hash(key));
    prefetch_line(&shard.entries[index]);
    prefetch_line(&shard.entries[shard.wrap_index(index + kTypicalProbeCount)]);
  }

 private:
  static constexpr std::size_t kTypicalProbeCount = 3;

  // Open addressing with linear probing. The size of `entries` is a power of two.
  struct Shard {
    std::vector<Entry> entries = std::vector<Entry>(1);
    std::size_t size = 0;

    std::size_t wrap_index(std::size_t index) const { return index & (entries.size() - 1); }

    Entry& store_entry(const Entry& entry) {
      std::size_t index = compute_hash(entry.key);
      while (!entries[wrap_index(index)].is_empty()) ++index;
      return entries[wrap_index(index)] = entry;
    }
  };

  // Abseil's hash alone spreads consecutive integers unevenly.
  static std::size_t compute_hash(Key key) {
    std::size_t hash = 0;
    boost::hash_combine(hash, absl::HashOf(key));
    return hash;
  }

  static std::size_t get_shard_index(Key key) { return (compute_hash(key) >> 48) % kShardCount; }

  std::array<Shard, kShardCount> shards_;
};

}  // namespace pomona::rules
