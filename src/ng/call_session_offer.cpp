// The part of CallSession that applies offers.
#include "api/call_validation.hpp"
#include "ng/call_session.hpp"
#include "ng/negotiation.hpp"

namespace pomona::ng {
namespace {

std::optional<CurrentLegs> find_current_legs(const SipEvent& event) {
  const auto [dialog, sender_index] = event.sender;
  if (!event.is_in_dialog || !is_answered(*dialog)) return std::nullopt;
  return CurrentLegs{dialog->legs(sender_index), dialog->legs(1 - sender_index)};
}

}  // namespace

Result<ForwardedMedia> CallSession::record_offer(const SdpEvent& sdp) {
  SipEvent& event = sdp.event;
  Result<NegotiatedOffer> negotiated = negotiate_offer(sdp.description.audio, sdp.options, find_current_legs(event));
  if (!negotiated) return tl::make_unexpected(negotiated.error());
  proto::Offer& offer = *event.request.mutable_offer() = std::move(negotiated->offer);
  offer.set_is_new(event.is_new);
  if (event.stored_offer != nullptr) *event.stored_offer = offer;

  const int sender_index = event.sender.from_index;
  const bool is_new_call = !call_.legs(0).has_codec();
  if (is_new_call || (!event.is_in_dialog && !dialogs_.has_dialog(is_answered))) {
    if (sdp::is_disabled(offer.media())) return make_error("sdp: every m= line has port 0");
    // Both legs have the offerer's formats, so that no engine refuses a transcoding that the answer may not need.
    std::ranges::fill(*call_.mutable_legs(), make_unanswered_leg(offer));
    disconnect_leg(*call_.mutable_legs(1 - sender_index));
    if (may_need_conversion(offer)) call_.set_may_need_conversion(true);
    const bool is_losing_fork = has_accepted_dialog() && !event.is_final;
    if (!offer.is_new() || is_losing_fork) claims_[sender_index] = control::EndpointClaim::wait;
  } else if ((event.is_in_dialog || is_joining(*event.sender.dialog)) && !sdp::is_disabled(offer.media())) {
    // A proxy can still reject the offer, but not the 2xx that answers it.
    offered_call_ = call_;
    *offered_call_->mutable_legs(sender_index) = make_unanswered_leg(offer);
    disconnect_leg(*offered_call_->mutable_legs(1 - sender_index));
    if (const Result<> result = api::validate_call(*offered_call_); !result) return tl::make_unexpected(result.error());
  }
  return forward_media(sdp, std::move(negotiated->forwarded));
}

Result<ForwardedMedia> CallSession::repeat_offer(const SdpEvent& sdp) {
  return negotiate_offer(sdp.description.audio, sdp.options, find_current_legs(sdp.event))
      .map([&](const NegotiatedOffer& negotiated) { return repeat_media(sdp, negotiated.forwarded); });
}

}  // namespace pomona::ng
