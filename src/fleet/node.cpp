#include "fleet/node.hpp"

#include "fleet/registers.hpp"
#include "fleet/revocation.hpp"

namespace pomona::fleet {

Result<> Node::handle_datagram(Bytes body) {
  if (Result<> result = parse_datagram(body, datagram_); !result) return result;
  if (datagram_.receiver_group() != to_underlying(context_.settings.group)) {
    return make_error("group {} has this group's address in its entry for group {}", datagram_.sender_group(),
                      datagram_.receiver_group());
  }
  if (!membership_.handle_header(datagram_)) return {};
  for (const Message& message : datagram_.messages()) {
    dispatch_message(static_cast<GroupId>(datagram_.sender_group()), message);
  }
  return {};
}

void Node::detach_silent_leg(LegSlot slot, Ssrc ssrc, Endpoint endpoint) {
  const rules::Rule* rule = context_.table.find_rule(slot);
  if (rule != nullptr && rule->get_leg(slot).ssrc == ssrc) context_.detach_holder(slot, endpoint);
}

// The callers and the pending legs may remain from before the last other group left.
void Node::poll(bool has_lease) {
  if (context_.claims.has_other_groups()) {
    if (has_lease) membership_.send_due_pings();
    synchronizer_.send_due_requests();
    repeater_.continue_pass();
  }
  claimant_.resume_callers();
  pending_legs_.start_claims();
}

void Node::finish_entry(std::span<const Endpoint> released_endpoints) {
  if (context_.claims.has_other_groups()) claimant_.release_endpoints(released_endpoints);
  context_.outbox.finish_entry();
}

void Node::send_messages(rules::Revision committed_revision) {
  if (context_.claims.has_other_groups()) context_.outbox.send_messages(committed_revision);
}

void Node::dispatch_message(GroupId sender, const Message& message) {
  switch (message.type()) {
    case Message::CLAIM:
      return handle_claim(context_, sender, message);
    case Message::RELEASE:
      return handle_release(context_, sender, message);
    case Message::REVOKE:
      return handle_revocation(context_, claimant_, sender, message);
    case Message::GRANTED:
    case Message::HELD:
    case Message::UNAVAILABLE:
    case Message::REVOKED:
    case Message::KEPT:
    case Message::REFUSED:
    case Message::DRAINING:
      return claimant_.handle_reply(sender, message);
    case Message::CONFIRM:
    case Message::REPEAT:
      return repeater_.handle_request(sender, message);
    case Message::CONFIRMED:
    case Message::REPEATED:
      return synchronizer_.handle_reply(sender, message);
    case Message::OPEN_RANGE:
      return synchronizer_.handle_open_range(message);
    default:
      // A later release has defined it.
      return;
  }
}

}  // namespace pomona::fleet
