// Every guess for a proxy that sends no sip-method and cseq. The call's OfferTransactions and SignalingHistory are the
// memory of these guesses, so the inference also updates them, and corrects an earlier guess that a command disproves.
#include "ng/offer_transaction.hpp"
#include "ng/session_version.hpp"
#include "ng/signaling_history.hpp"
#include "ng/sip_event.hpp"

namespace pomona::ng {
namespace {

using proto::Dialog;
using proto::OfferTransaction;
using proto::Request;

class SipEventInference {
 public:
  SipEventInference(CallState call, const Command& command, const sdp::Description* description)
      : call_(call), command_(command), description_(description) {}

  Result<SipEvent> infer_event() {
    using enum Command::Type;
    if (command_.type == delete_call || command_.type == rollback) return infer_ending();
    if (command_.type == offer && description_ == nullptr) return infer_refused_offer();
    Result<SipEvent> event = command_.type == offer    ? infer_offer()
                             : command_.type == answer ? infer_answer()
                                                       : infer_query();
    if (!event) return event;
    event->is_ringing = options_.is_provisional && !history_.has_request(keys_.via_branch);
    event->is_final = options_.is_final;
    event->accepts_dialog = event->sender.dialog != nullptr && is_acceptance(*event->sender.dialog);
    event->needs_write = true;
    return event;
  }

 private:
  static SipEvent make_event(SipMessage message, Request::Phase phase, DialogMatch sender) {
    SipEvent event{.message = message, .sender = sender};
    event.request.set_phase(phase);
    return event;
  }

  bool has_flag() const { return options_.is_provisional || options_.is_final; }
  bool has_accepted_dialog() const { return dialogs_.has_dialog(is_accepted); }
  bool is_acceptance(const Dialog& dialog) const {
    return options_.is_final && !keys_.to_tag.empty() && !is_accepted(dialog) && is_current(dialog);
  }
  DialogMatch resolve_sender(DialogMatch match) const {
    return resolve_equal_tags(match, command_.type == Command::Type::answer, keys_.via_branch, *description_);
  }

  // Offers.

  Result<SipEvent> infer_offer() {
    const bool has_new_description =
        history_.add_description(keys_.from_tag, keys_.to_tag, command_.sdp) || replaces_early_offer();
    const bool is_known_request = history_.has_request(keys_.via_branch);
    if (const auto repeated = has_new_description ? std::nullopt : find_repeated_offer()) {
      SipEvent event = make_event(SipMessage::request, Request::COMPLETED, *repeated);
      event.is_in_dialog = is_known_request;
      return event;
    }
    const bool is_new = has_new_description || (!keys_.via_branch.empty() && !dialogs_.has_fork(keys_.via_branch));
    std::optional<DialogMatch> match = find_reoffer_dialog();
    if (!match) match = add_joining_dialog();
    bool is_pending = false;
    if (match) {
      match = resolve_sender(*match);
      const OfferTransaction& transaction = match->get_from_party().transaction();
      is_pending = !has_new_description && transaction.state() == OfferTransaction::PENDING &&
                   (is_known_request || transaction.via_branch().empty());
      record_reoffer(*match, proto::Offer(), keys_.via_branch);
      if (!is_current(*match->dialog) && is_new && !is_known_request) match->dialog->set_role(Dialog::JOINING);
    }
    const Result<DialogMatch> sender = match ? *match : record_initial_offer();
    if (!sender) return tl::make_unexpected(sender.error());
    SipEvent event = make_event(SipMessage::request, is_pending ? Request::OFFERED : Request::NO_OFFER, *sender);
    event.is_in_dialog = match.has_value();
    event.is_new = is_new;
    event.stored_offer = sender->get_from_party().mutable_transaction()->mutable_offer();
    return event;
  }

