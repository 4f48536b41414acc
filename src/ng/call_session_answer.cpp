// The part of CallSession that applies answers.
#include "ng/call_session.hpp"
#include "ng/dialog_options.hpp"
#include "ng/endpoint_claims.hpp"
#include "ng/offer_transaction.hpp"
#include "ng/opaque_legs.hpp"
#include "ng/request_list.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

Result<Agreement> negotiate_with_legs(DialogMatch sender, sdp::Description& answer, const Options& options,
                                      const OpaqueRestrictions& restrictions) {
  if (!is_answered(*sender.dialog)) return make_error("sdp: the dialog has no offer that it could answer");
  const auto& legs = sender.dialog->legs();
  return select_repeated_streams(answer, legs, restrictions).and_then([&] {
    return negotiate_repeated_answer({legs[1 - sender.from_index], legs[sender.from_index]}, answer.audio, options);
  });
}

bool receives_codec(const proto::Leg& leg, const proto::Codec& codec) {
  const PayloadFormats formats(leg, LegDirection::to_sbc);
  const PayloadFormat* format = formats.find_payload_type(codec.payload_type());
  return format != nullptr && has_same_encoding(*format, codec);
}

Agreement negotiate_with_offer(const SipEvent& event, const proto::Media& answer, const Options& options) {
  const proto::Offer& offer = event.request.offer();
  if (!event.is_in_dialog) return negotiate_answer(offer, answer, options);
  return negotiate_answer(offer, answer, inherit_answer_options(options, offer, event.sender.get_from_party()));
}

}  // namespace

Result<ForwardedMedia> CallSession::apply_answer(const SdpEvent& sdp) {
  SipEvent& event = sdp.event;
  const auto [dialog, answerer_index] = event.sender;
  const proto::Offer& offer = event.request.offer();
  if (const Result<> result = select_answered_streams(sdp.description, offer); !result)
    return tl::make_unexpected(result.error());
  const proto::Media& answer = sdp.description.audio;
  const sdp::Streams& opaque_streams = sdp.description.opaque_streams;
  const bool is_first_answer = event.request.phase() != proto::Request::EARLY_ANSWERED;
  if (event.is_in_dialog && is_first_answer && event.request.previous_legs().empty()) {
    *event.request.mutable_previous_legs() = dialog->legs();
  }
  if (is_first_answer && event.stored_request != nullptr) supersede_requests(*dialog, *event.stored_request);
  LegOrigins origins = select_answer_origins(event, is_first_answer);
  apply_zero_addresses(event.sender.get_reverse(), offer.media(), offer.opaque_media(), origins);
  apply_zero_addresses(event.sender, answer, opaque_streams, origins);

  const auto previous_legs = dialog->legs();
  Agreement agreement;
  if (sdp::is_disabled(answer) && opaque_streams.empty()) {
    decline_media(*dialog);
  } else if (sdp::is_disabled(answer)) {
    if (dialog->legs().empty()) decline_media(*dialog);
    if (find_stream(opaque_streams, 0) == nullptr)
      std::for_each_n(dialog->mutable_legs()->begin(), call_.legs_size(), disconnect_leg);
    record_answer(*dialog);
  } else if (sdp::is_disabled(offer.media())) {
    return make_error("sdp: port {} answers an offer with port 0", answer.endpoint().port());
  } else {
    agreement = negotiate_with_offer(event, answer, sdp.options);
    record_exchange(offer, sdp.options, event.is_in_dialog, event.sender.get_to_party(), event.sender.get_from_party());
    while (dialog->legs_size() < call_.legs_size()) dialog->add_legs();
    replace_leg(*dialog->mutable_legs(1 - answerer_index), std::move(agreement.offerer_leg), offer.media());
    replace_leg(*dialog->mutable_legs(answerer_index), std::move(agreement.answerer_leg), answer);
    record_answer(*dialog);
  }
  assign_answered_legs(*dialog->mutable_legs(), offer, opaque_streams, answerer_index);
  // An earlier SDP on another port is a copy, unless the SIP keys show that it is in the final response.
  const bool may_be_copy = !event.is_new && !is_first_answer && !event.accepts_dialog &&
                           (sdp.is_provisional || event.stored_request == nullptr);
  const proto::Leg& leg = dialog->legs(answerer_index);
  if (may_be_copy && dialog->is_connected() && leg.has_remote() &&
      to_endpoint(leg.remote()) != to_endpoint(call_.legs(answerer_index).remote())) {
    set_candidate_legs(call_, dialog->legs());
    *dialog->mutable_legs() = previous_legs;
  } else {
    connect_answered_dialog(sdp, is_first_answer, origins);
  }
  return forward_media(sdp, std::move(agreement.forwarded_answer));
}

