// Applies a proxy's codec options to the formats of an SDP.
#pragma once

#include "ng/options.hpp"
#include "proto/signaling.pb.h"
#include "sdp/proto_conversion.hpp"

namespace pomona::ng {

// The legs of the dialog in which a re-offer is made.
struct CurrentLegs {
  const proto::Leg& offerer;
  const proto::Leg& answerer;
};

// Removes the formats that options.stripped names and no other option keeps.
void strip_codecs(sdp::Codecs& codecs, const CodecOptions& options);

// Moves the formats that options.offered names to the front.
void reorder_codecs(sdp::Codecs& codecs, const CodecOptions& options);

// Records the formats of `offer` that its sender gets even if the answer lacks them: the first voice codec that
// options.accepted or options.consumed names, and each telephone-event or CN format that they name explicitly.
void select_accepted_formats(proto::Offer& offer, const CodecOptions& options);

// Returns the quoted names in options.transcoded that cannot be added to an offer of `received`.
std::vector<std::string> list_unavailable_codecs(const sdp::Codecs& received, const CodecOptions& options);

// Returns the formats to offer to the other side, given the `received` ones.
Result<sdp::Codecs> select_forwarded_codecs(const sdp::Codecs& received, const CodecOptions& options,
                                            const std::optional<CurrentLegs>& legs);

}  // namespace pomona::ng
