#include "ng/call_session.hpp"

#include "api/call_record.hpp"
#include "api/call_validation.hpp"
#include "api/media_commands.hpp"
#include "ng/endpoint_claims.hpp"
#include "ng/opaque_legs.hpp"
#include "ng/request_list.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxDialogCount = 32;
// In bytes. Each early dialog has its offer and its legs, which take 2 KiB with the formats of VoLTE.
constexpr std::size_t kMaxStateSize = 81920;
// The forks that have lost need not burden the rest of the call.
constexpr std::size_t kAcceptedStateSize = 16384;

bool is_repetition(const SipEvent& event, SipAction action) {
  const bool is_revision = action == SipAction::revise_offer || action == SipAction::revise_answer;
  return action == SipAction::repeat_offer || action == SipAction::repeat_answer || (is_revision && !event.is_new);
}

// Whether the SDP is the first one of a re-offer or of an answer. The forks of a first INVITE share its options.
bool is_first_description(const SipEvent& event, SipAction action) {
  const proto::Request::Phase phase = event.request.phase();
  if (action == SipAction::record_offer) return event.is_in_dialog && phase == proto::Request::NO_OFFER;
  return action == SipAction::apply_answer && phase != proto::Request::EARLY_ANSWERED &&
         (event.is_in_dialog || event.is_new);
}

}  // namespace

CallSession::CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time) {
  state_.set_creation_time_s(creation_time.time_since_epoch().count());
  call_.set_id(call_id);
  call_.set_cost(1);
  call_.set_liveness(proto::LIVENESS_UNANSWERED);
  call_.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  call_.add_legs();
  call_.add_legs();
}

CallSession::CallSession(const control::CallRecord& record) : call_(api::parse_description(record)), age_(record.age) {
  check_invariant(state_.ParseFromString(call_.signaling_state()), "signaling_state holds a SignalingState");
  adopt_swapped_legs(call_, state_);
}

const proto::Dialog* CallSession::get_connected_dialog() const {
  const auto& dialogs = state_.dialogs();
  if (dialogs.empty()) return nullptr;
  const auto connected = std::ranges::find_if(dialogs, &proto::Dialog::is_connected);
  return connected != dialogs.end() ? &*connected : &*dialogs.rbegin();
}

const proto::Offer& CallSession::get_answered_offer(const Command& command) const {
  if (command.has_sip_keys()) {
    const proto::Offer* offer = find_answered_offer(dialogs_, command);
    return offer != nullptr ? *offer : proto::Offer::default_instance();
  }
  const auto match = command.type == Command::Type::answer ? dialogs_.find_offer(command.keys) : std::nullopt;
  return match ? match->get_from_party().transaction().offer() : proto::Offer::default_instance();
}

