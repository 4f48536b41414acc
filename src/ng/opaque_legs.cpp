#include "ng/opaque_legs.hpp"

#include "api/call_validation.hpp"
#include "common/call_legs.hpp"
#include "common/media_controls.hpp"

namespace pomona::ng {
namespace {

// `stream` describes both legs of the pair, and `media` is that of the leg's own party.
proto::Leg make_opaque_leg(const proto::Media& stream, const proto::Media& media, bool rtcp_mux) {
  proto::Leg leg = sdp::make_leg(media, rtcp_mux);
  *leg.mutable_opaque() = stream.opaque();
  leg.set_line_index(stream.line_index());
  return leg;
}

// The audio that follows a fax is then negotiated as in any other re-offer.
void keep_formats(const proto::Leg& previous, proto::Leg& leg) {
  if (!previous.has_codec() || is_opaque_audio(leg)) return;
  *leg.mutable_codec() = previous.codec();
  *leg.mutable_other_codecs() = previous.other_codecs();
  *leg.mutable_sent_codecs() = previous.sent_codecs();
  leg.set_dtmf_payload_type(previous.dtmf_payload_type());
  leg.set_ptime_ms(previous.ptime_ms());
  leg.set_sent_ptime_ms(previous.sent_ptime_ms());
}

void replace_opaque_leg(proto::Leg& leg, const proto::Media& stream, const proto::Media& media, bool rtcp_mux) {
  proto::Leg replacement = make_opaque_leg(stream, media, rtcp_mux);
  keep_formats(leg, replacement);
  replace_leg(leg, std::move(replacement), media);
}

int get_leg_index(const proto::Media& stream, int party_index) {
  return 2 * static_cast<int>(stream.pair_index()) + party_index;
}

}  // namespace

void replace_leg(proto::Leg& leg, proto::Leg replacement, const proto::Media& media) {
  if (!replacement.has_remote() && leg.remote().port() == media.endpoint().port()) {
    replacement.set_allocated_remote(leg.release_remote());
    replacement.set_allocated_remote_rtcp(leg.release_remote_rtcp());
  }
  leg = std::move(replacement);
}

void assign_unanswered_legs(proto::Call& call, const proto::Offer& offer, int offerer_index) {
  for (proto::Leg& leg : *call.mutable_extra_legs()) leg.Clear();
  for (const proto::Media& stream : offer.opaque_media()) {
    const int index = get_leg_index(stream, offerer_index);
    proto::Leg leg = make_opaque_leg(stream, stream, stream.rtcp_mux());
    const bool is_alternative = repeats_endpoint(stream, offer.media(), offer.opaque_media());
    get_mutable_leg(call, index) = leg;
    leg.clear_remote();
    leg.clear_remote_rtcp();
    if (is_alternative) get_mutable_leg(call, index) = leg;
    get_mutable_leg(call, index ^ 1) = std::move(leg);
  }
  stop_playing_if_opaque(call);
}

void assign_answered_legs(Legs& legs, const proto::Offer& offer, const sdp::Streams& answer, int answerer_index) {
  for (int index = kFirstExtraLegIndex; index < legs.size(); ++index) {
    if (find_stream(answer, index / 2) == nullptr) legs[index].Clear();
  }
  for (const proto::Media& answered : answer) {
    const proto::Media* stream = find_stream(offer.opaque_media(), answered.pair_index());
    const proto::Media& offered = stream != nullptr ? *stream : offer.media();
    const bool rtcp_mux = offered.rtcp_mux() && answered.rtcp_mux();
    const int index = get_leg_index(answered, answerer_index);
    while (legs.size() <= (index | 1)) legs.Add();
    replace_opaque_leg(legs[index], answered, answered, rtcp_mux);
    replace_opaque_leg(legs[index ^ 1], answered, offered, rtcp_mux);
  }
}

bool revise_answered_legs(Legs& legs, const sdp::Streams& answer, int answerer_index) {
  bool is_changed = false;
  for (const proto::Media& stream : answer) {
    const int index = get_leg_index(stream, answerer_index);
    if (index >= legs.size() || legs[index].opaque().media_type() != stream.opaque().media_type()) continue;
    const proto::Leg previous = legs[index];
    replace_opaque_leg(legs[index], stream, stream, previous.rtcp_mux());
    is_changed |= to_endpoint(previous.remote()) != to_endpoint(legs[index].remote()) ||
                  previous.direction() != legs[index].direction();
  }
  return is_changed;
}

bool awaits_opaque_audio(const proto::Dialog& dialog, bool is_ringing) {
  const auto has_opaque_audio = [](const proto::Offer& offer) {
    return offer.forwards_keys() || std::ranges::any_of(offer.opaque_media(), [](const proto::Media& stream) {
             return stream.opaque().media_type() == "audio";
           });
  };
  const auto is_open_request = [&](const proto::Request& request) {
    using proto::Request;
    const Request::Phase phase = request.phase();
    // Another fork can answer a first INVITE that an UPDATE has superseded in this dialog.
    return has_opaque_audio(request.offer()) &&
           (phase == Request::OFFERED || phase == Request::EARLY_ANSWERED || phase == Request::LATE_OFFERED ||
            phase == Request::LATE_ACCEPTED || (phase == Request::SUPERSEDED && is_ringing));
  };
  const auto has_open_offer = [&](const proto::Party& party) {
    using proto::OfferTransaction;
    const OfferTransaction::State state = party.transaction().state();
    return has_opaque_audio(party.transaction().offer()) &&
           (state == OfferTransaction::INITIAL || state == OfferTransaction::PENDING ||
            (state == OfferTransaction::ANSWERED && is_ringing));
  };
  return std::ranges::any_of(dialog.requests(), is_open_request) ||
         std::ranges::any_of(dialog.parties(), has_open_offer);
}

void stop_playing_if_opaque(proto::Call& call) {
  if (!call.has_controls() || !api::is_first_stream_opaque(call)) return;
  for (proto::LegControls& leg : *call.mutable_controls()->mutable_legs()) {
    leg.clear_playback();
    leg.clear_digits();
  }
  normalize_controls(call);
}

}  // namespace pomona::ng
