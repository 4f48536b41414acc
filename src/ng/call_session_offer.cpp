// The part of CallSession that applies offers.
#include "api/call_validation.hpp"
#include "common/call_legs.hpp"
#include "ng/call_session.hpp"
#include "ng/dialog_options.hpp"
#include "ng/opaque_legs.hpp"

namespace pomona::ng {
namespace {

std::optional<CurrentLegs> find_current_legs(const SipEvent& event) {
  const auto [dialog, sender_index] = event.sender;
  if (!event.is_in_dialog || !is_answered(*dialog) || !dialog->legs(0).has_codec() || !dialog->legs(1).has_codec())
    return std::nullopt;
  return CurrentLegs{dialog->legs(sender_index), dialog->legs(1 - sender_index)};
}

}  // namespace

Result<NegotiatedOffer> CallSession::negotiate_streams(const SdpEvent& sdp) {
  sdp::Description& description = sdp.description;
  const proto::Dialog& dialog = sdp.event.is_in_dialog ? *sdp.event.sender.dialog : proto::Dialog::default_instance();
  if (const Result<> result = select_offered_streams(description, dialog.legs(), sdp.restrictions); !result)
    return tl::make_unexpected(result.error());
  const std::optional<CurrentLegs> legs = find_current_legs(sdp.event);
  const DialogMatch sender = sdp.event.sender;
  Options options = sdp.options;
  if (sdp.event.is_in_dialog)
    options = inherit_offer_options(options, description.audio, sender.get_from_party(), sender.get_to_party(), legs);
  Result<NegotiatedOffer> negotiated = negotiate_offer(description.audio, options, legs);
  // Inherited options refuse no offer.
  if (!negotiated && sdp.event.is_in_dialog) {
    options.codecs = sdp.options.codecs;
    if (options.group_flags[kCodecGroup].empty()) options.group_flags[kCodecGroup] = kNoFlags;
    negotiated = negotiate_offer(description.audio, options, legs);
  }
  if (!negotiated) return negotiated;
  proto::Offer& offer = negotiated->offer;
  store_options(options, offer);
  *offer.mutable_opaque_media() = description.opaque_streams;
  description.keeps_audio_keys = sdp.restrictions.audio.empty() && sdp.restrictions.srtp.empty() && !options.is_avpf &&
                                 !options.removes_keys && !sdp::is_disabled(description.audio) &&
                                 sdp::has_keys(description, description.audio.line_index()) && is_end_to_end(offer);
  offer.set_forwards_keys(description.keeps_audio_keys);
  return negotiated;
}

Result<ForwardedMedia> CallSession::record_offer(const SdpEvent& sdp) {
  SipEvent& event = sdp.event;
  Result<NegotiatedOffer> negotiated = negotiate_streams(sdp);
  if (!negotiated) return tl::make_unexpected(negotiated.error());
  proto::Offer& offer = *event.request.mutable_offer() = std::move(negotiated->offer);
  offer.set_is_new(event.is_new);
  if (event.stored_offer != nullptr) *event.stored_offer = offer;

  const int sender_index = event.sender.from_index;
  const bool has_audio = !sdp::is_disabled(offer.media());
  const auto assign_offered_legs = [&](proto::Call& call) {
    // Both legs have the offerer's formats, so that no engine refuses a transcoding that the answer may not need.
    if (has_audio) std::ranges::fill(*call.mutable_legs(), make_unanswered_leg(offer));
    disconnect_leg(*call.mutable_legs(1 - sender_index));
    if (!has_audio) disconnect_leg(*call.mutable_legs(sender_index));
    assign_unanswered_legs(call, offer, sender_index);
  };
  const bool has_stream = has_audio || !offer.opaque_media().empty();
  const bool is_new_call = !call_.legs(0).has_codec() && !is_opaque(call_.legs(0));
  if (is_new_call || (!event.is_in_dialog && !dialogs_.has_dialog(is_answered))) {
    if (!has_stream && sdp.description.get_line_count() > 0) return make_error("sdp: every m= line has port 0");
    // Only opaque legs need no formats.
    for (int index = 0; !has_stream && index < call_.legs_size(); ++index)
      call_.mutable_legs(index)->mutable_opaque()->set_media_type("none");
    assign_offered_legs(call_);
    if (may_need_conversion(offer)) {
      call_.set_may_need_conversion(true);
      add_possible_conversion(offer, *call_.mutable_possible_conversion());
    }
    const bool is_losing_fork = has_accepted_dialog() && !event.is_final;
    for (int index = sender_index; (!offer.is_new() || is_losing_fork) && index < get_leg_count(call_); index += 2)
      claims_[index] = control::EndpointClaim::wait;
  } else if ((event.is_in_dialog || is_joining(*event.sender.dialog)) && has_stream) {
    // A proxy can still reject the offer, but not the 2xx that answers it.
    assign_offered_legs(offered_call_.emplace(call_));
    if (const Result<> result = api::validate_call(*offered_call_); !result) return tl::make_unexpected(result.error());
  }
  return forward_media(sdp, std::move(negotiated->forwarded));
}

Result<ForwardedMedia> CallSession::repeat_offer(const SdpEvent& sdp) {
  return negotiate_streams(sdp).map(
      [&](const NegotiatedOffer& negotiated) { return repeat_media(sdp, negotiated.forwarded); });
}

}  // namespace pomona::ng
