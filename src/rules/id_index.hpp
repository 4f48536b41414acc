#pragma once

#include "rules/hash_index.hpp"
#include "rules/rule.hpp"

namespace pomona::rules {

// Finds rules by their identifier. The key is the identifier's hash, so moving an entry reads no rule.
class IdIndex {
 public:
  void insert_rule(const Rule& rule) { rules_.insert_entry(compute_key(rule.get_id()), &rule); }

  void erase_rule(const Rule& rule) {
    rules_.erase_entry(
        rules_.find_entry(compute_key(rule.get_id()), [&](const Rule* other) { return other == &rule; }));
  }

  const Rule* find_rule(std::string_view id) const {
    const auto* entry = rules_.find_entry(compute_key(id), [&](const Rule* rule) { return rule->get_id() == id; });
    return entry != nullptr ? entry->value : nullptr;
  }

  void prefetch_entry(std::string_view id) const { rules_.prefetch_entry(compute_key(id)); }

  void prefetch_rule(std::string_view id) const {
    if (const auto* entry = rules_.find_entry(compute_key(id))) prefetch_bytes(entry->value, sizeof(Rule));
  }

 private:
  static std::uint64_t compute_key(std::string_view id) {
    return absl::HashOf(absl::string_view(id.data(), id.size())) | 1;
  }

  HashIndex<std::uint64_t, const Rule*> rules_;
};

}  // namespace pomona::rules
