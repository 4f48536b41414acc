// One offer/answer exchange (RFC 3264) with the relay in the middle. Each side receives the formats of its own SDP, and
// sends those of the SDP that the relay gave it.
#pragma once

#include "ng/codec_selection.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

struct NegotiatedOffer {
  proto::Offer offer;
  // The stream to offer to the other side, without an endpoint.
  proto::Media forwarded;
};

Result<NegotiatedOffer> negotiate_offer(const proto::Media& media, const Options& options,
                                        const std::optional<CurrentLegs>& legs);

const sdp::Codecs& get_forwarded_codecs(const proto::Offer& offer);

// Returns whether the options of `offer` let its answer choose formats or a ptime that only an engine can bridge.
bool may_need_conversion(const proto::Offer& offer);

// Adds the transcodings that an answer can cause to `conversion`. `offer` must not be disabled.
void add_possible_conversion(const proto::Offer& offer, proto::Conversion& conversion);

// Returns whether any answer to the forwarded form of `offer` is also one to the original.
bool is_end_to_end(const proto::Offer& offer);

// Returns the offerer's leg for the time until the first answer.
proto::Leg make_unanswered_leg(const proto::Offer& offer);

struct Agreement {
  proto::Leg offerer_leg;
  proto::Leg answerer_leg;
  // The stream to answer the offerer with, without an endpoint.
  proto::Media forwarded_answer;
};

// `offer` and `answer` must not be disabled.
Agreement negotiate_answer(const proto::Offer& offer, const proto::Media& answer, const Options& options);

// Handles an `answer` whose offer is no longer stored. The forwarded answer agrees with the offerer's present leg.
Result<Agreement> negotiate_repeated_answer(const CurrentLegs& legs, const proto::Media& answer,
                                            const Options& options);

}  // namespace pomona::ng
