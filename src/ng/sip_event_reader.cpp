// Finds the dialog and the request of a command that has the keys sip-method and cseq.
#include "ng/request_list.hpp"
#include "ng/session_version.hpp"
#include "ng/signaling_history.hpp"
#include "ng/sip_event.hpp"

namespace pomona::ng {
namespace {

using proto::Dialog;
using proto::OfferTransaction;
using proto::Request;
using Method = SipKeys::Method;

SipMessage classify_message(const Command& command, bool has_description) {
  using enum Command::Type;
  const Method method = command.sip.method;
  const std::uint32_t status_code = command.sip.status_code.value_or(0);
  if (method == Method::bye || method == Method::other) return SipMessage::other;
  if (command.type == rollback || status_code >= 300) return SipMessage::failure;
  if (command.type == delete_call) return status_code == 0 ? SipMessage::failure : SipMessage::other;
  if (status_code >= 200) return has_description ? SipMessage::success : SipMessage::success_without_sdp;
  if (!has_description) return SipMessage::other;
  if (status_code != 0) return SipMessage::provisional;
  return method == Method::ack ? SipMessage::acknowledgment : SipMessage::request;
}

// Each is the hash of a key, or 0 if that was absent.
bool are_distinct(std::uint64_t first_hash, std::uint64_t second_hash) {
  return first_hash != 0 && second_hash != 0 && first_hash != second_hash;
}

// In each DialogMatch, the from-party is the sender of the request.
class SipEventReader {
 public:
  SipEventReader(CallState call, const Command& command, const sdp::Description* description)
      : call_(call), command_(command), description_(description) {}

  Result<SipEvent> read_event() {
    const bool is_delete = command_.type == Command::Type::delete_call;
    if (is_delete && method_ == Method::bye) return make_bye_event(call_, keys_);
    if (command_.has_sdp() && (method_ == Method::bye || method_ == Method::other)) {
      return make_error("sip-method: only INVITE, ACK, PRACK and UPDATE have offers and answers");
    }
    if (command_.has_sdp() && message_ == SipMessage::failure) {
      return make_error("sip-code: the SDP of a {} response is no offer or answer", *command_.sip.status_code);
    }
    if (command_.reports_further_target()) return SipEvent{.needs_write = release_failed_tags()};
    adopt_first_invite();
    adopt_pending_offer();
    if (message_ == SipMessage::failure) return read_failure();
    if (message_ == SipMessage::other) {
      const auto source = command_.sip.is_response && !is_delete ? find_source() : std::nullopt;
      const bool is_ringing = source && find_request(*source, cseq_)->is_first_invite();
      return SipEvent{.is_ringing = is_ringing,
                      .needs_write = is_ringing && !is_established(call_) && dialogs_.record_responder(keys_.to_tag)};
    }
    const Result<DialogMatch> match = keys_.to_tag.empty() ? select_fork() : select_dialog();
    if (match) return make_event(*match);
    if (description_ != nullptr) return tl::make_unexpected(match.error());
    return SipEvent{.warning = match.error()};
  }

 private:
  // These two continue the exchanges that began before the proxy sent CSeq.
  void adopt_first_invite() {
    if (method_ != Method::invite && (method_ != Method::ack || message_ != SipMessage::failure)) return;
    if (message_ == SipMessage::request || is_established(call_)) return;
    for (Dialog& dialog : *call_.signaling.mutable_dialogs()) {
      const DialogMatch match{&dialog, dialogs_.get_caller_index()};
      const bool has_branch = dialog.via_branch().empty() || dialog.via_branch() == keys_.via_branch;
      if (find_first_invite(dialog) != nullptr || match.get_from_party().tag() != keys_.from_tag || !has_branch ||
          find_request(match, cseq_) != nullptr)
        continue;
      Request& request = add_request(match, make_request(/*is_first_invite=*/true));
      const proto::Party& offerer = dialog.has_initial_offerer() ? dialog.initial_offerer() : dialog.parties(0);
      *request.mutable_offer() = offerer.transaction().offer();
      const Request::Phase answered_phase =
          dialog.has_initial_offerer() ? Request::SUPERSEDED : Request::EARLY_ANSWERED;
      request.set_phase(is_answered(dialog) ? answered_phase : Request::OFFERED);
      if (match.from_index == 1)
        request.set_phase(is_answered(dialog) ? Request::LATE_ANSWERED : Request::LATE_OFFERED);
      auto& requests = *dialog.mutable_requests();
      std::rotate(requests.pointer_begin(), requests.pointer_end() - 1, requests.pointer_end());
    }
  }

