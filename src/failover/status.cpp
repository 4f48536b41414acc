#include "failover/status.hpp"

#include <array>

namespace pomona::failover {

std::string_view to_string(Health health) {
  return std::array{"stalled", "no_media", "healthy"}.at(to_underlying(health));
}

}  // namespace pomona::failover
