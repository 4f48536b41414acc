#include "ng/dialog_set.hpp"

#include "common/text.hpp"
#include "ng/offer_transaction.hpp"
#include "ng/request_list.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

using proto::Dialog;

bool has_same_invite(const Dialog& left, const Dialog& right) {
  const auto get_cseq = [](const Dialog& dialog) {
    const proto::Request* invite = find_first_invite(dialog);
    return invite != nullptr ? invite->cseq() : 0;
  };
  return left.via_branch() == right.via_branch() && get_cseq(left) == get_cseq(right);
}

const proto::Party& get_initial_offerer(DialogMatch match) {
  return match.from_index == 0 && match.dialog->has_initial_offerer() ? match.dialog->initial_offerer()
                                                                      : match.get_from_party();
}

}  // namespace

tl::unexpected<std::string> make_ended_error(const DialogKeys& keys) {
  return make_error("the dialog with from-tag {:?} and to-tag {:?} has ended", keys.from_tag, keys.to_tag);
}

bool is_answered(const Dialog& dialog) {
  return dialog.state() == Dialog::EARLY || dialog.state() == Dialog::CONFIRMED;
}

bool is_accepted(const Dialog& dialog) {
  return dialog.state() == Dialog::ACCEPTED || dialog.state() == Dialog::CONFIRMED;
}

const proto::Request* find_first_invite(const Dialog& dialog) {
  return !dialog.requests().empty() && dialog.requests(0).is_first_invite() ? &dialog.requests(0) : nullptr;
}

void record_answer(Dialog& dialog) { dialog.set_state(is_accepted(dialog) ? Dialog::CONFIRMED : Dialog::EARLY); }

void record_acceptance(Dialog& dialog) { dialog.set_state(is_answered(dialog) ? Dialog::CONFIRMED : Dialog::ACCEPTED); }

DialogMatch resolve_equal_tags(DialogMatch match, bool is_answer, const std::string& via_branch,
                               const sdp::Description& description) {
  const Dialog& dialog = *match.dialog;
  if (dialog.parties(0).tag() != dialog.parties(1).tag() || !is_answered(dialog)) return match;
  // In order of significance.
  const auto list_evidence = [&](int from_index) {
    const proto::OfferTransaction& transaction = dialog.parties(from_index).transaction();
    const int sender_index = is_answer ? 1 - from_index : from_index;
    return std::array{!via_branch.empty() && via_branch == transaction.via_branch(),
                      to_endpoint(dialog.legs(sender_index).remote()) == to_endpoint(description.audio.endpoint()),
                      has_same_origin(dialog.parties(sender_index).forwarded_version(), description),
                      is_answer && transaction.state() == proto::OfferTransaction::PENDING};
  };
  return {match.dialog, list_evidence(1) > list_evidence(0) ? 1 : 0};
}

void DialogSet::normalize_tags(DialogKeys& keys) const {
  for (std::string* tag : {&keys.from_tag, &keys.to_tag}) {
    if (find_match([&](DialogMatch match) { return match.get_from_party().tag() == *tag; })) continue;
    const auto known =
        find_match([&](DialogMatch match) { return equals_ignoring_case(match.get_from_party().tag(), *tag); });
    if (known) *tag = known->get_from_party().tag();
  }
}

std::optional<DialogMatch> DialogSet::find_dialog(const DialogKeys& keys) const {
  return find_match([&](DialogMatch match) {
    return match.get_from_party().tag() == keys.from_tag &&
           (keys.to_tag.empty() || match.get_to_party().tag() == keys.to_tag);
  });
}

std::optional<DialogMatch> DialogSet::find_offer(const DialogKeys& keys) const {
  const auto has_offer = [&](DialogMatch match) {
    return match.get_from_party().tag() == keys.from_tag && get_initial_offerer(match).transaction().has_offer();
  };
  if (const auto match = find_dialog(keys)) {
    if (const auto reoffer = find_untagged_reoffer(keys)) return reoffer;
    return is_answered(*match->dialog) || !is_current(*match->dialog) || has_offer(*match) ? match : std::nullopt;
  }
  const auto fork =
      find_match([&](DialogMatch match) { return has_offer(match) && match.dialog->via_branch() == keys.via_branch; });
  return fork || has_fork_ended(keys.via_branch) ? fork : find_match(has_offer);
}

std::optional<DialogMatch> DialogSet::find_untagged_reoffer(const DialogKeys& keys) const {
  return find_match([&](DialogMatch match) {
    return match.dialog->may_be_reoffer() && match.dialog->via_branch() == keys.via_branch &&
           match.get_from_party().tag() == keys.from_tag && match.get_to_party().tag().empty();
  });
}

