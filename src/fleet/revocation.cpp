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

// Returns the leg that has `endpoint` under a claim up to `number`.
std::optional<Holder> find_covered_holder(const Context& context, Endpoint endpoint, rules::ClaimNumber number) {
  const std::optional<Holder> holder = context.find_holder(endpoint);
  if (!holder) return std::nullopt;
  const std::optional<rules::ClaimNumber> own_number = context.claims.find_own_number(endpoint);
  return (own_number ? *own_number <= number : !holder->leg.is_claim_pending) ? holder : std::nullopt;
}

}  // namespace

void handle_revocation(Context& context, Claimant& claimant, GroupId sender, const Message& request) {
  const std::optional<rules::Claim> claim = find_holder(request);
  if (!claim || claim->group != context.settings.group) return;
  const Endpoint endpoint = get_endpoint(request);
  const std::optional<Holder> holder = find_covered_holder(context, endpoint, claim->number);
  std::optional<Message::Type> type = Message::REVOKED;
  if (holder) {
    type = compare_claims(request, {get_endpoint_use(holder->leg, endpoint), holder->rule.get_request_order()});
    if (type == Message::KEPT) type = challenge_leg(context, holder->leg, request);
  }
  for (const Claimant::Contender& contender : claimant.list_contenders(endpoint, claim->number)) {
    if (type == Message::REVOKED) type = compare_claims(request, contender);
  }
  if (!type) return;
  // The claimant's SBC may use the endpoint as soon as its request is answered.
  if (type == Message::KEPT && request.mode() == proto::CLAIM_MODE_CHALLENGE) {
    return context.outbox.add_when_silent(sender, make_reply(request, *type));
  }
  if (type != Message::REVOKED) return context.outbox.add_after_commit(sender, make_reply(request, *type));

  if (holder) context.detach_holder(endpoint);
  claimant.cancel_contenders(endpoint, claim->number);
  context.erase_claim(endpoint, *claim);
  check_invariant(!find_covered_holder(context, endpoint, claim->number), "no leg sends under a revoked claim");
  context.outbox.add_when_silent(sender, make_reply(request, Message::REVOKED));
}

}  // namespace pomona::fleet
