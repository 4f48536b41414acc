#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "common/time.hpp"
#include "common/virtual_endpoint_space.hpp"
#include "engine/transport.hpp"

namespace pomona::engine {

// The relays send all packets of a call to the tunnel port of its first slot. Calls with two legs take consecutive
// slots, so their first ones can all be even. A shard therefore gets steering buckets in pairs.
inline constexpr std::size_t kAdjacentBucketCount = 2;
inline constexpr std::size_t kMaxShardCount = kSteeringBucketCount / kAdjacentBucketCount;

constexpr std::size_t get_shard_index(std::uint32_t steering_bucket, std::size_t shard_count) {
  return steering_bucket / kAdjacentBucketCount % shard_count;
}

// What the media threads of an engine share. Each serves a shard: the calls of some of the tunnel ports. Probes arrive
// on the first port, so the first shard answers for all, and passes on the epochs and return paths.
class ShardSet {
 public:
  // A thread that has not finished a batch or a tick for this long is stalled.
  static constexpr Duration kMaxProgressInterval = 10ms;

  struct Route {
    GroupId group{};
    Epoch epoch{};
    // Null until an active has probed.
    Transport* transport = nullptr;
    PeerAddress peer;
    TimePoint expiry_time;
  };

  explicit ShardSet(std::size_t shard_count) : shards_(shard_count) {}

  // Call it before the threads start, in the same order for each shard.
  void add_transport(std::size_t shard_index, Transport& transport) {
    shards_[shard_index].transports.push_back(&transport);
  }

  void record_progress(std::size_t shard_index, TimePoint now) {
    shards_[shard_index].progress_time.store(now, std::memory_order_relaxed);
  }
  bool are_all_running(TimePoint now) const;

  // `route` has a transport of the first shard.
  void write_route(const Route& route);
  // Unless `version` is current, updates it and visits each route, with the corresponding transport of the shard.
  void read_routes(std::size_t shard_index, std::uint64_t& version, absl::FunctionRef<void(const Route&)> visit_route);

 private:
  // Aligned so that two threads do not write to one cache line.
  struct alignas(64) ShardState {
    std::atomic<TimePoint> progress_time;
    std::vector<Transport*> transports;
  };

  std::vector<ShardState> shards_;
  std::atomic<std::uint64_t> route_version_ = 0;
  std::mutex mutex_;
  std::map<GroupId, Route> routes_;
};

}  // namespace pomona::engine
