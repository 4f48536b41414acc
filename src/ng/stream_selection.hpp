// Decides which m= lines of an SDP the relay carries, and on which pair of legs (docs/opaque-streams.md).
#pragma once

#include "ng/options.hpp"
#include "sdp/description.hpp"

namespace pomona::ng {

// Call.legs, then Call.extra_legs.
using Legs = google::protobuf::RepeatedPtrField<proto::Leg>;

// Why a call cannot have each kind of opaque stream. A reason is empty if it can.
struct OpaqueRestrictions {
  OpaqueRestrictions(const proto::Call& call, const Options& options, bool group_admits_opaque_streams);

  std::string_view find_reason(const proto::OpaqueStream& stream) const;

  std::string_view any_stream;
  // Includes `any_stream`.
  std::string_view audio;
  std::string_view srtp;
};

// Fails for an address to which the relay must never send.
Result<> validate_endpoints(const proto::Media& media);

// These set description.audio and description.opaque_streams. They fail if streams are enabled, and those that remain
// are not enough for a call.

// A stream that `current_legs` carry keeps its pair, unless plain audio needs the first one.
Result<> select_offered_streams(sdp::Description& description, const Legs& current_legs,
                                const OpaqueRestrictions& restrictions);
Result<> select_answered_streams(sdp::Description& description, const proto::Offer& offer);
// For an answer whose offer is no longer stored. `current_legs` are the result of an earlier answer.
Result<> select_repeated_streams(sdp::Description& description, const Legs& current_legs,
                                 const OpaqueRestrictions& restrictions);

// Returns the stream of the first pair, which is `audio` unless it is opaque.
const proto::Media& get_first_stream(const proto::Media& audio, const sdp::Streams& opaque_streams);

// Returns nullptr if that pair has no opaque stream.
const proto::Media* find_stream(const sdp::Streams& streams, std::uint32_t pair_index);

// Returns whether a stream before `stream`, which is one of `opaque_streams`, has the same endpoint.
bool repeats_endpoint(const proto::Media& stream, const proto::Media& audio, const sdp::Streams& opaque_streams);

}  // namespace pomona::ng
