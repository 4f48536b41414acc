#pragma once

#include <string>

#include "sdp/description.hpp"

namespace pomona::sdp {

struct OriginChanges {
  bool replaces_address = false;
  std::optional<std::uint64_t> version;
};

// Returns `description` with the endpoint, profile, codecs, direction and rtcp_mux of `audio`, and its ptime if it has
// one. Other streams are disabled. Attributes that describe the sender's own transport (ICE, keys, SSRCs) are removed;
// all other lines are kept.
std::string rewrite_description(const Description& description, const proto::Media& audio, const OriginChanges& origin);

}  // namespace pomona::sdp