  void adopt_pending_offer() {
    const auto match = find_dialog();
    if (!match || (message_ == SipMessage::request && method_ != Method::prack) ||
        find_request(*match, cseq_) != nullptr)
      return;
    const bool is_late = message_ == SipMessage::request || message_ == SipMessage::acknowledgment;
    OfferTransaction& transaction = *(is_late ? match->get_to_party() : match->get_from_party()).mutable_transaction();
    const bool is_open = transaction.state() == OfferTransaction::PENDING ||
                         (is_late && transaction.state() == OfferTransaction::INITIAL) ||
                         !transaction.previous_legs().empty() ||
                         (is_joining(*match->dialog) && transaction.state() == OfferTransaction::ANSWERED && !is_late);
    const bool has_branch = transaction.via_branch().empty() || transaction.via_branch() == keys_.via_branch;
    if (!is_open || (is_late ? history_.has_request(keys_.via_branch) : !has_branch)) return;
    if (is_late && find_acknowledged_invite(*match, cseq_) != nullptr) return;
    Request& request = add_request(*match, make_request(/*is_first_invite=*/false));
    *request.mutable_offer() = transaction.offer();
    *request.mutable_previous_legs() = transaction.previous_legs();
    request.set_phase(transaction.state() == OfferTransaction::ANSWERED ? Request::EARLY_ANSWERED : Request::OFFERED);
    if (is_late) request.set_phase(Request::LATE_ACCEPTED);
    transaction.set_state(OfferTransaction::CLOSED);
    transaction.clear_previous_legs();
    if (is_late && method_ == Method::prack) {
      request.set_prack_cseq(cseq_);
      // That of its INVITE is unknown.
      request.set_cseq(0);
    }
  }

  Request make_request(bool is_first_invite) const {
    Request request;
    request.set_cseq(cseq_);
    request.set_via_branch(keys_.via_branch);
    request.set_is_first_invite(is_first_invite);
    return request;
  }

  const Request* find_own_request(DialogMatch match) const {
    return match.get_from_party().tag() == keys_.from_tag ? find_request(match, cseq_) : nullptr;
  }

  bool has_own_branch(DialogMatch match) const {
    const Request* request = find_own_request(match);
    return request != nullptr && request->via_branch() == keys_.via_branch;
  }

  bool has_invite_failed() const {
    return std::ranges::any_of(call_.signaling.ended_dialogs(), [&](const proto::EndedDialog& ended) {
      return ended.has_fork_ended() && ended.has_failed_cseq() && ended.failed_cseq() == cseq_ &&
             ended.via_branch() == keys_.via_branch;
    });
  }

  // Returns a dialog that has the message's request, whatever its To tag. One without a tag has the newest offer.
  std::optional<DialogMatch> find_source() const {
    auto source = dialogs_.find_match(
        [&](DialogMatch match) { return has_own_branch(match) && match.get_to_party().tag().empty(); });
    if (!source) source = dialogs_.find_match([&](DialogMatch match) { return has_own_branch(match); });
    if (source || has_invite_failed()) return source;
    return dialogs_.find_match([&](DialogMatch match) { return find_own_request(match) != nullptr; });
  }

