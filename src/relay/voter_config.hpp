#pragma once

#include "config/reader.hpp"
#include "failover/config.hpp"

namespace pomona::relay {

// Appends the [[witnesses]] of a relay's configuration file to `voters`.
void read_witnesses(const config::Table& root, std::vector<failover::VoterAddress>& voters);

}  // namespace pomona::relay
