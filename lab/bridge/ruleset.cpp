#include "lab/bridge/ruleset.hpp"

#include <algorithm>

#include "lab/cluster/kernel_network.hpp"

namespace pomona::lab {
namespace {

std::string format_port_match(std::string_view key, const std::optional<MacAddress>& host_address) {
  return host_address ? fmt::format("{} {} ", key, get_bridge_port_name(*host_address)) : "";
}

// Creating the table first makes the deletion succeed the first time too.
std::string format_table_replacement(std::string_view family, std::uint32_t group, std::string_view chain) {
  std::string text = fmt::format("table {0} group{1}\ndelete table {0} group{1}\n", family, group);
  if (!chain.empty()) text += fmt::format("table {} group{} {{\nchain faults {{\n{}}}\n}}\n", family, group, chain);
  return text;
}

std::string format_mark_map(const ClusterPlan& plan, std::uint32_t group) {
  const std::vector<MacAddress> hosts = list_bridge_hosts(plan);
  const auto is_relay = [&](const MacAddress& host) {
    return std::ranges::count(plan.groups[group].relays, host, &RelayPlan::mac_address) > 0;
  };
  std::vector<std::string> elements;
  for (std::uint32_t ingress = 0; ingress < hosts.size(); ++ingress) {
    for (std::uint32_t egress = 0; egress < hosts.size(); ++egress) {
      if (!is_relay(hosts[ingress]) && !is_relay(hosts[egress])) continue;
      elements.push_back(fmt::format("{} . {} : {}", get_bridge_port_name(hosts[ingress]),
                                     get_bridge_port_name(hosts[egress]),
                                     RedirectMark{group, ingress, egress}.encode_value()));
    }
  }
  return fmt::format("{{ {} }}", fmt::join(elements, ", "));
}

}  // namespace

std::string format_ruleset(const ClusterPlan& plan, std::uint32_t group, const std::vector<LinkRule>& cut_rules,
                           const LinkSet& redirected_links, std::string_view redirect_interface) {
  std::vector<std::string> ports;
  std::vector<std::string> relay_ports;
  for (const MacAddress& address : list_bridge_hosts(plan)) ports.push_back(get_bridge_port_name(address));
  for (const RelayPlan& relay : plan.groups[group].relays)
    relay_ports.push_back(get_bridge_port_name(relay.mac_address));

  std::string forward_chain;
  const auto add_rule = [&](const LinkSet::value_type& link, std::string_view statement) {
    if (forward_chain.empty()) forward_chain = "type filter hook forward priority 0;\n";
    // All groups share the bridge. A link belongs to this group if one of its relays is at either end.
    for (const std::string_view key : {"iifname", "oifname"}) {
      forward_chain +=
          fmt::format("{} {{ {} }} {}{}{}\n", key, fmt::join(relay_ports, ", "),
                      format_port_match("iifname", link.first), format_port_match("oifname", link.second), statement);
    }
  };
  for (const LinkRule& rule : cut_rules)
    add_rule({rule.source, rule.destination}, rule.is_arp_only ? "ether type arp drop" : "drop");
  const std::string marks = redirected_links.empty() ? "" : format_mark_map(plan, group);
  for (const auto& link : redirected_links) {
    add_rule(link, "ether daddr != ff:ff:ff:ff:ff:ff meta mark set iifname . oifname map " + marks);
  }
  const std::string egress_chain =
      redirected_links.empty()
          ? ""
          : fmt::format("type filter hook egress devices = {{ {} }} priority 0;\nmeta mark {}-{} fwd to {:?}\n",
                        fmt::join(ports, ", "), RedirectMark{group}.encode_value(),
                        RedirectMark{group + 1}.encode_value() - 1, redirect_interface);
  return format_table_replacement("bridge", group, forward_chain) +
         format_table_replacement("netdev", group, egress_chain);
}

}  // namespace pomona::lab
