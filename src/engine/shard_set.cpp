#include "engine/shard_set.hpp"

#include <algorithm>

namespace pomona::engine {

bool ShardSet::are_all_running(TimePoint now) const {
  return std::ranges::all_of(shards_, [now](const ShardState& shard) {
    return now < shard.progress_time.load(std::memory_order_relaxed) + kMaxProgressInterval;
  });
}

void ShardSet::write_route(const Route& route) {
  const std::scoped_lock lock(mutex_);
  routes_[route.group] = route;
  ++route_version_;
}

void ShardSet::read_routes(std::size_t shard_index, std::uint64_t& version,
                           absl::FunctionRef<void(const Route&)> visit_route) {
  if (version == route_version_) return;
  const std::scoped_lock lock(mutex_);
  version = route_version_;
  const std::vector<Transport*>& first_transports = shards_.front().transports;
  for (auto [group, route] : routes_) {
    if (route.transport != nullptr) {
      const auto index = std::ranges::find(first_transports, route.transport) - first_transports.begin();
      route.transport = shards_[shard_index].transports.at(index);
    }
    visit_route(route);
  }
}

}  // namespace pomona::engine
