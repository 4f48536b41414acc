#include "ng/call_session.hpp"

#include "api/call_record.hpp"
#include "api/call_validation.hpp"
#include "ng/negotiation.hpp"
#include "ng/offer_transaction.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxDialogCount = 32;
constexpr std::size_t kMaxStateSize = 16384;

void disconnect_leg(proto::Leg& leg) {
  leg.clear_remote();
  leg.clear_remote_rtcp();
}

// A side that holds with address 0.0.0.0 and its old port still owns its endpoint, and may send music or RTCP from it.
void replace_leg(proto::Leg& leg, proto::Leg replacement, std::uint32_t signaled_port) {
  if (!replacement.has_remote() && leg.remote().port() == signaled_port) {
    replacement.set_allocated_remote(leg.release_remote());
    replacement.set_allocated_remote_rtcp(leg.release_remote_rtcp());
  }
  leg = std::move(replacement);
}

ForwardedMedia forward_media(proto::Media media, const sdp::Description& description, const Options& options,
                             proto::Dialog& dialog, int sender_index) {
  const sdp::OriginChanges origin = update_session_version(
      *dialog.mutable_parties(sender_index)->mutable_forwarded_version(), description, media, options);
  return {std::move(media), 1 - sender_index, origin};
}

}  // namespace

CallSession::CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time) {
  state_.set_creation_time_s(creation_time.time_since_epoch().count());
  call_.set_id(call_id);
  call_.set_cost(1);
  call_.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  call_.add_legs();
  call_.add_legs();
}

CallSession::CallSession(const control::CallRecord& record) : call_(api::parse_description(record)), age_(record.age) {
  check_invariant(state_.ParseFromString(call_.signaling_state()), "signaling_state holds a SignalingState");
}

const proto::Dialog* CallSession::get_connected_dialog() const {
  const auto& dialogs = state_.dialogs();
  if (dialogs.empty()) return nullptr;
  const auto answered = std::find_if(dialogs.rbegin(), dialogs.rend(), is_answered);
  return &*(answered != dialogs.rend() ? answered : dialogs.rbegin());
}

const proto::Offer& CallSession::get_answered_offer(const Command& command) const {
  const auto match = command.type == Command::Type::answer ? dialogs_.find_offer(command.keys) : std::nullopt;
  return match ? match->get_from_party().transaction().offer() : proto::Offer::default_instance();
}

// Without a to-tag, an offer is the first INVITE again, sent to the next target after one that gave early media.
std::optional<DialogMatch> CallSession::find_answered_dialog(const DialogKeys& keys) const {
  const auto match = keys.to_tag.empty() ? std::nullopt : dialogs_.find_dialog(keys);
  return match && is_answered(*match->dialog) ? match : std::nullopt;
}

Result<ForwardedMedia> CallSession::apply_offer(const Command& command, const sdp::Description& description) {
  const auto answered = find_answered_dialog(command.keys);
  std::optional<CurrentLegs> legs;
  if (answered) {
    legs.emplace(answered->dialog->legs(answered->from_index), answered->dialog->legs(1 - answered->from_index));
  }
  Result<NegotiatedOffer> negotiated = negotiate_offer(description.audio, command.options, legs);
  if (!negotiated) return tl::make_unexpected(negotiated.error());
  proto::Offer& offer = negotiated->offer;
  const bool is_call_answered = std::ranges::any_of(state_.dialogs(), is_answered);
  if (!is_call_answered && sdp::is_disabled(offer.media())) return make_error("sdp: every m= line has port 0");
  const Result<DialogMatch> match = dialogs_.select_offer_dialog(command.keys);
  if (!match) return tl::make_unexpected(match.error());

  if (!is_call_answered) {
    // Both legs have the offerer's formats, so that no engine refuses a transcoding that the answer may not need.
    std::ranges::fill(*call_.mutable_legs(), make_unanswered_leg(offer));
    disconnect_leg(*call_.mutable_legs(1 - match->from_index));
  }
  if (answered) {
    record_reoffer(*match, std::move(offer), command.keys.via_branch);
  } else {
    match->dialog->clear_initial_offerer();
    start_initial_offer(*match->get_from_party().mutable_transaction(), std::move(offer));
  }
  return forward_media(std::move(negotiated->forwarded), description, command.options, *match->dialog,
                       match->from_index);
}

bool CallSession::record_refused_offer(const DialogKeys& keys) {
  const auto match = find_answered_dialog(keys);
  if (match) record_reoffer(*match, std::nullopt, keys.via_branch);
  return match.has_value();
}

void CallSession::record_reoffer(DialogMatch match, std::optional<proto::Offer> offer, const std::string& via_branch) {
  proto::Dialog& dialog = *match.dialog;
  if (!dialog.has_initial_offerer()) *dialog.mutable_initial_offerer() = dialog.parties(0);
  // A proxy may send one via-branch for a whole dialog. That one does not identify the re-INVITE.
  start_reoffer(*match.get_from_party().mutable_transaction(), std::move(offer),
                via_branch == dialog.via_branch() ? "" : via_branch, age_);
}