  // The delete for the rejection of a refused re-offer must keep the call.
  SipEvent infer_refused_offer() {
    std::optional<DialogMatch> match = find_reoffer_dialog();
    if (!match) match = add_joining_dialog();
    if (!match) return {};
    // A repeated refusal must not replace a later offer.
    if (!history_.has_request(keys_.via_branch) ||
        is_open_request(match->get_from_party().transaction(), keys_.via_branch)) {
      record_reoffer(*match, std::nullopt, keys_.via_branch);
    }
    return {.needs_write = true};
  }

  // Without a to-tag, the caller's offer is the first INVITE again, sent to the next target after one that gave early
  // media. A request within a dialog can overtake the ACK that brings the dialog's first answer.
  std::optional<DialogMatch> find_reoffer_dialog() const {
    const auto match = dialogs_.find_dialog(keys_);
    if (!match || (keys_.to_tag.empty() && match->from_index == 0)) return std::nullopt;
    const bool has_own_request =
        !keys_.to_tag.empty() && !keys_.via_branch.empty() && !dialogs_.has_fork(keys_.via_branch);
    return is_answered(*match->dialog) || has_own_request || !is_current(*match->dialog) ? match : std::nullopt;
  }

  // Adds the dialog of an offer with one new tag, if that is a B2BUA's and not a fork's.
  std::optional<DialogMatch> add_joining_dialog() {
    const auto adjacent = keys_.to_tag.empty() ? std::nullopt : dialogs_.find_adjacent_dialog(keys_);
    if (!adjacent || dialogs_.find_dialog(keys_) || dialogs_.find_ended_dialog(keys_) != nullptr) return std::nullopt;
    const int caller_index = dialogs_.get_caller_index();
    const bool is_from_new_party = adjacent->get_from_party().tag() != keys_.from_tag;
    const bool replaces_caller = is_from_new_party == (adjacent->from_index == caller_index);
    if (replaces_caller ? !dialogs_.has_dialog(is_answered) : !is_established(call_)) return std::nullopt;
    const bool is_from_callee = is_from_new_party && !replaces_caller;
    // After an INVITE without SDP, each fork's response has an offer.
    const bool may_be_fork = has_flag() ||
                             (keys_.via_branch.empty() && !has_accepted_dialog() &&
                              std::ranges::all_of(call_.signaling.dialogs(), is_current)) ||
                             dialogs_.has_fork(keys_.via_branch) || dialogs_.has_fork_ended(keys_.via_branch);
    if (is_from_callee && caller_index == 1 && may_be_fork) return std::nullopt;
    const DialogMatch match = *dialogs_.add_dialog({keys_.from_tag, keys_.to_tag, adjacent->dialog->via_branch()});
    match.dialog->set_role(Dialog::REPLACED);
    match.dialog->set_precedes_answer(is_from_callee && caller_index == 0 && !has_flag());
    return match;
  }

  // The SDP is not new. Returns its dialog if it is a retransmission, and not a new offer.
  std::optional<DialogMatch> find_repeated_offer() const {
    std::optional<DialogMatch> match = dialogs_.find_dialog(keys_);
    if (!match) return std::nullopt;
    match = resolve_sender(*match);
    if (history_.has_request(keys_.via_branch)) {
      // Until the answer, a proxy may send the offer again with other options.
      return is_open_request(match->get_from_party().transaction(), keys_.via_branch) ? std::nullopt : match;
    }
    const bool may_be_ringing = !is_accepted(*match->dialog) && is_current(*match->dialog);
    if (keys_.via_branch != match->dialog->via_branch() || (keys_.to_tag.empty() && may_be_ringing))
      return std::nullopt;
    // A proxy may also send one via-branch, or none, for a whole dialog.
    const bool is_first_invite = has_flag() || (!keys_.via_branch.empty() && history_.has_any_request());
    return is_first_invite ? match : std::nullopt;
  }

