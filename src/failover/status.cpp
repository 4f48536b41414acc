#include "failover/status.hpp"

namespace pomona::failover {

std::string_view to_string(VoterStage stage) {
  return std::array{"unreachable", "disk_failed", "joining", "voting"}.at(to_underlying(stage));
}

std::array<std::pair<std::string_view, bool>, 3> QuorumStatus::list_survived_failures() const {
  return {
      {{"active", survives_active}, {"any_host", survives_any_host}, {"control_network", survives_control_network}}};
}

}  // namespace pomona::failover