Result<DialogMatch> DialogSet::select_offer_dialog(const DialogKeys& keys, bool may_be_in_response) {
  for (proto::EndedDialog& ended : *state_.mutable_ended_dialogs()) {
    if (keys.to_tag.empty() && ended.via_branch() == keys.via_branch) ended.set_is_reusable(true);
  }
  const auto existing = find_match([&](DialogMatch match) {
    if (match.get_from_party().tag() != keys.from_tag) return false;
    if (!keys.to_tag.empty()) return match.get_to_party().tag() == keys.to_tag;
    return match.from_index == 1 || match.dialog->via_branch() == keys.via_branch;
  });
  if (existing) return *existing;
  const bool names_new_fork =
      may_be_in_response && !keys.via_branch.empty() && !has_fork(keys.via_branch) && !has_fork_ended(keys.via_branch);
  if (find_ended_dialog(keys) != nullptr && !names_new_fork) return make_ended_error(keys);
  return add_dialog(keys);
}

std::optional<DialogMatch> DialogSet::find_adjacent_dialog(const DialogKeys& keys) const {
  const auto shares_tag = [&](DialogMatch match) {
    return match.get_from_party().tag() == keys.from_tag ||
           (!keys.to_tag.empty() && match.get_to_party().tag() == keys.to_tag);
  };
  const auto connected =
      find_match([&](DialogMatch match) { return match.dialog->is_connected() && shares_tag(match); });
  return connected ? connected : find_match(shares_tag);
}

Result<DialogMatch> DialogSet::add_dialog(const DialogKeys& keys) {
  const auto sibling = find_adjacent_dialog(keys);
  if (!sibling && !state_.dialogs().empty()) {
    return make_error("from-tag: {:?} is not a party of the existing call with this call-id", keys.from_tag);
  }
  if (!sibling) state_.set_caller_index(keys.to_tag.empty() ? 0 : 1);
  const DialogMatch match{state_.add_dialogs(), sibling ? sibling->from_index : 0};
  match.dialog->add_parties()->set_tag(match.from_index == 0 ? keys.from_tag : keys.to_tag);
  match.dialog->add_parties()->set_tag(match.from_index == 0 ? keys.to_tag : keys.from_tag);
  match.dialog->set_via_branch(keys.via_branch);
  return match;
}

Result<DialogMatch> DialogSet::select_answer_dialog(const DialogKeys& keys) {
  std::optional<DialogMatch> match = find_offer(keys);
  if (!match) {
    return make_error("from-tag: {:?} has no offer that to-tag {:?} could answer", keys.from_tag, keys.to_tag);
  }
  const std::string& answerer_tag = match->get_to_party().tag();
  if (answerer_tag == keys.to_tag) return *match;
  // One answerer may use the same tag for several forks.
  const bool names_unanswered_fork =
      answerer_tag.empty() && !keys.via_branch.empty() && keys.via_branch == match->dialog->via_branch();
  const proto::EndedDialog* ended = find_ended_dialog(keys);
  if (ended != nullptr && (!names_unanswered_fork || ended->via_branch() == keys.via_branch)) {
    return make_ended_error(keys);
  }
  // If the request forked beyond the proxy, one offer has several answerers.
  if (!answerer_tag.empty()) match = add_sibling(*match);
  match->get_to_party().set_tag(keys.to_tag);
  return *match;
}

DialogMatch DialogSet::add_sibling(DialogMatch sibling) {
  const DialogMatch match{state_.add_dialogs(), sibling.from_index};
  match.dialog->set_via_branch(sibling.dialog->via_branch());
  match.dialog->add_parties();
  match.dialog->add_parties();
  match.dialog->set_role(sibling.dialog->role());
  match.get_from_party() = get_initial_offerer(sibling);
  if (proto::OfferTransaction& transaction = *match.get_from_party().mutable_transaction(); transaction.has_offer()) {
    start_initial_offer(transaction, transaction.offer());
    transaction.mutable_offer()->clear_is_new();
  }
  if (const proto::Request* invite = find_first_invite(*sibling.dialog)) {
    *match.dialog->add_requests() = copy_unanswered_request(*invite);
    match.get_from_party().set_min_cseq(invite->cseq());
  }
  return match;
}

void DialogSet::keep_offer(Dialog& dialog) {
  if (has_dialog([&](const Dialog& other) { return &other != &dialog && has_same_invite(other, dialog); })) return;
  const proto::Request* invite = find_first_invite(dialog);
  add_sibling({&dialog, invite != nullptr ? static_cast<int>(invite->sender_index()) : get_caller_index()});
}

bool DialogSet::record_responder(const std::string& tag) {
  const auto& tags = state_.responder_tags();
  if (tag.empty() || tags.size() == 2 || std::ranges::count(tags, tag) > 0) return false;
  state_.add_responder_tags(tag);
  return true;
}