  // Whether this is the first 2xx of an unanswered dialog, and has another SDP than its last 1xx.
  bool replaces_early_offer() const {
    const auto match = options_.is_final && !command_.is_initial_offer() ? dialogs_.find_dialog(keys_) : std::nullopt;
    return match && match->dialog->state() == Dialog::OFFERED &&
           match->get_from_party().forwarded_version().received_hash() != hash_description(*description_);
  }

  Result<DialogMatch> record_initial_offer() {
    const bool is_call_answered = dialogs_.has_dialog(is_answered);
    const bool is_to_caller =
        dialogs_.get_caller_index() == 1 && call_.signaling.dialogs(0).parties(1).tag() == keys_.to_tag;
    const bool may_be_in_response = call_.is_ringing || has_accepted_dialog()
                                        ? has_flag()
                                        : is_to_caller && !history_.has_request(keys_.via_branch);
    Result<DialogMatch> match = dialogs_.select_offer_dialog(keys_, may_be_in_response);
    if (!match) return match;
    match->dialog->clear_initial_offerer();
    match->dialog->set_may_be_reoffer(is_call_answered && match->get_to_party().tag().empty() &&
                                      !options_.is_provisional);
    match->dialog->set_precedes_answer(match->from_index == 1 && dialogs_.get_caller_index() == 0 &&
                                       !match->get_to_party().transaction().has_offer() && !has_flag());
    start_initial_offer(*match->get_from_party().mutable_transaction(), proto::Offer());
    return match;
  }

  void record_reoffer(DialogMatch match, std::optional<proto::Offer> offer, const std::string& via_branch) {
    Dialog& dialog = *match.dialog;
    if (!dialog.has_initial_offerer()) *dialog.mutable_initial_offerer() = dialog.parties(0);
    // A proxy may send one via-branch for a whole dialog. That one does not identify the re-INVITE.
    const std::string request_branch = via_branch == dialog.via_branch() ? "" : via_branch;
    if (!history_.has_request(request_branch)) {
      dialog.clear_is_superseded();
      match.get_to_party().mutable_transaction()->set_is_overtaken(true);
    }
    history_.add_request(request_branch);
    start_reoffer(*match.get_from_party().mutable_transaction(), std::move(offer), request_branch, call_.age);
  }

  // Answers.

  Result<SipEvent> infer_answer() {
    adopt_untagged_reoffer();
    adopt_preceding_reoffer(keys_);
    adopt_new_answerer();
    const Result<DialogMatch> selected = dialogs_.select_answer_dialog(keys_);
    if (!selected) return tl::make_unexpected(selected.error());
    const DialogMatch match = resolve_sender(*selected);
    OfferTransaction& transaction = *match.get_from_party().mutable_transaction();
    std::optional<OfferTransaction> later_transaction;
    if (has_suspended_request(transaction, keys_.via_branch)) later_transaction = resume_suspended_offer(transaction);

    SipEvent event = make_event(options_.is_provisional ? SipMessage::provisional : SipMessage::success,
                                Request::SUPERSEDED, match.get_reverse());
    event.is_new = history_.add_description(keys_.to_tag, keys_.from_tag, command_.sdp);
    event.is_in_dialog = history_.has_request(keys_.via_branch);
    // It may be a delayed response of the earlier dialog with these tags.
    if (!is_acceptance(*match.dialog) && !event.is_in_dialog &&
        dialogs_.find_ended_dialog(keys_, /*is_reusable=*/true) != nullptr) {
      event.is_new = false;
    }
    if (is_current_answer(match, event)) {
      record_current_answer(match, event);
    } else if (!is_answered(*match.dialog)) {
      return make_error("via-branch: {:?} is not that of the dialog's offer", keys_.via_branch);
    } else if (event.is_in_dialog || is_accepted(*match.dialog)) {
      event.is_new = false;
    }
    if (later_transaction) {
      if (options_.is_provisional) *later_transaction->mutable_suspended() = transaction;
      transaction = std::move(*later_transaction);
    }
    return event;
  }

