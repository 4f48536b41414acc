// One offer/answer exchange (RFC 3264) with the relay in the middle: which codecs and options each side gets.
#pragma once

#include "ng/command.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

// Applies the options of `command` to offer.media, completes `offer`, and returns the stream to offer to the other
// side, without an endpoint. `transcoded_codec` is the codec that the other side already gets by transcoding, or
// nullptr.
Result<proto::Media> negotiate_offer(const Command& command, const proto::Codec* transcoded_codec, proto::Offer& offer);

struct Agreement {
  proto::Leg offerer_leg;
  proto::Leg answerer_leg;
  // The stream to answer the offerer with, without an endpoint.
  proto::Media forwarded_answer;
};

// `offer` and `answer` must not be disabled.
Agreement negotiate_answer(const proto::Offer& offer, proto::Media answer);

// Returns the stream to forward for an `answer` whose offer is no longer stored. It agrees with `offerer_leg`.
proto::Media describe_repeated_answer(const proto::Leg& offerer_leg, proto::Media answer);

// Returns the leg toward the sender of `media`, with the first voice codec of `codecs` as its codec.
proto::Leg make_leg(const proto::Media& media, const google::protobuf::RepeatedPtrField<proto::Codec>& codecs,
                    bool rtcp_mux);

}  // namespace pomona::ng