std::vector<std::uint64_t> CallSession::list_dialog_keys() const {
  std::vector<std::uint64_t> keys = history_.list_invite_keys(call_.id());
  const auto add_key = [&](const std::string& first_tag, const std::string& second_tag) {
    if (!first_tag.empty() && !second_tag.empty())
      keys.push_back(compute_dialog_key(call_.id(), first_tag, second_tag));
  };
  for (const proto::Dialog& dialog : state_.dialogs()) {
    const std::string& first_tag = dialog.parties(0).tag();
    const std::string& second_tag = dialog.parties(1).tag();
    const proto::Request* invite = find_first_invite(dialog);
    if (invite != nullptr) {
      const std::string& caller_tag = dialog.parties(static_cast<int>(invite->sender_index())).tag();
      keys.push_back(compute_invite_key(call_.id(), {caller_tag, "", dialog.via_branch()}, invite->cseq()));
    }
    if (call_.is_ringing() && dialog.state() == proto::Dialog::EARLY &&
        (!dialog.via_branch().empty() || invite != nullptr)) {
      keys.push_back(compute_early_dialog_key(call_.id(), {first_tag, second_tag, dialog.via_branch()}));
      keys.push_back(compute_early_dialog_key(call_.id(), {first_tag, second_tag}));
    } else if (dialog.state() != proto::Dialog::OFFERED || !is_current(dialog)) {
      add_key(first_tag, second_tag);
    }
  }
  for (const proto::EndedDialog& ended : state_.ended_dialogs()) {
    if (ended.tags().empty()) continue;
    if (!ended.has_failed_cseq()) {
      add_key(ended.tags(0), ended.tags(1));
      continue;
    }
    keys.push_back(compute_early_dialog_key(call_.id(), {ended.tags(0), ended.tags(1)}));
    const std::string& caller_tag = ended.tags(dialogs_.get_caller_index());
    if (ended.has_fork_ended())
      keys.push_back(compute_invite_key(call_.id(), {caller_tag, "", ended.via_branch()}, ended.failed_cseq()));
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

void CallSession::disconnect_leg(proto::Leg& leg) {
  leg.clear_remote();
  leg.clear_remote_rtcp();
}

ForwardedMedia CallSession::forward_media(const SdpEvent& sdp, proto::Media media) {
  const DialogMatch sender = sdp.event.sender;
  if (!sdp.options.label.empty()) sender.get_from_party().set_label(sdp.options.label);
  if (!sdp.options.to_label.empty()) sender.get_to_party().set_label(sdp.options.to_label);
  proto::ForwardedVersion& version = *sender.get_from_party().mutable_forwarded_version();
  set_origin_options(version, sdp.options, sdp.event.is_in_dialog);
  const sdp::OriginChanges origin = update_session_version(version, sdp.description, media);
  return {std::move(media), 1 - sender.from_index, origin};
}

ForwardedMedia CallSession::repeat_media(const SdpEvent& sdp, proto::Media media) {
  const DialogMatch sender = sdp.event.sender;
  proto::Party& party = sender.get_from_party();
  proto::ForwardedVersion version = party.forwarded_version();
  set_origin_options(version, sdp.options, sdp.event.is_in_dialog);
  const sdp::OriginChanges origin = repeat_session_version(version, sdp.description, media);
  if (version.repeated_version() != 0)
    party.mutable_forwarded_version()->set_repeated_version(version.repeated_version());
  return {std::move(media), 1 - sender.from_index, origin};
}

void CallSession::connect_dialog(proto::Dialog& dialog, LegOrigins origins) {
  if (!dialog.is_connected()) {
    for (proto::Dialog& other : *state_.mutable_dialogs()) {
      other.set_is_connected(&other == &dialog);
      other.set_is_superseded(&other != &dialog);
    }
  }
  for (int index = 0; index < dialog.legs_size(); ++index) {
    claims_[index] = assign_leg(call_, index, dialog.legs(index), origins[index]);
  }
  for (int index = std::max(dialog.legs_size(), kFirstExtraLegIndex); index < get_leg_count(call_); ++index)
    get_mutable_leg(call_, index).Clear();
  stop_playing_if_opaque(call_);
  dialogs_.move_to_end(&dialog);
}

Result<CommandResult> CallSession::apply_command(const Command& command, sdp::Description* description,
                                                 bool group_admits_opaque_streams) {
  Result<SipEvent> event = (command.has_sip_keys() ? read_sip_event : infer_sip_event)(
      {state_, call_.is_ringing(), age_}, command, description);
  if (!event) return tl::make_unexpected(event.error());
  // A PRACK has answered the offer, so a later 1xx has only repeated it, and no ACK will answer the 2xx.
  if (event->request.phase() == proto::Request::LATE_OFFERED && event->request.prack_cseq() != 0 &&
      event->message == SipMessage::success && is_answered(*event->sender.dialog)) {
    event->request.set_phase(proto::Request::LATE_ANSWERED);
    event->is_new = true;
  }
  const proto::Request::Phase phase = event->request.phase();
  const auto [action, next_phase] = get_transition(phase, event->message);
  if (const Result<> result = check_lost_answer(command, *event, action); !result)
    return tl::make_unexpected(result.error());
  const bool is_complete = next_phase == proto::Request::COMPLETED || next_phase == proto::Request::LATE_COMPLETED;
  proto::Dialog* dialog = event->sender.dialog;
  CommandResult result{.warning = event->warning};
  // A proxy sends its options with each copy of a message too, which must not undo a later command.
  repeats_description_ = description != nullptr && is_repetition(*event, action);
  if (description != nullptr || !command.has_sdp()) {
    const Options changed_options = history_.add_options(command.options, repeats_description_);
    apply_options(is_first_description(*event, action) ? command.options : changed_options);
  }
  if (description != nullptr) {
    adds_party_ = !is_answered(*dialog) && event->message != SipMessage::acknowledgment &&
                  (command.has_sip_keys() || is_joining(*dialog));
    const OpaqueRestrictions restrictions(call_, command.options, group_admits_opaque_streams);
    Result<ForwardedMedia> forwarded =
        apply_description(action, {*event, *description, command.options, restrictions, !is_complete});
    if (!forwarded) return tl::make_unexpected(forwarded.error());
    // The forwarded SDP needs their ports, even if the streams have no legs yet.
    for (const proto::Media& stream : description->opaque_streams)
      get_mutable_leg(call_, 2 * static_cast<int>(stream.pair_index()));
    result.forwarded = std::move(*forwarded);
  } else if (action == SipAction::restore_legs) {
    restore_legs(*event);
  } else if (action == SipAction::decline_offer && event->accepts_dialog) {
    result.warning = fmt::format("the dialog with from-tag {:?} and to-tag {:?} has no answer", command.keys.from_tag,
                                 command.keys.to_tag);
    if (command.options.is_fatal) return tl::make_unexpected(result.warning);
    decline_media(*dialog);
  }
  if (event->stored_request != nullptr) {
    event->request.set_phase(next_phase);
    if (is_complete) event->request.clear_previous_legs();
    *event->stored_request = std::move(event->request);
  }

  const bool completes_exchange = is_complete && next_phase != phase && phase != proto::Request::SUPERSEDED;
  if (completes_exchange && is_joining(*dialog) && is_answered(*dialog)) {
    replace_dialogs(*dialog, command.has_sip_keys() || event->is_final);
  }
  const bool is_changed = record_progress(*event, action) || description != nullptr || next_phase != phase ||
                          event->needs_write || !event->ending.dialogs.empty();
  if (is_changed) {
    result.effect = description == nullptr && end_dialogs(event->ending) ? CommandResult::Effect::deletes_call
                                                                         : CommandResult::Effect::updates_call;
  }
  return result;
}

Result<ForwardedMedia> CallSession::apply_description(SipAction action, const SdpEvent& sdp) {
  switch (action) {
    case SipAction::record_offer:
      return record_offer(sdp);
    case SipAction::apply_answer:
      return apply_answer(sdp);
    case SipAction::revise_offer:
      return sdp.event.is_new ? revise_answer(sdp) : repeat_offer(sdp);
    case SipAction::revise_answer:
      return revise_answer(sdp);
    case SipAction::repeat_offer:
      return repeat_offer(sdp);
    default:
      return repeat_answer(sdp);
  }
}

bool CallSession::record_progress(const SipEvent& event, SipAction action) {
  const bool was_ringing = call_.is_ringing();
  if (event.is_ringing) call_.set_is_ringing(!has_accepted_dialog());
  if (event.is_final) call_.clear_is_ringing();
  if (event.accepts_dialog) {
    proto::Dialog& dialog = *event.sender.dialog;
    const bool is_losing_fork = action == SipAction::decline_offer && has_accepted_dialog();
    // An answer in the 2xx has connected the dialog already.
    const bool has_answer = action == SipAction::apply_answer || action == SipAction::revise_answer ||
                            (action == SipAction::revise_offer && event.is_new);
    record_acceptance(dialog);
    if (is_answered(dialog) && !is_losing_fork && !has_answer) connect_dialog(dialog, kAcceptedLegs);
    if (event.may_be_other_fork && dialog.is_connected()) await_callee_media(dialog);
  }
  const bool ends_tentative_offer = event.is_ringing && call_.liveness() == proto::LIVENESS_UNANSWERED;
  return event.accepts_dialog || call_.is_ringing() != was_ringing || ends_tentative_offer;
}

proto::Liveness CallSession::get_liveness(bool is_tentative) const {
  if (may_have_ended_) return proto::LIVENESS_MAY_HAVE_ENDED;
  if (!dialogs_.has_dialog(is_answered)) {
    return is_tentative && call_.liveness() == proto::LIVENESS_UNANSWERED ? proto::LIVENESS_UNANSWERED
                                                                          : proto::LIVENESS_KNOWN;
  }
  return call_.is_ringing() || has_accepted_dialog() ? proto::LIVENESS_KNOWN : proto::LIVENESS_MAY_BE_RINGING;
}

void CallSession::apply_options(const Options& options) {
  // The option of a re-INVITE does not end a pause.
  if (options.records) api::set_recording(call_, *options.records, call_.controls().pauses_recording());
  if (!options.recording_metadata.empty()) state_.set_recording_metadata(options.recording_metadata);
  if (!state_.recording_metadata().empty()) {
    call_.mutable_service()->set_engine_parameters(api::is_recording_on(call_) ? state_.recording_metadata() : "");
  }
  if (options.requires_engine) call_.set_requires_engine(*options.requires_engine);
  if (options.cost) call_.set_cost(*options.cost);
  if (options.is_emergency) call_.set_is_emergency(true);
  if (options.shares_endpoints) state_.set_shares_endpoints(true);
}

Result<proto::Call> CallSession::build_call(bool is_tentative) && {
  if (dialogs_.has_dialog(is_answered)) {
    call_.clear_may_need_conversion();
    call_.clear_possible_conversion();
  }
  for (int index = 0; index < get_leg_count(call_); ++index)
    get_mutable_leg(call_, index).set_shares_endpoint(state_.shares_endpoints());
  const proto::Dialog& dialog = *get_connected_dialog();
  for (int index = 0; index < call_.legs_size(); ++index) {
    set_offered_endpoint(call_, index, dialog.is_connected() ? find_pending_offer(dialog, index) : nullptr);
  }
  api::remove_mismatched_candidates(call_);
  const bool has_established_dialog = is_established({state_, call_.is_ringing()});
  state_.set_awaits_opaque_audio(dialogs_.has_dialog([&](const proto::Dialog& other) {
    const bool may_connect = has_established_dialog ? other.is_connected() || is_accepted(other) || is_joining(other)
                                                    : other.role() != proto::Dialog::REPLACED;
    return may_connect && awaits_opaque_audio(other, call_.is_ringing());
  }));
  call_.set_liveness(get_liveness(is_tentative));
  state_.set_last_signal_time_ms(age_ / 1ms);
  const auto exceeds_limits = [this](std::size_t max_size) {
    return state_.dialogs_size() > kMaxDialogCount || state_.ByteSizeLong() > max_size;
  };
  while (exceeds_limits(has_accepted_dialog() ? kAcceptedStateSize : kMaxStateSize)) {
    if (dialogs_.evict_dialog(/*may_end_fork=*/state_.dialogs_size() <= kMaxDialogCount)) continue;
    if (!exceeds_limits(kMaxStateSize)) break;
    return make_error("call-id: {:?} would have {} branches and {} bytes of state; the limits are {} and {}",
                      call_.id(), state_.dialogs_size(), state_.ByteSizeLong(), kMaxDialogCount, kMaxStateSize);
  }
  state_.SerializeToString(call_.mutable_signaling_state());
  return api::validate_call(call_).map([this] { return std::move(call_); });
}

}  // namespace pomona::ng