  // A re-offer without a to-tag looks like a new fork, until its answer names an existing dialog.
  void adopt_untagged_reoffer() {
    const auto fork = dialogs_.find_untagged_reoffer(keys_);
    const auto match = dialogs_.find_dialog(keys_);
    if (!fork || !match) return;
    record_reoffer(*match, fork->get_from_party().transaction().offer(), keys_.via_branch);
    *match->get_from_party().mutable_forwarded_version() = fork->get_from_party().forwarded_version();
    dialogs_.remove_dialog(fork->dialog);
  }

  // A re-offer that has overtaken its sender's first answer looks like a new party's. That answer names the real fork.
  void adopt_preceding_reoffer(const DialogKeys& keys) {
    const auto fork = dialogs_.find_dialog(keys);
    if (!fork || !fork->dialog->precedes_answer() || fork->from_index != 0) return;
    const OfferTransaction transaction = fork->get_to_party().transaction();
    const std::string via_branch = is_current(*fork->dialog) ? fork->dialog->via_branch() : transaction.via_branch();
    dialogs_.remove_dialog(fork->dialog);
    const Result<DialogMatch> match = dialogs_.select_answer_dialog(keys);
    if (match && transaction.has_offer()) record_reoffer({match->dialog, 1}, transaction.offer(), via_branch);
  }

  // A new party has answered an offer that was made after the first INVITE, so a B2BUA has passed it there.
  void adopt_new_answerer() {
    if (dialogs_.find_dialog(keys_) || dialogs_.find_ended_dialog(keys_) != nullptr || !is_established(call_)) return;
    const auto source = dialogs_.find_match([&](DialogMatch match) {
      const OfferTransaction& transaction = match.get_from_party().transaction();
      if (match.get_from_party().tag() != keys_.from_tag) return false;
      const bool has_dialog_branch = !has_flag() && keys_.via_branch == match.dialog->via_branch();
      if (transaction.state() == OfferTransaction::PENDING) {
        return transaction.via_branch().empty() ? has_dialog_branch : transaction.via_branch() == keys_.via_branch;
      }
      return transaction.state() == OfferTransaction::INITIAL && transaction.offer().is_new() && has_dialog_branch &&
             has_accepted_dialog() && (match.dialog->may_be_reoffer() || is_answered(*match.dialog));
    });
    if (!source) return;
    const DialogMatch match = *dialogs_.add_dialog({keys_.from_tag, keys_.to_tag, source->dialog->via_branch()});
    match.dialog->set_role(Dialog::JOINING);
    match.get_from_party() = source->get_from_party();
    source->get_from_party().clear_transaction();
    if (source->get_to_party().tag().empty()) dialogs_.remove_dialog(source->dialog);
  }

  bool is_current_answer(DialogMatch match, const SipEvent& event) const {
    const OfferTransaction& transaction = match.get_from_party().transaction();
    const bool has_fork_branch = keys_.via_branch == match.dialog->via_branch();
    const bool is_known_branch = event.is_in_dialog || (has_fork_branch && !transaction.via_branch().empty());
    if (!accepts_answer(transaction, keys_.via_branch, is_known_branch, call_.age)) return false;
    if (transaction.state() == OfferTransaction::CANCELED) return !options_.is_provisional;
    if (transaction.state() != OfferTransaction::ANSWERED || is_acceptance(*match.dialog)) return true;
    // A further answer replaces the previous one, unless the flags or the SDP's version show that it was sent earlier.
    const bool is_complete = transaction.has_final_answer() || (has_fork_branch && is_accepted(*match.dialog));
    if (event.is_new) return !is_complete || !options_.is_provisional;
    // Until the dialog's first re-offer, this may be a 2xx that returns to the SDP of an earlier provisional response.
    const bool is_outdated = match.dialog->has_initial_offerer() &&
                             is_earlier_version(match.get_to_party().forwarded_version(), *description_);
    return transaction.answer_hash() == hash_description(*description_) ||
           (!is_complete && !options_.is_provisional && !is_outdated);
  }

