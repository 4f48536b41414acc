#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "rules/endpoint_map.hpp"

namespace pomona::rules {

// Finds the legs that hold an SBC endpoint, in the order in which they were added.
class EndpointIndex {
 public:
  void add_holder(Endpoint endpoint, LegSlot slot) {
    const LegSlot holder = holders_.get_value(endpoint);
    holders_.set_value(endpoint, holder == kNone ? slot : kMultiple);
    if (holder == kNone) return;
    std::vector<LegSlot>& slots = multiple_holders_[endpoint];
    if (holder != kMultiple) slots.push_back(holder);
    slots.push_back(slot);
  }

  void remove_holder(Endpoint endpoint, LegSlot slot) {
    if (holders_.get_value(endpoint) == slot) return holders_.set_value(endpoint, kNone);
    std::vector<LegSlot>& slots = multiple_holders_.at(endpoint);
    slots.erase(std::ranges::find(slots, slot));
    if (slots.size() > 1) return;
    holders_.set_value(endpoint, slots.front());
    multiple_holders_.erase(endpoint);
  }

  std::span<const LegSlot> find_holders(Endpoint endpoint) const {
    const LegSlot& holder = holders_.get_value(endpoint);
    if (holder == kMultiple) return multiple_holders_.at(endpoint);
    return {&holder, holder == kNone ? 0U : 1U};
  }

  void prefetch_entry(Endpoint endpoint) const { holders_.prefetch_value(endpoint); }

 private:
  static constexpr LegSlot kNone{UINT32_MAX - 1};
  // The holders are in multiple_holders_.
  static constexpr LegSlot kMultiple{UINT32_MAX};

  EndpointMap<LegSlot, kNone> holders_;
  absl::flat_hash_map<Endpoint, std::vector<LegSlot>> multiple_holders_;
};

}  // namespace pomona::rules
