#include "guard/guard_config.hpp"

#include <net/if.h>

#include "common/virtual_endpoint_space.hpp"

namespace pomona::guard {
namespace {

constexpr std::uint32_t kMaxAddressCount = 4096;

Result<std::string> parse_interface_name(std::string_view text) {
  if (!text.empty() && text.size() < IFNAMSIZ) return std::string(text);
  return make_error("expected an interface name of 1 to {} characters, got {:?}", IFNAMSIZ - 1, text);
}

GuardedGroup read_group(const config::Table& table, const std::vector<GuardedGroup>& earlier_groups) {
  const GroupId id{table.get_integer<std::uint16_t>("id", config::kRequired)};
  const AddressRange addresses{
      table.get_parsed("first_address", config::kRequired, parse_ipv4_address),
      table.get_integer<std::uint32_t>("address_count", VirtualEndpointSpace{}.address_count, {1, kMaxAddressCount})};
  for (const auto& [other_id, other_addresses] : earlier_groups) {
    if (other_id == id) table.report_error("id", fmt::format("group {} is listed twice", to_underlying(id)));
    if (other_addresses.contains(addresses.first_address) || addresses.contains(other_addresses.first_address)) {
      table.report_error("first_address", fmt::format("the addresses from {} overlap those of group {}",
                                                      to_string(addresses.first_address), to_underlying(other_id)));
    }
  }
  return {id, addresses};
}

}  // namespace

GuardConfig read_guard_config(const config::Table& root) {
  GuardConfig guard{.interfaces = root.get_parsed_list("interfaces", parse_interface_name)};
  if (guard.interfaces.empty()) root.report_error("interfaces", "expected at least one interface");
  for (const config::Table& table : root.get_tables("groups")) guard.groups.push_back(read_group(table, guard.groups));
  if (guard.groups.empty()) root.report_error("groups", "expected at least one group");
  if (root.contains("state_file")) guard.state_file = root.get_path("state_file");
  const bool allows_unverified_tags = root.get_boolean("allow_unverified_tags", false);
  if (root.contains("secret_file")) {
    guard.cluster_secret = config::read_cluster_secret(root);
  } else if (!allows_unverified_tags) {
    root.report_error(
        "secret_file",
        "missing, so one forged announcement could block a group; name the relays' cluster secret, or set "
        "allow_unverified_tags = true");
  }
  return guard;
}

}  // namespace pomona::guard
