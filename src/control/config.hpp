#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/feature_level.hpp"
#include "common/virtual_endpoint_space.hpp"
#include "placement/capacity_plan.hpp"
#include "placement/health_monitor.hpp"
#include "replication/config.hpp"

#include "common/cluster_secret.hpp"
#include "common/group_prefix.hpp"
#include "control/sbc_limit.hpp"

namespace pomona::control {

struct Config {
  // Names this relay and its group.
  replication::Config replication;
  // The cluster secret, which makes pin tokens unpredictable.
  ClusterSecret secret;
  Ipv4Address media_address{};
  VirtualEndpointSpace virtual_endpoints;
  // Of this group and of the others.
  std::vector<GroupPrefix> group_prefixes;
  // The first virtual IP of each group. If it is empty, groups exchange no claims.
  std::map<GroupId, Ipv4Address> group_addresses;

  // The longest time that a packet may take from the relay to an SBC.
  Duration drain_interval = 100ms;
  std::chrono::seconds port_quarantine = 4s;
  // The longest time that a request may be delayed or retried. 32 s is SIP's transaction timeout.
  std::chrono::seconds tombstone_lifetime = 32s;
  // How long a new call waits for a standby, or for an engine that may return, before it is refused.
  Duration admission_timeout = 500ms;

  // A bridge that needs no service gets no engine. Turn it off only if every call must pass an engine, which costs
  // over ten times the CPU time. See journal/direct-calls.md.
  bool allows_direct_calls = true;

  // The packets per second that a relay can forward, as RuleTable::get_packet_rate counts them. 0: no limit.
  std::uint64_t max_packet_rate = 0;
  // The share of the busiest forwarding CPU up to which ordinary setups are admitted. 0: no limit.
  std::uint32_t max_packet_load_percent = 85;
  std::vector<SbcLimit> sbc_limits;

  std::chrono::seconds idle_timeout = 60s;
  // Applies instead while a call is on hold or has a leg that is not yet signaled.
  std::chrono::seconds hold_timeout = 3600s;

  placement::ReservePolicy reserve_policy = placement::ReservePolicy::largest_engine;
  placement::HealthConfig engine_health;

  // For a silent call that awaits its answer. The default of 240 s exceeds the 180 s of RFC 3261's Timer C.
  std::chrono::seconds get_answer_timeout() const { return std::min(4 * idle_timeout, hold_timeout); }
  bool admits_direct_calls(FeatureLevel level) const {
    return allows_direct_calls && level >= FeatureLevel::release_0_3;
  }
};

}  // namespace pomona::control
