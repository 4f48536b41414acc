#pragma once

#include <array>

namespace pomona::rules {

// Splits a hash table into shards, so that one rehash never stalls the control thread for long.
template <typename Table>
class Sharded {
 public:
  using Key = typename Table::key_type;

  Table& get_shard(const Key& key) { return shards_[get_shard_index(key)]; }
  const Table& get_shard(const Key& key) const { return shards_[get_shard_index(key)]; }

 private:
  static std::size_t get_shard_index(const Key& key) { return typename Table::hasher()(key) >> 56; }

  std::array<Table, 256> shards_;
};

}  // namespace pomona::rules
