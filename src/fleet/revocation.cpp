#include "fleet/revocation.hpp"

namespace pomona::fleet {
namespace {

// Returns REVOKED, KEPT or REFUSED.
Message::Type compare_claims(const Message& request, const Claimant::Contender& holder) {
  if (request.is_default_rtcp() && holder.use == EndpointUse::rtp) return Message::KEPT;
  if (!request.is_default_rtcp() && holder.use == EndpointUse::default_rtcp) return Message::REVOKED;
  const bool is_older =
      request.has_request_order() && holder.request_order && holder.request_order < request.request_order();
  if (request.mode() == proto::CLAIM_MODE_YIELD && is_older) return Message::REVOKED;
  if (request.mode() != proto::CLAIM_MODE_TAKE) return Message::KEPT;
  const bool is_newer = request.has_request_order() && holder.request_order > request.request_order();
  return is_newer ? Message::REFUSED : Message::REVOKED;
}

// Returns the reply for a `leg` that keeps its endpoint for now. Returns nothing if the leg's silence decides.
std::optional<Message::Type> challenge_leg(Context& context, const rules::Leg& leg, const Message& request) {
  const Endpoint endpoint = get_endpoint(request);
  const bool is_rtp = leg.remote == endpoint;
  if (request.is_default_rtcp() && is_rtp) return Message::KEPT;
  if (request.mode() == proto::CLAIM_MODE_IF_SILENT) {
    context.host.check_silence(leg, endpoint);
    return std::nullopt;
  }
  if (request.mode() != proto::CLAIM_MODE_CHALLENGE || !is_rtp) return Message::KEPT;
  // Such a leg could not confirm itself.
  if (leg.direction == proto::RECVONLY) return Message::REFUSED;
  if (leg.direction == proto::SENDRECV) context.host.challenge_leg(leg);
  return Message::KEPT;
}

// Returns the legs that have the endpoint of `request` under a claim up to `number`, and cannot share it with the
// claimant.
std::vector<LegSlot> list_covered_holders(const Context& context, const Message& request, rules::ClaimNumber number) {
  const Endpoint endpoint = get_endpoint(request);
  std::vector<LegSlot> slots;
  for (const LegSlot slot : context.table.find_endpoint_holders(endpoint)) {
    const rules::Leg& leg = context.get_holder(slot).leg;
    if (leg.shares_endpoint && request.is_shared()) break;
    const std::optional<rules::ClaimNumber> own_number = context.claims.find_own_number(endpoint, leg.shares_endpoint);
    if (own_number ? *own_number <= number : !leg.is_claim_pending) slots.push_back(slot);
  }
  return slots;
}

}  // namespace

void handle_revocation(Context& context, Claimant& claimant, GroupId sender, const Message& request) {
  const std::optional<rules::Claim> claim = find_holder(request);
  if (!claim || claim->group != context.settings.group) return;
  const Endpoint endpoint = get_endpoint(request);
  const std::vector<LegSlot> slots = list_covered_holders(context, request, claim->number);
  // As within a group, media selects no endpoint that several legs share.
  if (slots.size() > 1 && request.mode() == proto::CLAIM_MODE_IF_SILENT) {
    return context.outbox.add_after_commit(sender, make_reply(request, Message::KEPT));
  }
  std::optional<Message::Type> type = Message::REVOKED;
  for (const LegSlot slot : slots) {
    const auto [rule, leg] = context.get_holder(slot);
    std::optional<Message::Type> result =
        compare_claims(request, {get_endpoint_use(leg, endpoint), rule.get_request_order()});
    if (result == Message::KEPT) result = challenge_leg(context, leg, request);
    if (result != Message::REVOKED && type != Message::REFUSED) type = result;
  }
  for (const Claimant::Contender& contender : claimant.list_contenders(endpoint, claim->number, request.is_shared())) {
    if (type == Message::REVOKED) type = compare_claims(request, contender);
  }
  if (!type) return;
  // The claimant's SBC may use the endpoint as soon as its request is answered.
  if (type == Message::KEPT && request.mode() == proto::CLAIM_MODE_CHALLENGE) {
    return context.outbox.add_when_silent(sender, make_reply(request, *type));
  }
  if (type != Message::REVOKED) return context.outbox.add_after_commit(sender, make_reply(request, *type));

  for (const LegSlot slot : slots) context.detach_holder(slot, endpoint);
  claimant.cancel_contenders(endpoint, claim->number, request.is_shared());
  context.erase_claims(endpoint, *claim, /*keeps_shared_claim=*/request.is_shared());
  check_invariant(list_covered_holders(context, request, claim->number).empty(), "no leg sends under a revoked claim");
  context.outbox.add_when_silent(sender, make_reply(request, Message::REVOKED));
}

}  // namespace pomona::fleet
