// The part of CallSession that applies offers.
#include "api/call_validation.hpp"
#include "ng/call_session.hpp"
#include "ng/negotiation.hpp"
#include "ng/offer_transaction.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

std::optional<CurrentLegs> find_current_legs(const std::optional<DialogMatch>& match) {
  if (!match || !is_answered(*match->dialog)) return std::nullopt;
  return CurrentLegs{match->dialog->legs(match->from_index), match->dialog->legs(1 - match->from_index)};
}

}  // namespace

// Without a to-tag, the caller's offer is the first INVITE again, sent to the next target after one that gave early
// media. A request within a dialog can overtake the ACK that brings the dialog's first answer.
std::optional<DialogMatch> CallSession::find_reoffer_dialog(const DialogKeys& keys) const {
  const auto match = dialogs_.find_dialog(keys);
  if (!match || (keys.to_tag.empty() && match->from_index == 0)) return std::nullopt;
  const bool has_own_request = !keys.to_tag.empty() && !keys.via_branch.empty() && !dialogs_.has_fork(keys.via_branch);
  return is_answered(*match->dialog) || has_own_request ? match : std::nullopt;
}

std::optional<DialogMatch> CallSession::find_repeated_offer(const Command& command,
                                                            const sdp::Description& description) const {
  const DialogKeys& keys = command.keys;
  std::optional<DialogMatch> match = dialogs_.find_dialog(keys);
  if (!match) return std::nullopt;
  match = resolve_equal_tags(*match, command, description);
  if (history_.has_request(keys.via_branch)) {
    // Until the answer, a proxy may send the offer again with other options.
    return is_open_request(match->get_from_party().transaction(), keys.via_branch) ? std::nullopt : match;
  }
  if (keys.via_branch != match->dialog->via_branch() || (keys.to_tag.empty() && !is_accepted(*match->dialog))) {
    return std::nullopt;
  }
  // A proxy may also send one via-branch, or none, for a whole dialog.
  const bool is_first_invite = command.options.is_provisional || command.options.is_final ||
                               (!keys.via_branch.empty() && history_.has_any_request());
  return is_first_invite ? match : std::nullopt;
}

bool CallSession::replaces_early_offer(const Command& command, const sdp::Description& description) const {
  const auto match =
      command.options.is_final && !command.is_initial_offer() ? dialogs_.find_dialog(command.keys) : std::nullopt;
  return match && match->dialog->state() == proto::Dialog::OFFERED &&
         match->get_from_party().forwarded_version().received_hash() != hash_description(description);
}

Result<ForwardedMedia> CallSession::apply_offer(const Command& command, const sdp::Description& description) {
  const DialogKeys& keys = command.keys;
  const bool has_new_description = history_.add_description(command) || replaces_early_offer(command, description);
  if (const auto repeated = has_new_description ? std::nullopt : find_repeated_offer(command, description)) {
    const auto legs = find_current_legs(history_.has_request(keys.via_branch) ? repeated : std::nullopt);
    return negotiate_offer(description.audio, command.options, legs).map([&](const NegotiatedOffer& negotiated) {
      const proto::ForwardedVersion& version = repeated->get_from_party().forwarded_version();
      return ForwardedMedia{negotiated.forwarded, 1 - repeated->from_index,
                            repeat_session_version(version, description, negotiated.forwarded, command.options)};
    });
  }

  std::optional<DialogMatch> match = find_reoffer_dialog(keys);
  if (match) match = resolve_equal_tags(*match, command, description);
  Result<NegotiatedOffer> negotiated = negotiate_offer(description.audio, command.options, find_current_legs(match));
  if (!negotiated) return tl::make_unexpected(negotiated.error());
  proto::Offer& offer = negotiated->offer;
  offer.set_is_new(has_new_description || (!keys.via_branch.empty() && !dialogs_.has_fork(keys.via_branch)));
  if (match && !sdp::is_disabled(offer.media())) {
    // A proxy can still reject the offer, but not the 2xx that answers it.
    offered_call_ = call_;
    *offered_call_->mutable_legs(match->from_index) = make_unanswered_leg(offer);
    disconnect_leg(*offered_call_->mutable_legs(1 - match->from_index));
    if (const Result<> result = api::validate_call(*offered_call_); !result) return tl::make_unexpected(result.error());
  }
  if (match) record_reoffer(*match, offer, keys.via_branch);
  const Result<DialogMatch> sender = match ? *match : record_initial_offer(command, std::move(offer));
  if (!sender) return tl::make_unexpected(sender.error());
  return forward_media(std::move(negotiated->forwarded), description, command.options, *sender->dialog,
                       sender->from_index);
}

