#include "failover/config.hpp"

#include <algorithm>

namespace pomona::failover {

Result<> validate_config(const Config& config) {
  if (config.self.incarnation == Incarnation{}) return make_error("incarnation is 0");
  const std::size_t witness_count = std::ranges::count_if(config.voters, is_witness, &VoterAddress::id);
  if (witness_count > kMaxWitnessCount) {
    return make_error("witnesses has {} entries, the limit is {}", witness_count, kMaxWitnessCount);
  }
  if (const std::size_t peer_count = config.voters.size() - witness_count; peer_count >= kMaxRelayCount) {
    return make_error("peers has {} entries, the limit is {}", peer_count, kMaxRelayCount - 1);
  }
  for (const VoterAddress& voter : config.voters) {
    if (voter.id == to_voter_id(config.self.relay) ||
        std::ranges::count(config.voters, voter.id, &VoterAddress::id) > 1) {
      return make_error("{} is in the group twice", format_voter_name(voter.id));
    }
  }
  const auto [heartbeat_interval, lease_duration] = config.timers;
  if (heartbeat_interval <= Duration::zero() || lease_duration < 4 * heartbeat_interval) {
    return make_error("heartbeat_interval is {} ms, expected more than 0 and at most 1/4 of lease_duration ({} ms)",
                      to_milliseconds(heartbeat_interval), to_milliseconds(lease_duration));
  }
  return {};
}

}  // namespace pomona::failover
