#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/media_commands.hpp"
#include "engine/shard_set.hpp"

namespace pomona::engine {

// Gives a session to the shard that receives its packets, and a group's commands to all.
class ShardRouter {
 public:
  using Sender = absl::FunctionRef<void(std::size_t shard_index, MediaCommand)>;

  explicit ShardRouter(std::size_t shard_count) : shard_count_(shard_count) {}

  void route_command(const MediaCommand& command, Sender send_command) {
    auto& shard_indexes = shard_indexes_[command.group];
    if (const auto* change = std::get_if<SetSession>(&command.body)) {
      const SessionAddress& address = change->description->address;
      const std::size_t index = get_shard_index(get_steering_bucket(address.leg_slots[0]), shard_count_);
      send_command(shard_indexes.try_emplace(address.pin_token, index).first->second, command);
    } else if (const auto* deletion = std::get_if<DeleteSession>(&command.body)) {
      if (const auto node = shard_indexes.extract(deletion->pin_token)) send_command(node.mapped(), command);
    } else {
      if (std::holds_alternative<DetachGroup>(command.body)) shard_indexes.clear();
      for (std::size_t index = 0; index < shard_count_; ++index) send_command(index, command);
    }
  }

 private:
  std::size_t shard_count_;
  std::map<GroupId, absl::flat_hash_map<PinToken, std::size_t>> shard_indexes_;
};

}  // namespace pomona::engine
