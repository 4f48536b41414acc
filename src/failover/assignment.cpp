#include "failover/assignment.hpp"

#include <array>

namespace pomona::failover {

std::string_view to_string(Role role) { return std::array{"joining", "standby", "active"}.at(to_underlying(role)); }

}  // namespace pomona::failover