bool DialogSet::may_change_tag(const Dialog& dialog, const DialogKeys& keys) const {
  const bool names_other_fork = has_fork(keys.via_branch) && dialog.via_branch() != keys.via_branch;
  const bool has_other_responder = std::ranges::any_of(state_.responder_tags(), [&](const std::string& tag) {
    return tag != dialog.parties(1 - get_caller_index()).tag();
  });
  return !has_ended_dialog(keys) && !names_other_fork && !has_other_responder && !state_.has_evicted_dialog() &&
         !has_dialog([&](const Dialog& other) {
           const bool has_other_branch = has_fork(keys.via_branch) && other.via_branch() != keys.via_branch;
           return &other != &dialog && is_answered(other) && !has_other_branch;
         });
}

bool DialogSet::may_have_lost_answer(const Dialog& dialog, const DialogKeys& keys) const {
  return state_.has_evicted_dialog() || has_ended_dialog(keys) ||
         has_dialog([&](const Dialog& other) { return &other != &dialog && is_answered(other); });
}

bool DialogSet::has_fork(const std::string& via_branch) const {
  return !via_branch.empty() && std::ranges::count(state_.dialogs(), via_branch, &Dialog::via_branch) > 0;
}

bool DialogSet::has_fork_ended(const std::string& via_branch) const {
  return !via_branch.empty() && !has_fork(via_branch) &&
         std::ranges::any_of(state_.ended_dialogs(), [&](const proto::EndedDialog& ended) {
           return ended.has_fork_ended() && ended.via_branch() == via_branch;
         });
}

const proto::EndedDialog* DialogSet::find_ended_dialog(const DialogKeys& keys, bool is_reusable) const {
  for (int index = state_.ended_dialogs_size() - 1; index >= 0; --index) {
    const proto::EndedDialog& ended = state_.ended_dialogs(index);
    if (ended.is_reusable() == is_reusable && std::ranges::count(ended.tags(), keys.from_tag) > 0 &&
        std::ranges::count(ended.tags(), keys.to_tag) > 0) {
      return &ended;
    }
  }
  return nullptr;
}

proto::EndedDialog& DialogSet::end_dialog(const Dialog* dialog, bool ends_fork) {
  proto::EndedDialog& ended = *state_.add_ended_dialogs();
  // The rejection of a re-offer does not end the dialog whose first answer is still to come.
  if (!ends_fork || !dialog->precedes_answer()) {
    for (const proto::Party& party : dialog->parties()) ended.add_tags(party.tag());
  }
  ended.set_via_branch(dialog->via_branch());
  ended.set_has_fork_ended(ends_fork);
  ended.set_fork_hash(dialog->fork_hash());
  remove_dialog(dialog);
  return ended;
}

proto::EndedDialog& DialogSet::record_ended_tags(const DialogKeys& keys) {
  proto::EndedDialog& ended = *state_.add_ended_dialogs();
  ended.add_tags(keys.from_tag);
  ended.add_tags(keys.to_tag);
  ended.set_via_branch(state_.dialogs(0).via_branch());
  return ended;
}

bool DialogSet::evict_dialog(bool may_end_fork) {
  const auto& dialogs = state_.dialogs();
  const auto is_evictable = [&](const Dialog& dialog) {
    return !dialog.is_connected() && !is_accepted(dialog) && &dialog != &*dialogs.rbegin() &&
           !dialog.parties(1 - get_caller_index()).tag().empty();
  };
  auto evicted = std::ranges::find_if(dialogs, [&](const Dialog& dialog) {
    return is_evictable(dialog) &&
           std::ranges::count_if(dialogs, std::bind_front(has_same_invite, std::cref(dialog))) > 1;
  });
  if (evicted == dialogs.end() && !state_.ended_dialogs().empty()) {
    state_.mutable_ended_dialogs()->DeleteSubrange(0, 1);
    state_.set_has_evicted_dialog(true);
    return true;
  }
  if (evicted == dialogs.end() && may_end_fork) evicted = std::ranges::find_if(dialogs, is_evictable);
  // Once a fork has accepted the call, the others need no offer.
  if (evicted == dialogs.end() && is_accepted(*dialogs.rbegin())) {
    evicted = std::ranges::find_if(dialogs, [](const Dialog& dialog) { return dialog.state() == Dialog::OFFERED; });
  }
  if (evicted == dialogs.end()) return false;
  remove_dialog(&*evicted);
  state_.set_has_evicted_dialog(true);
  return true;
}

void DialogSet::remove_dialog(const Dialog* dialog) {
  move_to_end(dialog);
  state_.mutable_dialogs()->RemoveLast();
}

void DialogSet::move_to_end(const Dialog* dialog) {
  auto& dialogs = *state_.mutable_dialogs();
  const auto position = std::find(dialogs.pointer_begin(), dialogs.pointer_end(), dialog);
  std::rotate(position, position + 1, dialogs.pointer_end());
}

}  // namespace pomona::ng