Result<ForwardedMedia> CallSession::apply_answer(const Command& command, const sdp::Description& description) {
  const Result<DialogMatch> match = dialogs_.select_answer_dialog(command.keys);
  if (!match) return tl::make_unexpected(match.error());
  const auto [dialog, offerer_index] = *match;
  proto::OfferTransaction& transaction = *match->get_from_party().mutable_transaction();
  if (!accepts_answer(transaction, command.keys.via_branch, dialog->via_branch())) {
    // A later exchange has replaced this one. For example, a 200 repeats the SDP of its 183 after an UPDATE.
    restore_dialog(dialog);
    return ForwardedMedia{describe_repeated_answer(dialog->legs(offerer_index), description.audio, command.options),
                          offerer_index,
                          {.replaces_address = command.options.replaces_origin}};
  }
  Result<proto::Media> forwarded = update_legs(*match, description.audio, command.options);
  if (!forwarded) return tl::make_unexpected(forwarded.error());
  // The first answer of a dialog cannot be a repeat.
  if (!is_answered(*dialog)) claims_[1 - offerer_index] = control::EndpointClaim::always;
  record_answer(*dialog);
  complete_offer(transaction, *match->get_to_party().mutable_transaction());
  connect_dialog(dialog);
  return forward_media(std::move(*forwarded), description, command.options, *dialog, 1 - offerer_index);
}

Result<proto::Media> CallSession::update_legs(DialogMatch match, const proto::Media& answer, const Options& options) {
  auto& legs = *match.dialog->mutable_legs();
  if (sdp::is_disabled(answer)) {
    legs = call_.legs();
    std::ranges::for_each(legs, disconnect_leg);
    return proto::Media();
  }
  const proto::Offer& offer = match.get_from_party().transaction().offer();
  const std::uint32_t answer_port = answer.endpoint().port();
  if (sdp::is_disabled(offer.media())) return make_error("sdp: port {} answers an offer with port 0", answer_port);
  Agreement agreement = negotiate_answer(offer, answer, options);
  while (legs.size() < call_.legs_size()) legs.Add();
  replace_leg(legs[match.from_index], std::move(agreement.offerer_leg), offer.media().endpoint().port());
  replace_leg(legs[1 - match.from_index], std::move(agreement.answerer_leg), answer_port);
  return std::move(agreement.forwarded_answer);
}

void CallSession::connect_dialog(const proto::Dialog* dialog) {
  *call_.mutable_legs() = dialog->legs();
  dialogs_.move_to_end(dialog);
}

void CallSession::restore_dialog(const proto::Dialog* dialog) {
  claims_.fill(control::EndpointClaim::if_changed_and_free);
  connect_dialog(dialog);
}

Result<> CallSession::check_answered(const DialogKeys& keys) const {
  // Some gateways change their tag between the provisional and the final response.
  const auto match = dialogs_.find_dialog(keys);
  if (is_answered(match ? *match->dialog : *get_connected_dialog())) return {};
  return make_error("the dialog with from-tag {:?} and to-tag {:?} has no answer", keys.from_tag, keys.to_tag);
}

void CallSession::record_response(const Command& command) {
  if (command.options.is_provisional) call_.set_is_ringing(std::ranges::none_of(state_.dialogs(), is_accepted));
  if (!command.options.is_final) return;
  call_.clear_is_ringing();
  const auto match = command.keys.to_tag.empty() ? std::nullopt : dialogs_.find_dialog(command.keys);
  if (!match || is_accepted(*match->dialog)) return;
  record_acceptance(*match->dialog);
  if (command.type != Command::Type::answer && is_answered(*match->dialog)) restore_dialog(match->dialog);
}

// OpenSIPS sends no from-tag with a delete, even for a rejected re-INVITE or a single fork.
std::string CallSession::infer_from_tag(const DialogKeys& keys) const {
  const auto sender = dialogs_.find_match([&](DialogMatch match) {
    return keys.to_tag.empty() ? is_rejection(match.get_from_party().transaction(), keys.via_branch, age_)
                               : match.get_to_party().tag() == keys.to_tag;
  });
  return (sender ? sender->get_from_party() : state_.dialogs(0).parties(dialogs_.get_caller_index())).tag();
}

