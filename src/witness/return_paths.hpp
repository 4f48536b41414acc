#pragma once

#include <map>

#include "common/address.hpp"

namespace pomona::witness {

// How to reach each address from which an authentic heartbeat has come.
template <typename Path>
class ReturnPaths {
 public:
  void store_path(Ipv4Address address, Path path) {
    // A heartbeat can be replayed from any address. Those of the relays return within milliseconds.
    if (paths_.size() == kMaxSize) paths_.clear();
    paths_.insert_or_assign(address, path);
  }

  const Path* find_path(Ipv4Address address) const {
    const auto entry = paths_.find(address);
    return entry != paths_.end() ? &entry->second : nullptr;
  }

 private:
  static constexpr std::size_t kMaxSize = 8192;

  std::map<Ipv4Address, Path> paths_;
};

}  // namespace pomona::witness
