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

struct GroupConfig {
  // The endpoints at which its relays accept engines.
  std::vector<Endpoint> relays;
  // Its share of the capacity is its part of all weights. At least 1.
  std::uint32_t weight = 1;
};

// The groups that the engine serves.
using GroupTable = std::map<GroupId, GroupConfig>;

struct Config {
  // Unique in the pool.
  std::string name;
  Ipv4Address media_address{};
  // In cost units, for all groups together.
  std::uint32_t capacity = 0;
  std::string failure_domain;
  // Unset if the engine cannot list them. The relays then offer it every call.
  std::optional<proto::Capabilities> capabilities;
  // The relays tolerate a stall of this length, whatever their own timeout is. Unset: 48 ms. Set it to 0 only if no
  // media thread ever blocks, which shortens the audio gap after a crash.
  std::optional<std::chrono::milliseconds> min_timeout;
  GroupTable groups;
  // How long the engine waits for a group to move its calls elsewhere before it drops them.
  Duration leave_timeout = 30s;
  // Runtime sets it to Application::can_refuse. If it is empty, every session is accepted at once.
  std::function<bool(const proto::Call&)> can_refuse;
  // Runtime sets it to Application::compute_work. If it is empty, a call's work is its cost.
  std::function<std::uint32_t(const proto::Call&)> compute_work;
};

}  // namespace pomona::engine