Result<DialogMatch> CallSession::record_initial_offer(const Command& command, proto::Offer offer) {
  const bool is_call_answered = std::ranges::any_of(state_.dialogs(), is_answered);
  if (!is_call_answered && sdp::is_disabled(offer.media())) return make_error("sdp: every m= line has port 0");
  const bool is_to_caller =
      dialogs_.get_caller_index() == 1 && state_.dialogs(0).parties(1).tag() == command.keys.to_tag;
  const bool may_be_in_response = call_.is_ringing() || has_accepted_dialog()
                                      ? command.options.is_provisional || command.options.is_final
                                      : is_to_caller && !history_.has_request(command.keys.via_branch);
  Result<DialogMatch> match = dialogs_.select_offer_dialog(command.keys, may_be_in_response);
  if (!match) return match;
  if (!is_call_answered) {
    // Both legs have the offerer's formats, so that no engine refuses a transcoding that the answer may not need.
    std::ranges::fill(*call_.mutable_legs(), make_unanswered_leg(offer));
    disconnect_leg(*call_.mutable_legs(1 - match->from_index));
    const bool is_losing_fork = has_accepted_dialog() && !command.options.is_final;
    if (!offer.is_new() || is_losing_fork) claims_[match->from_index] = control::EndpointClaim::wait;
  }
  match->dialog->clear_initial_offerer();
  match->dialog->set_may_be_reoffer(is_call_answered && match->get_to_party().tag().empty() &&
                                    !command.options.is_provisional);
  match->dialog->set_precedes_answer(match->from_index == 1 && dialogs_.get_caller_index() == 0 &&
                                     !match->get_to_party().transaction().has_offer() &&
                                     !command.options.is_provisional && !command.options.is_final);
  start_initial_offer(*match->get_from_party().mutable_transaction(), std::move(offer));
  return match;
}

bool CallSession::record_refused_offer(const DialogKeys& keys) {
  offered_call_.reset();
  const auto match = find_reoffer_dialog(keys);
  if (!match) return false;
  // A repeated refusal must not replace a later offer.
  if (!history_.has_request(keys.via_branch) ||
      is_open_request(match->get_from_party().transaction(), keys.via_branch)) {
    record_reoffer(*match, std::nullopt, keys.via_branch);
  }
  return true;
}

void CallSession::record_reoffer(DialogMatch match, std::optional<proto::Offer> offer, const std::string& via_branch) {
  proto::Dialog& dialog = *match.dialog;
  if (!dialog.has_initial_offerer()) *dialog.mutable_initial_offerer() = dialog.parties(0);
  // A proxy may send one via-branch for a whole dialog. That one does not identify the re-INVITE.
  const std::string request_branch = via_branch == dialog.via_branch() ? "" : via_branch;
  if (!history_.has_request(request_branch)) {
    dialog.clear_is_superseded();
    match.get_to_party().mutable_transaction()->set_is_overtaken(true);
  }
  history_.add_request(request_branch);
  start_reoffer(*match.get_from_party().mutable_transaction(), std::move(offer), request_branch, age_);
}

}  // namespace pomona::ng
