// Redundant audio (RFC 2198), of which the engine knows nothing.
#pragma once

#include <optional>
#include <set>

#include "agent/backend.hpp"
#include "common/bytes.hpp"
#include "common/payload_formats.hpp"

namespace pomona::agent {

using PayloadTypes = std::set<std::uint8_t>;

inline bool is_redundancy(const PayloadFormat& format) { return equals_ignoring_case(format.name, "red"); }

// Returns a party's payload types of `red` that cannot pass unchanged: the call is transcoded, or the other party lacks
// the format, or has other payload types for its blocks.
PayloadTypes list_unwrapped_types(const CallRequest& request, std::size_t sender_index);

// If `packet` is valid RTP with one of `types`, returns the packet that its primary block would have been alone.
std::optional<std::vector<std::uint8_t>> unwrap_redundancy(Bytes packet, const PayloadTypes& types);

}  // namespace pomona::agent