  void record_current_answer(DialogMatch match, SipEvent& event) {
    Dialog& dialog = *match.dialog;
    OfferTransaction& transaction = *match.get_from_party().mutable_transaction();
    const std::string& via_branch = keys_.via_branch;
    const bool is_first_answer = transaction.state() != OfferTransaction::ANSWERED;
    event.request.set_phase(is_first_answer ? Request::OFFERED : Request::EARLY_ANSWERED);
    *event.request.mutable_offer() = transaction.offer();
    event.is_identified = !via_branch.empty() && !transaction.via_branch().empty();
    if (is_first_answer && transaction.state() != OfferTransaction::INITIAL && is_answered(dialog)) {
      event.is_in_dialog = true;
      *transaction.mutable_previous_legs() = dialog.legs();
    }
    // An ACK or PRACK is a request of its own.
    const bool may_be_in_request =
        event.is_in_dialog || match.from_index != dialogs_.get_caller_index() || !is_current(dialog);
    if (may_be_in_request && !dialogs_.has_fork(via_branch)) history_.add_request(via_branch);
    dialog.clear_precedes_answer();
    complete_offer(transaction, *match.get_to_party().mutable_transaction(), via_branch);
    transaction.set_answer_hash(hash_description(*description_));
    if (options_.is_provisional) return;
    transaction.clear_previous_legs();
    transaction.set_has_final_answer(options_.is_final || is_accepted(dialog));
  }

  // Responses without SDP.

  Result<SipEvent> infer_query() {
    if (!options_.is_final) return SipEvent();
    const bool has_new_tag = !keys_.from_tag.empty() && !dialogs_.find_dialog(keys_);
    const auto early = select_early_dialog();
    // The ACK answers a late offer that was only in an unreliable provisional response.
    if (early && (is_answered(*early->dialog) || dialogs_.get_caller_index() == 1)) {
      const auto match = dialogs_.find_dialog(keys_);
      const auto awaits_answer = [](const proto::Party& party) {
        return party.transaction().state() == OfferTransaction::PENDING;
      };
      if (!match) return SipEvent();
      const bool is_early =
          is_answered(*match->dialog) && std::ranges::none_of(match->dialog->parties(), awaits_answer);
      SipEvent event =
          make_event(SipMessage::success_without_sdp, is_early ? Request::EARLY_ANSWERED : Request::NO_OFFER, *match);
      event.may_be_other_fork = has_new_tag;
      return event;
    }
    const auto error =
        make_error("the dialog with from-tag {:?} and to-tag {:?} has no answer", keys_.from_tag, keys_.to_tag);
    // For a query in a response, Kamailio sends the caller's tag as the to-tag.
    DialogKeys keys = keys_;
    if (keys.to_tag == call_.signaling.dialogs(0).parties(0).tag()) std::swap(keys.from_tag, keys.to_tag);
    if (keys.to_tag.empty() || dialogs_.get_caller_index() != 0 || has_accepted_dialog()) return error;
    adopt_preceding_reoffer(keys);
    const Result<DialogMatch> match = dialogs_.select_answer_dialog(keys);
    if (!match) return error;
    complete_offer(*match->get_from_party().mutable_transaction(), *match->get_to_party().mutable_transaction(),
                   keys.via_branch);
    return make_event(SipMessage::success_without_sdp, Request::OFFERED, match->get_reverse());
  }

  std::optional<DialogMatch> select_early_dialog() {
    auto match = dialogs_.find_dialog(keys_);
    if (match || dialogs_.find_ended_dialog(keys_) != nullptr) return match;
    match = dialogs_.find_match([&](DialogMatch other) {
      const std::string& tag = other.get_from_party().tag();
      return other.dialog->is_connected() && other.from_index == dialogs_.get_caller_index() &&
             (keys_.from_tag.empty() || tag == keys_.from_tag || tag == keys_.to_tag);
    });
    if (match && !keys_.from_tag.empty() && !has_accepted_dialog()) {
      if (!dialogs_.may_change_tag(*match->dialog, keys_)) return std::nullopt;
      match->get_to_party().set_tag(match->get_from_party().tag() == keys_.from_tag ? keys_.to_tag : keys_.from_tag);
    }
    return match;
  }

