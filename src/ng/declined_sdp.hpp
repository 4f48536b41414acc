#pragma once

#include <string>
#include <string_view>

namespace pomona::ng {

// Returns an SDP that has each m= line of `text` with port 0, its o= line, and no address for media. `text` may be
// malformed.
std::string make_declined_sdp(std::string_view text);

}  // namespace pomona::ng
