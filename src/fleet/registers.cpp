#include "fleet/registers.hpp"

namespace pomona::fleet {
namespace {

// A leg from before this group exchanged claims has no entry.
std::optional<rules::Claim> read_register(const Context& context, Endpoint endpoint) {
  if (const std::optional<rules::Claim> claim = context.claims.find_claim(endpoint)) return claim;
  const std::optional<Holder> holder = context.find_holder(endpoint);
  return holder && !holder->leg.is_claim_pending ? std::optional(rules::Claim{context.settings.group, 0})
                                                 : std::nullopt;
}

}  // namespace

void handle_claim(Context& context, GroupId sender, const Message& request) {
  const Endpoint endpoint = get_endpoint(request);
  const std::optional<rules::ClaimTable::Home> home = context.claims.find_home(endpoint.address);
  const bool is_open = home && home->is_open && !context.claims.get_fleet().was_alone();
  if (!home || home->group != context.settings.group || (!is_open && !request.is_repetition())) {
    return context.outbox.get_writer().add_message(sender, make_reply(request, Message::UNAVAILABLE));
  }
  const rules::Claim claim{sender, request.number()};
  const std::optional<rules::Claim> holder = read_register(context, endpoint);
  const std::optional<rules::Claim> revoked_claim = find_holder(request);
  // The revocation of one of this group's own claims has already erased it.
  const bool is_revoked = holder && holder->group != home->group && revoked_claim && revoked_claim->covers(*holder);
  if (holder && holder->group != sender && !is_revoked) {
    Message reply = make_reply(request, Message::HELD);
    set_holder(reply, *holder);
    return context.outbox.add_after_commit(sender, std::move(reply));
  }
  if (!holder || !holder->covers(claim)) context.set_claim(endpoint, claim);
  context.outbox.add_when_silent(sender, make_reply(request, Message::GRANTED));
}

void handle_release(Context& context, GroupId sender, const Message& release) {
  context.erase_claim(get_endpoint(release), {sender, release.number()});
}

}  // namespace pomona::fleet
