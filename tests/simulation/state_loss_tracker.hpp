#pragma once

#include "tests/simulation/tagged_stream.hpp"

#include <set>

namespace pomona::simulation {

class Cluster;

// Finds the calls that no design can protect. The newest state of a call is on its engine and on the listed relays, so
// it can be lost only with all of them. The call itself is lost only if no other relay has a copy either.
class StateLossTracker {
 public:
  explicit StateLossTracker(Cluster& cluster) : cluster_(cluster) {}

  void record_engine_kill(std::size_t engine_index);
  // All listed relays of `group` are dead, or another relay has replaced them.
  void record_log_loss(std::size_t group) { groups_without_log_.insert(group); }
  // Tells the checker and the borders what has been lost. Call it after each kill and each change of the view.
  void report_losses();
  // The cluster has settled, so every call has all its copies again.
  void record_recovery();
  // Returns whether the call's engine was killed, and no other has started it since.
  bool has_lost_engine(CallNumber call) const;

 private:
  // Of the live engines' sessions.
  std::set<PinToken> list_pin_tokens(CallNumber call) const;
  bool has_relay_copy(std::size_t group, CallNumber call) const;

  Cluster& cluster_;
  std::set<std::size_t> groups_without_log_;
  // For each call whose engine was killed: its sessions at that time on other engines, from which it may have moved.
  std::map<CallNumber, std::set<PinToken>> stale_pin_tokens_;
};

}  // namespace pomona::simulation
