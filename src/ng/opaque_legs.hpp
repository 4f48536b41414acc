// The legs that result from the opaque streams of an offer and its answer.
#pragma once

#include "ng/stream_selection.hpp"

namespace pomona::ng {

// A side that holds with address 0.0.0.0 and its old port still owns its endpoint, and may send music or RTCP from it.
void replace_leg(proto::Leg& leg, proto::Leg replacement, const proto::Media& media);

// Gives `call` the legs of the opaque streams of `offer`, for the time until its answer. Only the offerer's have
// endpoints.
void assign_unanswered_legs(proto::Call& call, const proto::Offer& offer, int offerer_index);

// Gives `legs` the streams of `answer`, and empties the other extra pairs.
void assign_answered_legs(Legs& legs, const proto::Offer& offer, const sdp::Streams& answer, int answerer_index);

// Moves the answerer's legs of those streams that are opaque already. Returns whether one has changed.
bool revise_answered_legs(Legs& legs, const sdp::Streams& answer, int answerer_index);

// Returns whether an offer of `dialog` can still get an answer that makes audio opaque.
bool awaits_opaque_audio(const proto::Dialog& dialog, bool is_ringing);

// Ends the playbacks and queued digits of `call` if its first stream is opaque.
void stop_playing_if_opaque(proto::Call& call);

}  // namespace pomona::ng
