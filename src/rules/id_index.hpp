#pragma once

#include <absl/container/flat_hash_set.h>

#include "common/prefetch.hpp"
#include "rules/rule.hpp"
#include "rules/sharded.hpp"

namespace pomona::rules {

// Finds rules by their identifier. Entries carry their hash, so a rehash reads no rule.
class IdIndex {
 public:
  void insert_rule(const Rule& rule) {
    const Entry entry = make_entry(rule.get_id(), &rule);
    entries_.get_shard(entry).insert(entry);
  }

  void erase_rule(const Rule& rule) {
    const Entry entry = make_entry(rule.get_id(), &rule);
    entries_.get_shard(entry).erase(entry);
  }

  const Rule* find_rule(std::string_view id) const { return find_match({make_entry(id), id}); }

  void prefetch_entry(std::string_view id) const {
    const Entry entry = make_entry(id);
    entries_.get_shard(entry).prefetch(entry);
  }

  void prefetch_rule(std::string_view id) const {
    if (const Rule* rule = find_match({make_entry(id)})) prefetch_bytes(rule, sizeof(Rule));
  }

 private:
  struct Entry {
    std::size_t hash = 0;
    const Rule* rule = nullptr;
  };

  // Without `id`, it matches by the hash alone.
  struct Query : Entry {
    std::optional<std::string_view> id;
  };

  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(const Entry& entry) const { return entry.hash; }
  };

  struct Equality {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Entry& left, const Entry& right) const { return left.rule == right.rule; }
    bool operator()(const Entry& entry, const Query& query) const {
      return entry.hash == query.hash && (!query.id || entry.rule->get_id() == *query.id);
    }
  };

  static Entry make_entry(std::string_view id, const Rule* rule = nullptr) { return {absl::HashOf(id), rule}; }

  const Rule* find_match(const Query& query) const {
    const auto& shard = entries_.get_shard(query);
    const auto entry = shard.find(query);
    return entry == shard.end() ? nullptr : entry->rule;
  }

  Sharded<absl::flat_hash_set<Entry, Hash, Equality>> entries_;
};

}  // namespace pomona::rules