  std::optional<DialogMatch> find_dialog() const {
    const auto match = keys_.to_tag.empty() ? std::nullopt : dialogs_.find_dialog(keys_);
    if (!match || keys_.from_tag != keys_.to_tag) return match;
    // Both sides have chosen the same tag.
    const DialogMatch reverse = match->get_reverse();
    if (!keys_.via_branch.empty() && has_own_branch(*match) != has_own_branch(reverse)) {
      return has_own_branch(reverse) ? reverse : match;
    }
    if (description_ == nullptr || !is_answered(*match->dialog)) {
      const bool is_reverse =
          find_own_request(reverse) != nullptr || find_acknowledged_invite(reverse, cseq_) != nullptr;
      return is_reverse ? reverse : match;
    }
    return resolve_equal_tags(*match, command_.sip.is_response, "", *description_);
  }

  // The failure of one fork does not rule out its tag for a retry, nor a 2xx that follows the proxy's own timeout.
  bool has_dialog_ended() const {
    const proto::EndedDialog* ended = dialogs_.find_ended_dialog(keys_);
    if (method_ != Method::invite || !command_.sip.is_response) return dialogs_.has_ended_dialog(keys_);
    if (message_ == SipMessage::provisional && has_branch_failed()) return true;
    if (ended == nullptr || !ended->has_failed_cseq()) return ended != nullptr;
    return cseq_ < ended->failed_cseq() || (cseq_ == ended->failed_cseq() && message_ == SipMessage::provisional &&
                                            ended->via_branch() == keys_.via_branch && !is_other_branch(*ended));
  }

  // Whether the message is a response on another of the proxy's own branches than `dialog`.
  bool is_other_branch(const auto& dialog) const { return are_distinct(dialog.fork_hash(), command_.sip.fork_hash); }

  // Whether the message's dialog has failed on the proxy's branch that the message names.
  bool has_branch_failed() const {
    return command_.sip.fork_hash != 0 &&
           std::ranges::any_of(call_.signaling.ended_dialogs(), [&](const proto::EndedDialog& ended) {
             return ended.has_failed_cseq() && ended.failed_cseq() == cseq_ &&
                    ended.fork_hash() == command_.sip.fork_hash && std::ranges::count(ended.tags(), keys_.to_tag) > 0;
           });
  }

  void record_responder_keys(Dialog& dialog) const {
    dialog.set_fork_hash(command_.sip.fork_hash);
    dialog.set_contact_hash(command_.sip.contact_hash);
  }

  // Whether the message's via-branch is that of a first INVITE from before the proxy sent CSeq.
  bool has_untracked_fork() const {
    return !keys_.via_branch.empty() && dialogs_.has_dialog([&](const Dialog& dialog) {
      return dialog.via_branch() == keys_.via_branch && find_first_invite(dialog) == nullptr;
    });
  }

  // Adds the first dialog of a first INVITE.
  Result<DialogMatch> add_first_invite(const DialogKeys& offer_keys) {
    const auto sibling = dialogs_.find_match([&](DialogMatch match) { return find_own_request(match) != nullptr; });
    const bool has_later_invite = dialogs_
                                      .find_match([&](DialogMatch match) {
                                        const Request* invite = find_first_invite(*match.dialog);
                                        return invite != nullptr &&
                                               static_cast<int>(invite->sender_index()) == match.from_index &&
                                               match.get_from_party().tag() == keys_.from_tag && invite->cseq() > cseq_;
                                      })
                                      .has_value();
    if (has_later_invite && !sibling)
      return make_error("cseq: a later INVITE has replaced the one with CSeq {}", cseq_);
    if (!sibling && is_established(call_)) {
      if (history_.has_accepted_invite(keys_.from_tag, cseq_) || has_untracked_fork()) return make_ended_error(keys_);
      if (command_.sip.is_response) return add_joining_dialog();
    }
    const Dialog::Role role = sibling                 ? sibling->dialog->role()
                              : is_established(call_) ? Dialog::JOINING
                                                      : Dialog::CURRENT;
    return dialogs_.add_dialog(offer_keys).map([&](DialogMatch offerer) {
      const DialogMatch match = command_.sip.is_response ? offerer.get_reverse() : offerer;
      match.dialog->set_role(role);
      match.get_from_party().set_min_cseq(cseq_);
      add_request(match, make_request(/*is_first_invite=*/true));
      return match;
    });
  }

