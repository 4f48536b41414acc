#include "fleet/context.hpp"

namespace pomona::fleet {

Context::Context(Host& node_host, Settings node_settings, Epoch epoch)
    : host(node_host), settings(std::move(node_settings)), last_number_(rules::get_first_revision(epoch)) {}

// A leg that does not share its endpoint is its only holder.
std::optional<Holder> Context::find_holder(Endpoint endpoint) const {
  const std::span<const LegSlot> slots = table.find_endpoint_holders(endpoint);
  if (slots.empty()) return std::nullopt;
  const rules::Rule& rule = *table.find_rule(slots.front());
  const rules::Leg& leg = rule.get_leg(slots.front());
  return leg.shares_endpoint ? std::nullopt : std::optional(Holder{rule, leg});
}

void Context::set_claim(Endpoint endpoint, rules::Claim claim) {
  host.execute_command(
      [&](proto::Command& command) { rules::encode_claim(endpoint, claim, *command.mutable_set_claim()); });
}

void Context::erase_claim(Endpoint endpoint, rules::Claim claim) {
  if (const auto entry = claims.find_claim(endpoint); entry && claim.covers(*entry)) set_claim(endpoint, {});
}

void Context::detach_holder(Endpoint endpoint) {
  const std::optional<Holder> holder = find_holder(endpoint);
  if (!holder) return;
  const bool is_rtp = holder->leg.remote == endpoint;
  if (is_rtp) host.report_detached_call(holder->rule);
  host.execute_command([&](proto::Command& command) {
    const std::uint32_t slot = to_underlying(holder->leg.slot);
    is_rtp ? command.set_detach_leg(slot) : command.set_detach_rtcp(slot);
  });
}

}  // namespace pomona::fleet
