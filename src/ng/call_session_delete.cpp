// The part of CallSession that undoes answers, and replaces and ends dialogs.
#include "ng/call_session.hpp"
#include "ng/endpoint_claims.hpp"

namespace pomona::ng {

using proto::Dialog;

void CallSession::restore_legs(SipEvent& event) {
  Dialog& dialog = *event.sender.dialog;
  if (event.message == SipMessage::failure && is_joining(dialog)) dialog.set_role(Dialog::REPLACED);
  if (event.request.previous_legs().empty()) return;
  dialog.mutable_legs()->Swap(event.request.mutable_previous_legs());
  if (dialog.is_connected()) connect_dialog(dialog, kRestoredLegs);
}

void CallSession::replace_dialogs(Dialog& dialog, bool has_success_response) {
  if (has_success_response || has_accepted_dialog()) record_acceptance(dialog);
  for (Dialog& other : *state_.mutable_dialogs()) {
    // Another party may be about to replace this one, unless it is a fork of the same INVITE.
    if (is_joining(other) && find_first_invite(other) == nullptr) continue;
    other.set_role(Dialog::REPLACED);
    if (&other != &dialog) other.set_state(is_answered(other) ? Dialog::EARLY : Dialog::OFFERED);
  }
  dialog.set_role(Dialog::CURRENT);
  if (is_accepted(dialog)) call_.clear_is_ringing();
  connect_dialog(dialog, kNewLegs);
}

bool CallSession::end_dialogs(const DialogEnding& ending) {
  const bool has_remaining_dialog = dialogs_.has_dialog([&](const Dialog& dialog) {
    return dialog.role() != Dialog::REPLACED && std::ranges::count(ending.dialogs, &dialog) == 0;
  });
  if (!has_remaining_dialog) return true;
  may_have_ended_ = ending.may_end_call;
  if (ending.dialogs.empty()) return false;
  for (const Dialog* dialog : ending.dialogs) {
    const bool ends_fork = is_current(*dialog) && (is_accepted(*dialog) || dialog->via_branch() == ending.fork_branch);
    proto::EndedDialog& ended = dialogs_.end_dialog(dialog, ends_fork);
    if (ending.failed_cseq) ended.set_failed_cseq(*ending.failed_cseq);
  }
  if (get_connected_dialog()->is_connected()) {
    may_have_ended_ = false;
    return false;
  }
  const auto find_dialog = [this](Dialog::State state) {
    return dialogs_.find_match(
        [state](DialogMatch match) { return match.dialog->state() == state && is_current(*match.dialog); });
  };
  const auto early = ending.restores_early_dialog && !has_accepted_dialog() ? find_dialog(Dialog::EARLY) : std::nullopt;
  if (const auto confirmed = find_dialog(Dialog::CONFIRMED)) {
    connect_dialog(*confirmed->dialog, kRestoredLegs);
  } else {
    // If only a joining dialog remains, its failure may never be reported.
    const bool awaits_replacement = !dialogs_.has_dialog(is_current);
    may_have_ended_ = may_have_ended_ || awaits_replacement;
    disconnect_leg(*call_.mutable_legs(1));
    if (dialogs_.get_caller_index() == 1 || awaits_replacement) disconnect_leg(*call_.mutable_legs(0));
    for (proto::Leg& leg : *call_.mutable_extra_legs()) leg.Clear();
    call_.clear_candidate_legs();
    // It may have ended without a delete, and its endpoint may belong to another call's unconnected fork by now.
    if (early) set_candidate_legs(call_, early->dialog->legs());
  }
  return false;
}

}  // namespace pomona::ng