  // The proxy tries the next target, which may use the tag of the previous one. Returns whether the call has changed.
  bool release_failed_tags() {
    bool is_changed = false;
    for (proto::EndedDialog& ended : *call_.signaling.mutable_ended_dialogs()) {
      if (!ended.has_failed_cseq() || ended.via_branch() != keys_.via_branch || ended.is_reusable()) continue;
      ended.set_is_reusable(true);
      is_changed = true;
    }
    return is_changed;
  }

  // Selects the dialog that keeps the offer of a first INVITE until the next fork responds.
  Result<DialogMatch> select_fork() {
    if (method_ != Method::invite || message_ != SipMessage::request)
      return make_error("to-tag: required string is missing");
    if (history_.has_acknowledged_invite(keys_, cseq_)) return make_ended_error(keys_);
    const auto source = find_source();
    if (source && has_own_branch(*source) && (source->get_to_party().tag().empty() || is_established(call_)))
      return *source;
    release_failed_tags();
    return source && has_own_branch(*source) ? dialogs_.add_sibling(*source) : add_first_invite(keys_);
  }

  Result<DialogMatch> select_dialog() {
    const auto existing = find_dialog();
    const auto source = command_.sip.is_response ? find_source() : std::nullopt;
    if (existing && !(source && starts_dialog_again(*existing, *source))) return *existing;
    if (existing) {
      dialogs_.remove_dialog(existing->dialog);
    } else if (has_dialog_ended() || (command_.sip.is_response && !source && has_invite_failed())) {
      return make_ended_error(keys_);
    }
    if (source) return select_responder(*source);
    if (message_ == SipMessage::request) return add_unannounced_dialog();
    if (method_ == Method::invite && description_ != nullptr) {
      return add_first_invite({keys_.to_tag, keys_.from_tag, keys_.via_branch});
    }
    return make_error("the call has no dialog with the From tag {:?} and the To tag {:?}", keys_.from_tag,
                      keys_.to_tag);
  }

  // Whether a callee responds to another first INVITE with the tag of its early dialog `existing`.
  bool starts_dialog_again(DialogMatch existing, DialogMatch source) const {
    const Request* invite = find_first_invite(*existing.dialog);
    return invite != nullptr && source.dialog != existing.dialog && !is_accepted(*existing.dialog) &&
           is_current(*existing.dialog) && invite->cseq() <= cseq_ && find_request(source, cseq_)->is_first_invite() &&
           has_own_branch(source) && !has_own_branch(existing);
  }

  // Selects the dialog for the first response with the message's To tag to the request in `source`.
  Result<DialogMatch> select_responder(DialogMatch source) {
    const Request& request = *find_request(source, cseq_);
    if (!request.is_first_invite()) {
      // A B2BUA has passed a request within the dialog to another party.
      return add_joining_dialog().map([&](DialogMatch match) {
        add_request(match, copy_unanswered_request(request));
        *match.get_from_party().mutable_forwarded_version() = source.get_from_party().forwarded_version();
        return match;
      });
    }
    const bool continues_dialog = !command_.has_sdp() && source.dialog->is_connected() &&
                                  !is_accepted(*source.dialog) && dialogs_.may_change_tag(*source.dialog, keys_) &&
                                  source.dialog->fork_hash() == command_.sip.fork_hash &&
                                  !are_distinct(source.dialog->contact_hash(), command_.sip.contact_hash);
    may_be_other_fork_ = continues_dialog && (source.dialog->contact_hash() == 0 || command_.sip.contact_hash == 0);
    const DialogMatch match =
        source.get_to_party().tag().empty() || continues_dialog ? source : dialogs_.add_sibling(source);
    match.get_to_party().set_tag(keys_.to_tag);
    record_responder_keys(*match.dialog);
    if (!keys_.via_branch.empty() && !match.dialog->via_branch().empty()) {
      match.dialog->set_via_branch(keys_.via_branch);
      match.dialog->mutable_requests(0)->set_via_branch(keys_.via_branch);
    }
    return match;
  }

