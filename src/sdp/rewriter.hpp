#pragma once

#include <string>

#include "sdp/description.hpp"

namespace pomona::sdp {

// Returns `description` with the endpoint, codecs, direction and rtcp_mux of `audio`. Other streams are disabled.
// Attributes that describe the sender's own transport (ICE, keys, SSRCs) are removed; all other lines are kept.
std::string rewrite_description(const Description& description, const proto::Media& audio, bool replaces_origin);

}  // namespace pomona::sdp
