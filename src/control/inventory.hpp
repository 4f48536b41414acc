#pragma once

#include "proto/engine.pb.h"
#include "rules/rule_table.hpp"

namespace pomona::control {

struct InventoryEntry {
  PinToken pin_token{};
  rules::CallKey key{};
  // The table's rule with that key, if any, and whether it has the entry's revisions.
  const rules::Rule* rule = nullptr;
  bool has_same_revisions = false;
};

inline Result<> validate_inventory(const proto::Inventory& inventory) {
  const int size = inventory.pin_tokens_size();
  if (inventory.call_keys_size() == size && inventory.revision_sums_size() == size) return {};
  return make_error("inventory has {} pin_tokens, {} call_keys and {} revision_sums", size, inventory.call_keys_size(),
                    inventory.revision_sums_size());
}

// Calls `visit_entry` with each InventoryEntry of a valid `inventory`. Their cache misses overlap.
template <typename Function>
void visit_inventory(const proto::Inventory& inventory, const rules::RuleTable& table, Function visit_entry) {
  const auto get_slot = [&](int index) {
    const rules::CallKey key{inventory.call_keys(std::min(index, inventory.call_keys_size() - 1))};
    return LegSlot{to_underlying(get_first_slot(key)) % table.get_slots().slot_count};
  };
  for (int index = 0; index < inventory.pin_tokens_size(); ++index) {
    table.prefetch_slot(get_slot(index + 2 * kPrefetchDistance));
    table.prefetch_rule(get_slot(index + kPrefetchDistance));
    const rules::CallKey key{inventory.call_keys(index)};
    const rules::Rule* rule = table.find_rule(key);
    visit_entry(InventoryEntry{
        PinToken{inventory.pin_tokens(index)}, key, rule,
        rule != nullptr && rule->signaling_revision + rule->media_revision == inventory.revision_sums(index)});
  }
}

}  // namespace pomona::control
