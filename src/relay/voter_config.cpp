#include "relay/voter_config.hpp"

#include <algorithm>

namespace pomona::relay {

void read_witnesses(const config::Table& root, std::vector<failover::VoterAddress>& voters) {
  using config::kRequired;
  using failover::VoterAddress;
  const std::vector<config::Table> tables = root.get_tables("witnesses");
  if (tables.size() > failover::kMaxWitnessCount) {
    root.report_error("witnesses",
                      fmt::format("expected at most {}, got {}", failover::kMaxWitnessCount, tables.size()));
  }
  for (const config::Table& table : tables) {
    const auto number = table.get_integer<std::uint8_t>("id", kRequired);
    VoterAddress witness{failover::make_witness_id(number), table.get_parsed("address", kRequired, parse_endpoint)};
    if (table.contains("media_address")) witness.media = table.get_parsed("media_address", kRequired, parse_endpoint);
    if (std::ranges::count(voters, witness.id, &VoterAddress::id) != 0) {
      table.report_error("id", fmt::format("{} is the id of another witness", number));
    }
    if (std::ranges::count(voters, witness.control, &VoterAddress::control) != 0) {
      table.report_error("address", fmt::format("{} belongs to another voter", to_string(witness.control)));
    }
    if (witness.media && std::ranges::count(voters, witness.media, &VoterAddress::media) != 0) {
      table.report_error("media_address", fmt::format("{} belongs to another voter", to_string(*witness.media)));
    }
    voters.push_back(witness);
  }
}

}  // namespace pomona::relay
