#pragma once

#include "fleet/claimant.hpp"

namespace pomona::fleet {

// The other groups' side of a synchronization (synchronizer.hpp). One pass over the table serves all homes that have
// asked before its start. The legs go on sending.
class Repeater {
 public:
  Repeater(Context& context, const Membership& membership, Claimant& claimant)
      : context_(context), membership_(membership), claimant_(claimant) {}

  // Takes CONFIRM and REPEAT.
  void handle_request(GroupId sender, const Message& request);
  // Does a bounded part of the pass.
  void continue_pass();

 private:
  // By home.
  using Requests = std::map<GroupId, Message>;

  // All of it refers to one version of the membership.
  struct State {
    std::uint64_t version = 0;
    Requests waiting_requests;
    Requests running_requests;
    Requests finished_requests;
    std::uint32_t next_slot = 0;
    std::size_t waiting_leg_count = 0;
  };

  void discard_outdated_state();
  // Returns whether the leg waits for a reply.
  bool repeat_claims(LegSlot slot, Ssrc ssrc);

  Context& context_;
  const Membership& membership_;
  Claimant& claimant_;
  State state_;
  GroupTime next_step_time_ = GroupTime::min();
};

}  // namespace pomona::fleet
