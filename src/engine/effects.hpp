// The output of the control plane.
#pragma once

#include <vector>

#include "engine/media_commands.hpp"
#include "proto/engine.pb.h"

namespace pomona::engine {

struct RelayAddress {
  GroupId group{};
  Endpoint endpoint;

  auto operator<=>(const RelayAddress&) const = default;
};

// Keep a connection to the relay open, dialing again whenever it closes.
struct Dial {};
// Close the connection and stop dialing. No event of that connection may be reported afterwards.
struct Disconnect {};

struct RelayEffect {
  RelayAddress relay;
  std::variant<Dial, Disconnect, proto::EngineMessage> body;
};

// The caller performs the entries of each list in order, and then clears it.
struct Effects {
  std::vector<RelayEffect> relay_effects;
  std::vector<MediaCommand> media_commands;
};

}  // namespace pomona::engine
