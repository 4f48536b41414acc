#include "failover/heartbeat.hpp"

namespace pomona::failover {

Result<> check_feature_level(const Heartbeat& heartbeat, const std::optional<View>& view) {
  if (!view || heartbeat.feature_level >= view->feature_level) return {};
  return make_error("{} has feature level {}, but group {} has reached level {}; upgrade it",
                    format_voter_name(heartbeat.sender), to_underlying(heartbeat.feature_level),
                    to_underlying(heartbeat.group), to_underlying(view->feature_level));
}

}  // namespace pomona::failover
