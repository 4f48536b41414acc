// Applies a proxy's codec options to the formats of an SDP.
#pragma once

#include "ng/options.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::ng {

// The legs of the dialog in which a re-offer is made.
struct CurrentLegs {
  const proto::Leg& offerer;
  const proto::Leg& answerer;
};

// Removes the formats that `removals` name and `options` do not exempt.
void remove_codecs(sdp::Codecs& codecs, const std::vector<CodecOption>& removals, const CodecOptions& options);

// Moves the formats that options.offered names to the front.
void reorder_codecs(sdp::Codecs& codecs, const CodecOptions& options);

// Returns the first voice codec that options.accepted names.
std::optional<std::uint32_t> find_accepted_payload_type(const sdp::Codecs& codecs, const CodecOptions& options);

// Returns the formats to offer to the other side, given the `received` ones.
Result<sdp::Codecs> select_forwarded_codecs(const sdp::Codecs& received, const CodecOptions& options,
                                            const std::optional<CurrentLegs>& legs);

}  // namespace pomona::ng
