#pragma once

#include <array>
#include <string>

#include "sdp/description.hpp"

namespace pomona::sdp {

struct OriginChanges {
  bool replaces_address = false;
  std::optional<std::uint64_t> version;
};

// By Media.pair_index. The first also has the address of the session.
using LocalEndpoints = std::array<Endpoint, kMaxStreamCount>;

// Returns `description` with `endpoints`. Its plain audio gets the profile, codecs, direction and rtcp_mux of `audio`,
// and its ptime if it has one. Streams that are not selected are disabled. Attributes that describe the sender's own
// transport, such as ICE, are removed. So are the keys and SSRCs of plain audio. All other lines are kept.
std::string rewrite_description(const Description& description, const proto::Media& audio,
                                const LocalEndpoints& endpoints, const OriginChanges& origin);

}  // namespace pomona::sdp