  // Adds the dialog of a request with a To tag that no response has started.
  Result<DialogMatch> add_unannounced_dialog() {
    const auto fork = dialogs_.find_match([&](DialogMatch match) {
      const std::string& tag = match.get_from_party().tag();
      const Request* invite = find_first_invite(*match.dialog);
      return invite != nullptr && static_cast<int>(invite->sender_index()) == match.from_index &&
             (tag == keys_.from_tag || tag == keys_.to_tag);
    });
    if (!fork || is_established(call_)) return add_joining_dialog();
    const DialogMatch match = dialogs_.add_sibling(*fork);
    const bool is_from_caller = match.get_from_party().tag() == keys_.from_tag;
    match.get_to_party().set_tag(is_from_caller ? keys_.to_tag : keys_.from_tag);
    return is_from_caller ? match : match.get_reverse();
  }

  Result<DialogMatch> add_joining_dialog() {
    Result<DialogMatch> match = dialogs_.add_dialog({keys_.from_tag, keys_.to_tag});
    if (match) match->dialog->set_role(Dialog::JOINING);
    return match;
  }

  // Returns nullptr if the message belongs to no offer, or to one that the dialog has forgotten.
  Request* select_request(DialogMatch match, SipMessage& message) const {
    if (Request* request = find_request(match, cseq_)) return request;
    if (method_ == Method::prack && message == SipMessage::request) {
      if (Request* invite = find_acknowledged_invite(match, cseq_)) {
        message = SipMessage::acknowledgment;
        // An earlier PRACK has answered an earlier offer.
        if (cseq_ <= invite->prack_cseq() && invite->phase() == Request::LATE_OFFERED) return nullptr;
        invite->set_prack_cseq(std::max(cseq_, invite->prack_cseq()));
        return invite;
      }
    }
    const bool is_offer = description_ != nullptr && (message == SipMessage::request || method_ == Method::invite);
    if (!is_offer || cseq_ < match.get_from_party().min_cseq()) return nullptr;
    // It came before the proxy sent CSeq.
    if (history_.has_request(keys_.via_branch) || (command_.sip.is_response && has_untracked_fork())) return nullptr;
    match.dialog->clear_is_superseded();
    if (match.dialog->role() == Dialog::REPLACED) match.dialog->set_role(Dialog::JOINING);
    return &add_request(match, make_request(/*is_first_invite=*/false));
  }

  SipEvent make_event(DialogMatch match) {
    SipEvent event{
        .message = message_, .sender = command_.sip.is_response ? match.get_reverse() : match, .is_identified = true};
    event.stored_request = select_request(match, event.message);
    Request& request = event.request;
    request.set_phase(Request::COMPLETED);
    if (event.stored_request != nullptr) request = *event.stored_request;
    event.is_in_dialog = !request.is_first_invite();
    event.is_final = request.is_first_invite() && command_.sip.status_code >= 200U;
    event.is_ringing = request.is_first_invite() && !event.is_final;
    event.accepts_dialog = event.is_final && !is_accepted(*match.dialog) && is_current(*match.dialog);
    event.may_be_other_fork = may_be_other_fork_;
    if (event.is_final) history_.add_accepted_invite(keys_, cseq_);
    if (description_ == nullptr) return event;

    const bool is_unseen =
        history_.add_description(event.sender.get_from_party().tag(), event.sender.get_to_party().tag(), command_.sdp);
    const Transition transition = get_transition(request.phase(), event.message);
    const bool takes_effect =
        transition.action == SipAction::record_offer || transition.action == SipAction::apply_answer;
    const bool is_changed = hash_description(*description_) != request.response_hash();
    const bool is_first_sdp = !command_.sip.is_response || request.response_hash() == 0;
    // Only their SDPs order the provisional responses of one dialog.
    if (takes_effect && message_ == SipMessage::provisional && !is_first_sdp && !is_unseen &&
        (is_changed || has_late_offer(request))) {
      request.set_phase(has_late_offer(request) ? Request::LATE_COMPLETED : Request::COMPLETED);
      event.stored_request = nullptr;
    } else if (takes_effect && command_.sip.is_response) {
      request.set_response_hash(hash_description(*description_));
    }
    const bool is_repeated_offer = transition.action == SipAction::record_offer && request.has_offer();
    // A fork that has failed may seem to be the next target of its INVITE, with the same tag.
    const bool may_be_failed_fork = event.is_ringing && message_ == SipMessage::provisional;
    event.is_new =
        is_unseen || (is_repeated_offer ? request.offer().is_new() : takes_effect && is_changed && !may_be_failed_fork);
    // The proxy may have given up on a target without a response, and sent it the INVITE again.
    if (may_be_failed_fork && event.is_new) record_responder_keys(*match.dialog);
    return event;
  }

