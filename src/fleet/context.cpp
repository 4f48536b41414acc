#include "fleet/context.hpp"

namespace pomona::fleet {

Context::Context(Host& node_host, Settings node_settings, Epoch epoch)
    : host(node_host), settings(std::move(node_settings)), last_number_(rules::get_first_revision(epoch)) {}

Holder Context::get_holder(LegSlot slot) const {
  const rules::Rule& rule = *table.find_rule(slot);
  return {rule, rule.get_leg(slot)};
}

void Context::record_claim(Endpoint endpoint, rules::Claim claim, bool is_shared) {
  if (const auto entry = claims.find_claim(endpoint, claim.group, is_shared); entry && entry->covers(claim)) return;
  host.execute_command(
      [&](proto::Command& command) { rules::encode_claim(endpoint, claim, is_shared, *command.mutable_set_claim()); });
}

void Context::erase_claims(Endpoint endpoint, rules::Claim claim, bool keeps_shared_claim) {
  for (const bool is_shared : {false, true}) {
    const std::optional<rules::Claim> entry = claims.find_claim(endpoint, claim.group, is_shared);
    if (!entry || !claim.covers(*entry) || (is_shared && keeps_shared_claim)) continue;
    host.execute_command([&](proto::Command& command) {
      rules::encode_claim(endpoint, {claim.group, 0}, is_shared, *command.mutable_set_claim());
    });
  }
}

void Context::detach_holder(LegSlot slot, Endpoint endpoint) {
  const auto [rule, leg] = get_holder(slot);
  if (std::ranges::count(leg.list_held_endpoints(), endpoint) == 0) return;
  const bool is_rtp = leg.remote == endpoint;
  if (is_rtp) host.report_detached_call(rule);
  host.execute_command([&](proto::Command& command) {
    is_rtp ? command.set_detach_leg(to_underlying(slot)) : command.set_detach_rtcp(to_underlying(slot));
  });
}

}  // namespace pomona::fleet
