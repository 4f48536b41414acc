#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"
#include "proto/call.pb.h"
#include "proto/capabilities.pb.h"

namespace pomona::engine {

// For each group that the engine may serve, the endpoints at which its relays accept engines.
using GroupTable = std::map<GroupId, std::vector<Endpoint>>;

struct Config {
  // Unique in the pool.
  std::string name;
  Ipv4Address media_address{};
  // In cost units, for all groups together.
  std::uint32_t capacity = 0;
  std::string failure_domain;
  // Unset if the engine cannot list them. The relays then offer it every call.
  std::optional<proto::Capabilities> capabilities;
  GroupTable groups;
  // The engine offers quota to at most this many groups, and is connected to at most kExtraGroupCount more. It
  // exceeds the limit if a group would otherwise have fewer than two engines.
  std::uint32_t max_served_group_count = 3;
  // How long the engine waits for a group to move its calls elsewhere before it drops them.
  Duration leave_timeout = 30s;
  // Runtime sets it to Application::can_refuse. If it is empty, every session is accepted at once.
  std::function<bool(const proto::Call&)> can_refuse;
};

// Groups that the engine is querying, or whose last calls it is finishing.
inline constexpr std::uint32_t kExtraGroupCount = 1;

}  // namespace pomona::engine
