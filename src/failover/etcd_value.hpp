#pragma once

#include <string_view>

#include "common/identifiers.hpp"
#include "common/result.hpp"

namespace pomona::failover {

// Returns the highest epoch that a group may have used, from the JSON that release 0.1.0 (version 1) or 0.2.0
// (version 2) keeps in etcd. Ignores the other keys.
Result<Epoch> decode_etcd_value(std::string_view text);

}  // namespace pomona::failover