  // Deletes. A proxy sends one for a BYE, a CANCEL, and the failure of a call, a fork or a re-INVITE.

  SipEvent infer_ending() {
    const bool is_rollback = command_.type == Command::Type::rollback;
    const bool has_from_tag = !keys_.from_tag.empty();
    if (!has_from_tag) keys_.from_tag = infer_from_tag();
    if (keys_.from_tag.empty() && !is_rollback) return {.ending = make_call_ending(dialogs_, {})};
    const auto sender = dialogs_.find_dialog({.from_tag = keys_.from_tag});
    if (!sender || dialogs_.has_fork_ended(keys_.via_branch)) return {};
    if (options_.is_final && !is_rollback) return make_bye_event(call_, keys_);
    if (std::optional<SipEvent> rejection = infer_rejection()) return std::move(*rejection);
    if (is_rollback || history_.has_request(keys_.via_branch)) return {};

    const bool names_fork = dialogs_.has_fork(keys_.via_branch);
    const bool has_current_dialog = dialogs_
                                        .find_match([&](DialogMatch match) {
                                          return is_current(*match.dialog) &&
                                                 match.get_from_party().tag() == keys_.from_tag &&
                                                 (keys_.to_tag.empty() || match.get_to_party().tag() == keys_.to_tag);
                                        })
                                        .has_value();
    if (!has_current_dialog && dialogs_.find_dialog(keys_)) return make_bye_event(call_, keys_);
    if (!has_current_dialog && !names_fork && dialogs_.find_ended_dialog(keys_) != nullptr && is_established(call_))
      return {};
    // A delete in a response is no BYE. Without its via-branch, only the media shows which request has failed.
    const bool is_failure = command_.sip.is_response && command_.sip.status_code.value_or(300) >= 300;
    if (is_failure && !names_fork && is_established(call_)) {
      const bool may_end_call = keys_.via_branch.empty() && !has_accepted_dialog();
      return {.ending = {.may_end_call = may_end_call}, .needs_write = may_end_call};
    }
    if (!names_fork && keys_.to_tag.empty()) {
      return {.ending = infer_unspecific_ending(has_from_tag && sender->from_index == dialogs_.get_caller_index())};
    }
    // Without flags or a fork's via-branch, nothing shows whether the forks that remain are alive.
    const bool may_end_call = !names_fork && !has_accepted_dialog();
    if (may_end_call && (call_.is_ringing || !dialogs_.has_dialog(is_answered))) {
      SipEvent event = make_early_ending(call_, keys_);
      event.ending.may_end_call = !dialogs_.has_dialog([&](const Dialog& dialog) {
        return is_answered(dialog) && std::ranges::count(event.ending.dialogs, &dialog) == 0;
      });
      return event;
    }
    return {.ending = {.dialogs = list_deleted_dialogs(keys_, 1 - sender->from_index),
                       .fork_branch = keys_.via_branch,
                       .restores_early_dialog = true,
                       .may_end_call = may_end_call}};
  }

  // OpenSIPS sends no from-tag with a delete, even for a rejected re-INVITE or a single fork.
  std::string infer_from_tag() const {
    const auto names_sender = [&](DialogMatch match) {
      return keys_.to_tag.empty() ? is_rejection(match.get_from_party().transaction(), keys_.via_branch, call_.age)
                                  : match.get_to_party().tag() == keys_.to_tag;
    };
    auto sender = dialogs_.find_match(names_sender);
    if (!sender)
      sender = dialogs_.find_match([&](DialogMatch match) {
        return is_current(*match.dialog) && match.from_index == dialogs_.get_caller_index();
      });
    return sender ? sender->get_from_party().tag() : "";
  }

