#pragma once

#include "control/effects.hpp"

namespace pomona::control {

class DiscardedEffects : public Effects {
 public:
  void send_to_peer(failover::VoterId /*peer*/, std::string /*message*/) override {}
  void send_to_engine(ConnectionId /*connection*/, std::string /*message*/) override {}
  void send_to_dataplane(dataplane::Command /*command*/) override {}
  void send_response(RequestId /*request*/, Response /*response*/) override {}
  bool has_lease(Epoch /*epoch*/) override { return true; }
  void report_progress(failover::Progress /*progress*/) override {}
  void report_event(Event /*event*/) override {}
};

}  // namespace pomona::control
