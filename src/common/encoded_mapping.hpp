#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

namespace pomona {

// A leg's anchors and checkpoint, as encoded by src/continuity. The rule table replicates it without reading it.
// Empty until the leg's first anchor.
using EncodedMapping = boost::container::static_vector<std::uint8_t, 120>;

}  // namespace pomona
