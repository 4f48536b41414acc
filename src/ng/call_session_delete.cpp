// The part of CallSession that applies deletes. A proxy sends one for a BYE, a CANCEL, and the failure of a call, a
// fork or a re-INVITE.
#include "ng/call_session.hpp"
#include "ng/offer_transaction.hpp"

namespace pomona::ng {

// OpenSIPS sends no from-tag with a delete, even for a rejected re-INVITE or a single fork.
std::string CallSession::infer_from_tag(const DialogKeys& keys) const {
  const auto sender = dialogs_.find_match([&](DialogMatch match) {
    return keys.to_tag.empty() ? is_rejection(match.get_from_party().transaction(), keys.via_branch, age_)
                               : match.get_to_party().tag() == keys.to_tag;
  });
  return (sender ? sender->get_from_party() : state_.dialogs(0).parties(dialogs_.get_caller_index())).tag();
}

CallSession::DeleteEffect CallSession::apply_delete(DialogKeys keys, bool is_bye) {
  const bool has_from_tag = !keys.from_tag.empty();
  if (!has_from_tag) keys.from_tag = infer_from_tag(keys);
  if (keys.from_tag.empty()) return DeleteEffect::deletes_call;
  const auto sender = dialogs_.find_dialog({.from_tag = keys.from_tag});
  if (!sender || dialogs_.has_fork_ended(keys.via_branch)) return DeleteEffect::none;
  if (is_bye) return survives_bye(keys) ? end_named_dialog(keys) : DeleteEffect::deletes_call;
  if (const auto rejected = find_rejected_offer(keys)) {
    proto::OfferTransaction& transaction = *rejected->get_from_party().mutable_transaction();
    undo_provisional_answers(*rejected->dialog, transaction);
    cancel_offer(transaction);
    return DeleteEffect::updates_call;
  }
  if (const auto suspended = dialogs_.find_match([&](DialogMatch match) {
        return has_suspended_request(match.get_from_party().transaction(), keys.via_branch);
      })) {
    proto::OfferTransaction& transaction = *suspended->get_from_party().mutable_transaction();
    undo_provisional_answers(*suspended->dialog, transaction.suspended());
    transaction.clear_suspended();
    return DeleteEffect::updates_call;
  }
  if (history_.has_request(keys.via_branch)) return DeleteEffect::none;

  const bool names_fork = dialogs_.has_fork(keys.via_branch);
  if (!names_fork && keys.to_tag.empty()) {
    return apply_unspecific_delete(keys.via_branch, has_from_tag && sender->from_index == dialogs_.get_caller_index());
  }
  // Without flags or a fork's via-branch, nothing shows whether the forks that remain are alive.
  may_have_ended_ = !names_fork && !has_accepted_dialog();
  if (may_have_ended_ && (call_.is_ringing() || std::ranges::none_of(state_.dialogs(), is_answered))) {
    const DeleteEffect effect = end_named_dialog(keys);
    may_have_ended_ = std::ranges::none_of(state_.dialogs(), is_answered);
    return effect;
  }
  return end_dialogs(list_deleted_dialogs(keys, 1 - sender->from_index), keys.via_branch,
                     /*restores_early_dialog=*/true);
}

std::optional<DialogMatch> CallSession::find_rejected_offer(const DialogKeys& keys) const {
  const auto named = dialogs_.find_match([&](DialogMatch match) {
    return !keys.via_branch.empty() && match.get_from_party().transaction().via_branch() == keys.via_branch;
  });
  const auto match = named ? named : dialogs_.find_dialog(keys);
  return match && is_rejection(match->get_from_party().transaction(), keys.via_branch, age_) ? match : std::nullopt;
}

void CallSession::undo_provisional_answers(proto::Dialog& dialog, const proto::OfferTransaction& transaction) {
  if (transaction.previous_legs().empty()) return;
  *dialog.mutable_legs() = transaction.previous_legs();
  if (dialog.is_connected()) {
    connect_dialog(dialog, {LegOrigin::unchanged, LegOrigin::unchanged});
  }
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

CallSession::DeleteEffect CallSession::end_named_dialog(const DialogKeys& keys) {
  if (const auto match = dialogs_.find_dialog(keys)) {
    // The first INVITE outlives its early dialogs, and a fork that has sent no SDP yet may accept it.
    if (call_.is_ringing()) dialogs_.keep_offer(*match->dialog);
    return end_dialogs({match->dialog}, keys.via_branch, /*restores_early_dialog=*/false);
  }
  const bool may_be_fork = call_.is_ringing() || may_have_ended_;
  if (!may_be_fork || dialogs_.find_ended_dialog(keys) != nullptr) return DeleteEffect::none;
  dialogs_.record_ended_tags(keys);
  return DeleteEffect::updates_call;
}

CallSession::DeleteEffect CallSession::apply_unspecific_delete(const std::string& via_branch, bool is_from_caller) {
  // A proxy that sends the flags reports a BYE with "final", so a request without SDP has failed.
  const bool has_late_offer = call_.is_ringing() && dialogs_.get_caller_index() == 1;
  if (!via_branch.empty() && (has_accepted_dialog() || has_late_offer)) return DeleteEffect::none;
  if (!is_from_caller || !has_accepted_dialog()) return DeleteEffect::deletes_call;
  // Likewise, an INVITE that was forked before the proxy has failed, if one is still open.
  const auto is_open_fork = [this](DialogMatch match) {
    return std::ranges::none_of(state_.dialogs(), [&](const proto::Dialog& dialog) {
      return is_accepted(dialog) && dialog.via_branch() == match.dialog->via_branch();
    });
  };
  const auto fork = dialogs_.find_match(is_open_fork);
  if (!fork) return DeleteEffect::deletes_call;
  const DialogKeys fork_keys{.via_branch = fork->dialog->via_branch()};
  return end_dialogs(list_deleted_dialogs(fork_keys, 0), fork_keys.via_branch, /*restores_early_dialog=*/false);
}

std::vector<const proto::Dialog*> CallSession::list_deleted_dialogs(const DialogKeys& keys, int to_index) const {
  if (const auto reoffer = dialogs_.find_untagged_reoffer(keys)) return {reoffer->dialog};
  std::vector<const proto::Dialog*> with_tag;
  std::vector<const proto::Dialog*> of_fork;
  for (const proto::Dialog& dialog : state_.dialogs()) {
    // The failure of a request does not end an accepted dialog.
    if (is_accepted(dialog) && !keys.via_branch.empty()) continue;
    const std::string& tag = dialog.parties(to_index).tag();
    if (!tag.empty() && tag == keys.to_tag) with_tag.push_back(&dialog);
    // A fork that failed without sending SDP has no tag here.
    if (dialog.via_branch() == keys.via_branch && (keys.to_tag.empty() || tag.empty())) of_fork.push_back(&dialog);
  }
  return with_tag.empty() ? of_fork : with_tag;
}

CallSession::DeleteEffect CallSession::end_dialogs(const std::vector<const proto::Dialog*>& dialogs,
                                                   const std::string& via_branch, bool restores_early_dialog) {
  if (dialogs.empty()) return DeleteEffect::none;
  if (std::ssize(dialogs) == state_.dialogs_size()) return DeleteEffect::deletes_call;
  for (const proto::Dialog* dialog : dialogs) {
    dialogs_.end_dialog(dialog, /*ends_fork=*/is_accepted(*dialog) || dialog->via_branch() == via_branch);
  }
  if (get_connected_dialog()->is_connected()) {
    may_have_ended_ = false;
    return DeleteEffect::updates_call;
  }
  const auto find_dialog = [this](proto::Dialog::State state) {
    return dialogs_.find_match([state](DialogMatch match) { return match.dialog->state() == state; });
  };
  const auto early = restores_early_dialog && !has_accepted_dialog() ? find_dialog(proto::Dialog::EARLY) : std::nullopt;
  if (const auto confirmed = find_dialog(proto::Dialog::CONFIRMED)) {
    connect_dialog(*confirmed->dialog, {LegOrigin::unchanged, LegOrigin::unchanged});
  } else {
    disconnect_leg(*call_.mutable_legs(1));
    if (dialogs_.get_caller_index() == 1) disconnect_leg(*call_.mutable_legs(0));
    // It may have ended without a delete, and its endpoint may belong to another call's unconnected fork by now.
    if (early) set_candidate_legs(call_, early->dialog->legs());
  }
  return DeleteEffect::updates_call;
}

}  // namespace pomona::ng