// Contrary to RFC 6337, many gateways send early media from one port, and name another in the 2xx.
Result<ForwardedMedia> CallSession::revise_answer(const SdpEvent& sdp) {
  SipEvent& event = sdp.event;
  const proto::Media& answer = sdp.description.audio;
  Result<Agreement> agreement = negotiate_with_legs(event.sender, sdp.description, sdp.options, sdp.restrictions);
  if (!agreement) return tl::make_unexpected(agreement.error());
  Legs legs = event.sender.dialog->legs();
  proto::Leg& leg = legs[event.sender.from_index];
  event.is_new =
      event.is_new && !is_earlier_version(event.sender.get_from_party().forwarded_version(), sdp.description);
  if (const proto::Media* stream = find_stream(sdp.description.opaque_streams, 0);
      event.is_new && stream != nullptr && !leg.has_opaque())
    return make_error("sdp: {} cannot replace plain audio without a new offer", sdp::get_stream_name(stream->opaque()));
  const bool moves_audio =
      !sdp::is_disabled(answer) &&
      (to_endpoint(leg.remote()) != to_endpoint(agreement->answerer_leg.remote()) ||
       leg.direction() != agreement->answerer_leg.direction() || !receives_codec(agreement->answerer_leg, leg.codec()));
  if (moves_audio) replace_leg(leg, std::move(agreement->answerer_leg), answer);
  const bool moves_leg =
      revise_answered_legs(legs, sdp.description.opaque_streams, event.sender.from_index) || moves_audio;
  event.is_new = event.is_new && moves_leg;
  if (event.is_new) {
    *event.sender.dialog->mutable_legs() = std::move(legs);
    for (proto::Party& party : *event.sender.dialog->mutable_parties()) {
      if (party.has_transaction()) close_completed_offer(*party.mutable_transaction());
    }
  }
  connect_answered_dialog(sdp, /*is_first_answer=*/false, select_answer_origins(event, /*is_first_answer=*/false));
  return (event.is_new ? forward_media : repeat_media)(sdp, std::move(agreement->forwarded_answer));
}

Result<ForwardedMedia> CallSession::repeat_answer(const SdpEvent& sdp) {
  const proto::Request& request = sdp.event.request;
  const proto::Offer& offer = request.offer();
  const bool answers_offer = has_late_offer(request) == (sdp.event.message == SipMessage::acknowledgment) &&
                             (!sdp::is_disabled(offer.media()) || !offer.opaque_media().empty());
  const auto negotiate_audio = [&] {
    const proto::Media& answer = sdp.description.audio;
    return sdp::is_disabled(answer) ? Agreement{} : negotiate_with_offer(sdp.event, answer, sdp.options);
  };
  const Result<Agreement> agreement =
      answers_offer ? select_answered_streams(sdp.description, offer).map(negotiate_audio)
                    : negotiate_with_legs(sdp.event.sender, sdp.description, sdp.options, sdp.restrictions);
  return agreement.map([&](const Agreement& value) { return repeat_media(sdp, value.forwarded_answer); });
}

void CallSession::decline_media(proto::Dialog& dialog) const {
  *dialog.mutable_legs() = call_.legs();
  std::ranges::for_each(*dialog.mutable_legs(), disconnect_leg);
  record_answer(dialog);
}

Result<> CallSession::check_lost_answer(const Command& command, const SipEvent& event, SipAction action) const {
  if (command.type != Command::Type::query || !command.options.refuses_lost_answer) return {};
  const bool is_refused = action == SipAction::decline_offer && event.is_final &&
                          dialogs_.may_have_lost_answer(*event.sender.dialog, command.keys);
  if (is_refused == command.options.expects_refusal) return {};
  if (!is_refused) return make_error("expect-refusal: the response is not refused");
  return make_error("the dialog with from-tag {:?} and to-tag {:?} has no answer, although the call has had one",
                    command.keys.from_tag, command.keys.to_tag);
}

void CallSession::await_callee_media(proto::Dialog& dialog) {
  const Legs previous_legs = dialog.legs();
  for (int index = 1 - dialogs_.get_caller_index(); index < dialog.legs_size(); index += 2)
    disconnect_leg(*dialog.mutable_legs(index));
  connect_dialog(dialog, kAcceptedLegs);
  set_candidate_legs(call_, previous_legs);
}

void CallSession::connect_answered_dialog(const SdpEvent& sdp, bool is_first_answer, LegOrigins origins) {
  const SipEvent& event = sdp.event;
  proto::Dialog& dialog = *event.sender.dialog;
  if (dialog.is_connected() || event.accepts_dialog) return connect_dialog(dialog, origins);
  if (!is_current(dialog) || (!is_accepted(dialog) && has_accepted_dialog())) return;
  if (event.is_in_dialog || is_accepted(dialog)) {
    if (is_first_answer && !(event.is_in_dialog && dialog.is_superseded())) connect_dialog(dialog, origins);
  } else if (event.is_new) {
    connect_dialog(dialog, origins);
  } else if (!sdp.is_provisional) {
    // Without flags, a repeated SDP is probably in the 2xx.
    const auto previous_legs = call_.legs();
    connect_dialog(dialog, origins);
    set_candidate_legs(call_, previous_legs);
  } else {
    // A repeated SDP is in a new provisional response, or in a retransmitted one of a fork that may have ended.
    set_candidate_legs(call_, dialog.legs());
  }
}

}  // namespace pomona::ng
