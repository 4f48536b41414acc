#include "fleet/registers.hpp"

namespace pomona::fleet {
namespace {

// A leg from before this group exchanged claims has no entry.
std::optional<rules::Claim> find_conflict(const Context& context, Endpoint endpoint, GroupId group, bool is_shared) {
  if (const std::optional<rules::Claim> claim = context.claims.find_conflict(endpoint, group, is_shared)) return claim;
  const std::span<const LegSlot> slots = context.table.find_endpoint_holders(endpoint);
  if (slots.empty()) return std::nullopt;
  const rules::Leg& leg = context.get_holder(slots.front()).leg;
  if (leg.is_claim_pending || (is_shared && leg.shares_endpoint)) return std::nullopt;
  return rules::Claim{context.settings.group, 0};
}

}  // namespace

void handle_claim(Context& context, GroupId sender, const Message& request) {
  const Endpoint endpoint = get_endpoint(request);
  const std::optional<rules::ClaimTable::Home> home = context.claims.find_home(endpoint.address);
  const bool is_open = home && home->is_open && !context.claims.get_fleet().was_alone();
  if (!home || home->group != context.settings.group || (!is_open && !request.is_repetition())) {
    return context.outbox.get_writer().add_message(sender, make_reply(request, Message::UNAVAILABLE));
  }
  // The revocation of one of this group's own claims has already erased it.
  if (const auto revoked_claim = find_holder(request); revoked_claim && revoked_claim->group != home->group) {
    context.erase_claims(endpoint, *revoked_claim, /*keeps_shared_claim=*/request.is_shared());
  }
  const bool has_shared_claims = context.claims.get_fleet().has_shared_claims();
  const bool is_shared = request.is_shared() && has_shared_claims;
  if (const std::optional<rules::Claim> holder = find_conflict(context, endpoint, sender, is_shared)) {
    Message reply = make_reply(request, Message::HELD);
    set_holder(reply, *holder);
    reply.set_has_shared_claims(has_shared_claims);
    return context.outbox.add_after_commit(sender, std::move(reply));
  }
  context.record_claim(endpoint, {sender, request.number()}, is_shared);
  context.outbox.add_when_silent(sender, make_reply(request, Message::GRANTED));
}

void handle_release(Context& context, GroupId sender, const Message& release) {
  context.erase_claims(get_endpoint(release), {sender, release.number()});
}

}  // namespace pomona::fleet
