// Legs that hold an endpoint without its claim. They send nothing until they have it, and yield to any other call.
// They result from a loss of changes, from a declaration that this group is gone, and from a reverted update.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fleet/claimant.hpp"

namespace pomona::fleet {

// Returns the leg that `description` and `state` would become.
rules::Leg make_leg(const rules::LegDescription& description, const proto::LegState& state);

// Returns the endpoints for which `leg` needs no new claim once it has the description `next`.
rules::LegEndpoints list_kept_claims(const rules::ClaimTable& claims, const rules::Leg& leg,
                                     const rules::LegDescription& next);

// Sets is_claim_pending in each leg of `state`, which is about to be put with `call`. A pending leg that is
// unconfirmed stays so.
void mark_pending_legs(const rules::RuleTable& table, const rules::CallDescription& call, proto::PutRule& state);

class PendingLegs {
 public:
  PendingLegs(Context& context, Claimant& claimant) : context_(context), claimant_(claimant) {}

  // Starts the claims of a bounded number of the table's pending legs.
  void start_claims();

 private:
  void claim_endpoints(LegSlot slot);

  Context& context_;
  Claimant& claimant_;
  absl::flat_hash_set<LegSlot> waiting_slots_;
  LegSlot last_slot_{};
  GroupTime next_step_time_ = GroupTime::min();
};

}  // namespace pomona::fleet