  SipEvent read_failure() {
    const auto existing = find_dialog();
    const auto match = existing && find_own_request(*existing) != nullptr ? existing : find_source();
    if (!match)
      return {.needs_write =
                  method_ == Method::ack && has_invite_failed() && history_.add_acknowledged_invite(keys_, cseq_)};
    Request& request = *find_request(*match, cseq_);
    if (request.is_first_invite()) return read_failed_invite();
    // The ACK of a 2xx has a via-branch of its own.
    if (method_ == Method::ack && request.via_branch() != keys_.via_branch) return {};
    return {.message = SipMessage::failure,
            .request = request,
            .sender = *match,
            .is_in_dialog = true,
            .stored_request = &request};
  }

  SipEvent read_failed_invite() {
    const bool is_whole = method_ == Method::ack || keys_.to_tag.empty();
    DialogEnding ending{.failed_cseq = cseq_, .restores_early_dialog = true};
    if (is_whole) ending.fork_branch = keys_.via_branch;
    for (Dialog& dialog : *call_.signaling.mutable_dialogs()) {
      const Request* invite = find_first_invite(dialog);
      if (invite == nullptr || is_accepted(dialog) || dialog.role() == Dialog::REPLACED) continue;
      const DialogMatch match{&dialog, static_cast<int>(invite->sender_index())};
      const bool has_branch = invite->via_branch() == keys_.via_branch ||
                              (method_ != Method::ack && (keys_.via_branch.empty() || invite->via_branch().empty()));
      const bool has_responded = match.get_to_party().tag() == keys_.to_tag && !is_other_branch(dialog);
      if (find_own_request(match) == invite && has_branch && (is_whole || has_responded))
        ending.dialogs.push_back(&dialog);
    }
    if (method_ == Method::ack && !ending.dialogs.empty()) history_.add_acknowledged_invite(keys_, cseq_);
    if (is_whole) return {.ending = ending};
    // Other forks may still accept the INVITE.
    if (const auto match = find_dialog()) {
      if (!ending.dialogs.empty()) dialogs_.keep_offer(*match->dialog);
      return {.ending = ending};
    }
    const proto::EndedDialog* previous = dialogs_.find_ended_dialog(keys_);
    if (!call_.is_ringing || has_branch_failed() || (previous != nullptr && !is_other_branch(*previous))) return {};
    proto::EndedDialog& ended = dialogs_.record_ended_tags(keys_);
    ended.set_via_branch(keys_.via_branch);
    ended.set_failed_cseq(cseq_);
    ended.set_fork_hash(command_.sip.fork_hash);
    return {.needs_write = true};
  }

  CallState call_;
  const Command& command_;
  const sdp::Description* description_;
  DialogSet dialogs_{call_.signaling};
  SignalingHistory history_{call_.signaling};
  const DialogKeys keys_ = command_.get_header_keys();
  const Method method_ = command_.sip.method;
  const std::uint32_t cseq_ = *command_.sip.cseq;
  const SipMessage message_ = classify_message(command_, description_ != nullptr);
  bool may_be_other_fork_ = false;
};

}  // namespace

Result<SipEvent> read_sip_event(CallState call, const Command& command, const sdp::Description* description) {
  return SipEventReader(call, command, description).read_event();
}

}  // namespace pomona::ng
