// What the control plane tells the media plane. Commands take effect in the order sent.
#pragma once

#include <memory>
#include <variant>

#include "engine/application.hpp"

namespace pomona::engine {

// Starts to answer the group's probes as `incarnation`.
struct AttachGroup {
  Incarnation incarnation{};
};

// Stops the group's sessions and no longer answers its probes.
struct DetachGroup {};

struct RaiseEpoch {
  Epoch epoch{};
};

// Creates or updates a session.
struct SetSession {
  std::shared_ptr<const SessionDescription> description;
  // The media plane reports a SessionResult itself, once the application has the description.
  bool needs_confirmation = false;
};

struct DeleteSession {
  PinToken pin_token{};
};

struct MediaCommand {
  GroupId group{};
  std::variant<AttachGroup, DetachGroup, RaiseEpoch, SetSession, DeleteSession> body;
};

}  // namespace pomona::engine
