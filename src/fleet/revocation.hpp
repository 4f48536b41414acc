// The holder's side of a claim. It applies the same precedence as control/endpoint_claims.hpp does within a group.
#pragma once

#include "fleet/claimant.hpp"

namespace pomona::fleet {

void handle_revocation(Context& context, Claimant& claimant, GroupId sender, const Message& request);

}  // namespace pomona::fleet
