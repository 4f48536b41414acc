// The home group's side of a claim: one compare-and-swap register for each endpoint, which several shared claims can
// have at once.
#pragma once

#include "fleet/context.hpp"

namespace pomona::fleet {

void handle_claim(Context& context, GroupId sender, const Message& request);
void handle_release(Context& context, GroupId sender, const Message& release);

}  // namespace pomona::fleet