  std::optional<SipEvent> infer_rejection() {
    const auto make_rejection = [](DialogMatch match, const OfferTransaction& transaction) {
      SipEvent event = make_event(SipMessage::failure, Request::OFFERED, match);
      *event.request.mutable_previous_legs() = transaction.previous_legs();
      return event;
    };
    auto match = dialogs_.find_match([&](DialogMatch other) {
      return !keys_.via_branch.empty() && other.get_from_party().transaction().via_branch() == keys_.via_branch;
    });
    if (!match) match = dialogs_.find_dialog(keys_);
    if (match && is_rejection(match->get_from_party().transaction(), keys_.via_branch, call_.age)) {
      SipEvent event = make_rejection(*match, match->get_from_party().transaction());
      cancel_offer(*match->get_from_party().mutable_transaction());
      return event;
    }
    match = dialogs_.find_match([&](DialogMatch other) {
      return has_suspended_request(other.get_from_party().transaction(), keys_.via_branch);
    });
    if (!match) return std::nullopt;
    SipEvent event = make_rejection(*match, match->get_from_party().transaction().suspended());
    match->get_from_party().mutable_transaction()->clear_suspended();
    return event;
  }

  // The delete names neither a dialog nor a fork.
  DialogEnding infer_unspecific_ending(bool is_from_caller) const {
    // A proxy that sends the flags reports a BYE with "final", so a request without SDP has failed.
    const bool has_late_offer = call_.is_ringing && dialogs_.get_caller_index() == 1;
    if (!keys_.via_branch.empty() && (has_accepted_dialog() || has_late_offer)) return {};
    // Likewise, an INVITE that was forked before the proxy has failed, if one is still open.
    const auto fork = dialogs_.find_match([this](DialogMatch match) {
      return is_current(*match.dialog) && !dialogs_.has_dialog([&](const Dialog& dialog) {
        return is_accepted(dialog) && dialog.via_branch() == match.dialog->via_branch();
      });
    });
    if (!is_from_caller || !has_accepted_dialog() || !fork) return make_call_ending(dialogs_, keys_);
    return {list_deleted_dialogs({.via_branch = fork->dialog->via_branch()}, 0), fork->dialog->via_branch()};
  }

  // `to_index` is the leg of the side that did not send the delete.
  std::vector<const Dialog*> list_deleted_dialogs(const DialogKeys& keys, int to_index) const {
    if (const auto reoffer = dialogs_.find_untagged_reoffer(keys)) return {reoffer->dialog};
    std::vector<const Dialog*> with_tag;
    std::vector<const Dialog*> of_fork;
    for (const Dialog& dialog : call_.signaling.dialogs()) {
      // The failure of a request does not end an accepted dialog.
      if ((is_accepted(dialog) && !keys.via_branch.empty()) || !is_current(dialog)) continue;
      const std::string& tag = dialog.parties(to_index).tag();
      if (!tag.empty() && tag == keys.to_tag) with_tag.push_back(&dialog);
      // A fork that failed without sending SDP has no tag here.
      if (dialog.via_branch() == keys.via_branch && (keys.to_tag.empty() || tag.empty())) of_fork.push_back(&dialog);
    }
    return with_tag.empty() ? of_fork : with_tag;
  }

  CallState call_;
  const Command& command_;
  const sdp::Description* description_;
  DialogSet dialogs_{call_.signaling};
  SignalingHistory history_{call_.signaling};
  DialogKeys keys_ = command_.keys;
  const Options& options_ = command_.options;
};

}  // namespace

Result<SipEvent> infer_sip_event(CallState call, const Command& command, const sdp::Description* description) {
  return SipEventInference(call, command, description).infer_event();
}

}  // namespace pomona::ng