CallSession::DeleteEffect CallSession::apply_delete(DialogKeys keys, bool is_bye) {
  if (keys.from_tag.empty()) keys.from_tag = infer_from_tag(keys);
  if (keys.from_tag.empty()) return DeleteEffect::deletes_call;
  const auto sender = dialogs_.find_dialog({.from_tag = keys.from_tag});
  if (!sender || dialogs_.has_fork_ended(keys.via_branch)) return DeleteEffect::none;
  const auto match = dialogs_.find_dialog(keys);
  if (is_bye) {
    if (!survives_bye(keys)) return DeleteEffect::deletes_call;
    if (!match) return DeleteEffect::none;
    // The first INVITE outlives its early dialogs, and a fork that has sent no SDP yet may accept it.
    if (call_.is_ringing()) dialogs_.add_sibling({match->dialog, dialogs_.get_caller_index()});
    return end_dialogs({match->dialog}, keys.via_branch);
  }
  if (match && is_rejection(match->get_from_party().transaction(), keys.via_branch, age_)) {
    cancel_offer(*match->get_from_party().mutable_transaction());
    return DeleteEffect::updates_call;
  }
  if (keys.to_tag.empty() && !dialogs_.has_fork(keys.via_branch)) return DeleteEffect::deletes_call;
  return end_dialogs(list_deleted_dialogs(keys, 1 - sender->from_index), keys.via_branch);
}

// The call continues if another fork has accepted it, or still can.
bool CallSession::survives_bye(const DialogKeys& keys) const {
  if (keys.to_tag.empty()) return false;
  const auto& dialogs = state_.dialogs();
  const auto match = dialogs_.find_dialog(keys);
  if (match && is_accepted(*match->dialog)) return std::ranges::count_if(dialogs, is_accepted) > 1;
  if (call_.is_ringing() || dialogs.size() > 1) return true;
  // A lone dialog that has no response is the BYE's own, if the command for its 2xx was lost.
  return !match && (dialogs[0].state() != proto::Dialog::OFFERED || dialogs_.find_ended_dialog(keys) != nullptr);
}

std::vector<const proto::Dialog*> CallSession::list_deleted_dialogs(const DialogKeys& keys, int to_index) const {
  std::vector<const proto::Dialog*> with_tag;
  std::vector<const proto::Dialog*> of_fork;
  for (const proto::Dialog& dialog : state_.dialogs()) {
    const std::string& tag = dialog.parties(to_index).tag();
    if (!tag.empty() && tag == keys.to_tag) with_tag.push_back(&dialog);
    // A fork that failed without sending SDP has no tag here.
    if (dialog.via_branch() == keys.via_branch && (keys.to_tag.empty() || tag.empty())) of_fork.push_back(&dialog);
  }
  return with_tag.empty() ? of_fork : with_tag;
}

CallSession::DeleteEffect CallSession::end_dialogs(const std::vector<const proto::Dialog*>& dialogs,
                                                   const std::string& via_branch) {
  if (dialogs.empty()) return DeleteEffect::none;
  if (std::ssize(dialogs) == state_.dialogs_size()) return DeleteEffect::deletes_call;
  const bool ends_connected_dialog = std::ranges::count(dialogs, get_connected_dialog()) > 0;
  const std::string connected_offerer_tag = get_connected_dialog()->parties(0).tag();
  for (const proto::Dialog* dialog : dialogs) {
    dialogs_.end_dialog(dialog, /*ends_fork=*/is_accepted(*dialog) || dialog->via_branch() == via_branch);
  }
  const auto confirmed =
      dialogs_.find_match([](DialogMatch match) { return match.dialog->state() == proto::Dialog::CONFIRMED; });
  const proto::Dialog& remaining = confirmed ? *confirmed->dialog : *get_connected_dialog();
  // An early answer is known to be current only if the proxy deletes each fork that ends. Otherwise its endpoint may
  // belong to another call by now.
  if (confirmed || (ends_connected_dialog && is_answered(remaining) && dialogs_.has_fork_ended(via_branch))) {
    restore_dialog(&remaining);
  } else if (ends_connected_dialog) {
    disconnect_leg(*call_.mutable_legs(1));
    if (remaining.parties(0).tag() != connected_offerer_tag) disconnect_leg(*call_.mutable_legs(0));
  }
  return DeleteEffect::updates_call;
}

Result<proto::Call> CallSession::build_call(const Options& options) && {
  if (options.records) call_.mutable_service()->set_record(*options.records);
  if (options.cost) call_.set_cost(*options.cost);
  if (options.is_emergency) call_.set_is_emergency(true);
  if (options.shares_endpoints) state_.set_shares_endpoints(true);
  for (proto::Leg& leg : *call_.mutable_legs()) leg.set_shares_endpoint(state_.shares_endpoints());
  state_.set_last_signal_time_ms(age_ / 1ms);
  state_.SerializeToString(call_.mutable_signaling_state());
  if (state_.dialogs_size() > kMaxDialogCount || call_.signaling_state().size() > kMaxStateSize) {
    return make_error("call-id: {:?} would have {} branches and {} bytes of state; the limits are {} and {}",
                      call_.id(), state_.dialogs_size(), call_.signaling_state().size(), kMaxDialogCount,
                      kMaxStateSize);
  }
  return api::validate_call(call_).map([this] { return std::move(call_); });
}

}  // namespace pomona::ng
