#pragma once

#include "common/address.hpp"
#include "rules/hash_index.hpp"

namespace pomona::rules {

// Maps every endpoint to a value, initially kDefault. An even port and the next one, which are usually a leg's RTP and
// RTCP ports, share an entry.
template <typename Value, Value kDefault, std::size_t kShardCount = 256>
class EndpointMap {
 public:
  // The result is valid until the next set_value.
  const Value& get_value(Endpoint endpoint) const {
    const auto* entry = pairs_.find_entry(compute_key(endpoint));
    return (entry != nullptr ? entry->value : kDefaultPair)[endpoint.port % 2];
  }

  void set_value(Endpoint endpoint, Value value) {
    auto* entry = pairs_.find_entry(compute_key(endpoint));
    if (entry == nullptr) entry = &pairs_.insert_entry(compute_key(endpoint), kDefaultPair);
    entry->value[endpoint.port % 2] = value;
    if (value == kDefault && entry->value[1 - endpoint.port % 2] == kDefault) pairs_.erase_entry(entry);
  }

  void prefetch_value(Endpoint endpoint) const { pairs_.prefetch_entry(compute_key(endpoint)); }

 private:
  static constexpr std::array kDefaultPair{kDefault, kDefault};

  static std::uint64_t compute_key(Endpoint endpoint) {
    return std::uint64_t{to_underlying(endpoint.address)} << 16 | endpoint.port | 1;
  }

  HashIndex<std::uint64_t, std::array<Value, 2>, kShardCount> pairs_;
};

}  // namespace pomona::rules
