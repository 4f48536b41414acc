// Each direction of a leg has its own payload types, but an engine has one set per party. These functions relate them.
#pragma once

#include "agent/backend.hpp"
#include "agent/route.h"
#include "common/payload_formats.hpp"

namespace pomona::agent {

std::uint32_t get_ptime_ms(const Party& party);
bool contains_encoding(const Codecs& codecs, const PayloadFormat& format);

bool changes_ptime(const CallRequest& request);
// Returns whether the sender's digits can reach the receiver only as audio.
bool lacks_events(const Party& sender, const Party& receiver);
// Returns whether that is so, and a transcoder can convert them.
bool needs_tones(const Party& sender, const Party& receiver);
// Returns whether a transcoder must take the parties' events for different formats. It converts those to the clock rate
// of its encoder, but forwards equal ones at their own rate. It then has no events for a codec that it forwards.
bool needs_distinct_events(const CallRequest& request);
// Returns false if the engine can forward every payload of the call unchanged.
bool needs_transcoding(const CallRequest& request);
std::string format_transcoding_error(std::string_view source_name, std::string_view destination_name);
// Returns whether a transcoder must not learn of the common `codec`, whose frame size would change the ptime of the
// codecs that the parties prefer. restore_common_codecs then lets it pass.
bool is_hidden_codec(const Party& first, const Party& second, const PayloadFormat& codec);
// Returns the ptime in ms nearest to `receiver.ptime_ms` at which the engine can encode for `receiver`.
std::uint32_t select_encoder_ptime(const Party& receiver, const Party& sender);

// Both list each format once, and keep its payload type unless an earlier format has that.
// For a transcoded call: the encodings that `party` accepts or sends, with events at its codecs' clock rates.
EngineFormats list_party_formats(const Party& party);
// For any other call, and for both parties: the formats that either sends.
EngineFormats list_sent_formats(const CallRequest& request);

// Returns the formats that may bypass a transcoder, each with a payload type that neither party nor the engine uses.
EngineFormats list_opaque_formats(const CallRequest& request);

// rtpengine removes a codec that it cannot transcode from a transcoded call, but forwards a payload type that it does
// not know. Gives each such codec that one party sends and the other accepts an unused type. It drops known events
// beside such a codec, so the events get a second, opaque type. Does the same for the common codecs that must bypass
// the transcoder because of tones or distinct events.
void restore_common_codecs(const CallRequest& request, CallBinding& binding);

// Declares the codecs that will bypass the transcoder under dynamic types, so that their static types are free for
// that. A recording has the types of the engine's input, and its readers identify a static one without the metadata.
void reserve_static_payload_types(const CallRequest& request, CallBinding& binding);
// Lets the first party's events reach the recording, as undeclared types, if the second party receives nothing.
void restore_recorded_events(const CallRequest& request, CallBinding& binding);

// Fills the payload type tables of `route`. A type that was not negotiated passes unchanged, as it does through an
// engine, unless it has a meaning on the other side or the call is transcoded.
void map_payload_types(const Party& party, const EngineFormats& formats, PartyRoute& route);

}  // namespace pomona::agent
