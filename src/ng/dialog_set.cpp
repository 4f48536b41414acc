#include "ng/dialog_set.hpp"

#include "ng/offer_transaction.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::ng {
namespace {

using proto::Dialog;

const proto::Party& get_initial_offerer(DialogMatch match) {
  return match.from_index == 0 && match.dialog->has_initial_offerer() ? match.dialog->initial_offerer()
                                                                      : match.get_from_party();
}

auto make_ended_error(const DialogKeys& keys) {
  return make_error("the dialog with from-tag {:?} and to-tag {:?} has ended", keys.from_tag, keys.to_tag);
}

}  // namespace

bool is_answered(const Dialog& dialog) {
  return dialog.state() == Dialog::EARLY || dialog.state() == Dialog::CONFIRMED;
}

bool is_accepted(const Dialog& dialog) {
  return dialog.state() == Dialog::ACCEPTED || dialog.state() == Dialog::CONFIRMED;
}

void record_answer(Dialog& dialog) { dialog.set_state(is_accepted(dialog) ? Dialog::CONFIRMED : Dialog::EARLY); }

void record_acceptance(Dialog& dialog) { dialog.set_state(is_answered(dialog) ? Dialog::CONFIRMED : Dialog::ACCEPTED); }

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
    return is_answered(*match->dialog) || has_offer(*match) ? match : std::nullopt;
  }
  const auto fork =
      find_match([&](DialogMatch match) { return has_offer(match) && match.dialog->via_branch() == keys.via_branch; });
  return fork || has_fork_ended(keys.via_branch) ? fork : find_match(has_offer);
}

Result<DialogMatch> DialogSet::select_offer_dialog(const DialogKeys& keys) {
  if (keys.to_tag.empty()) {
    auto& ended_dialogs = *state_.mutable_ended_dialogs();
    sdp::erase_elements(ended_dialogs, [&](const proto::EndedDialog& ended) {
      return !ended.has_fork_ended() || ended.via_branch() == keys.via_branch;
    });
    std::ranges::for_each(ended_dialogs, &proto::EndedDialog::clear_tags);
  }
  const auto existing = find_match([&](DialogMatch match) {
    if (match.get_from_party().tag() != keys.from_tag) return false;
    if (!keys.to_tag.empty()) return match.get_to_party().tag() == keys.to_tag;
    return match.from_index == 1 || match.dialog->via_branch() == keys.via_branch;
  });
  if (existing) return *existing;
  const bool names_new_fork =
      !keys.via_branch.empty() && !has_fork(keys.via_branch) && !has_fork_ended(keys.via_branch);
  if (find_ended_dialog(keys) != nullptr && !names_new_fork) return make_ended_error(keys);

  // A fork shares one tag with an earlier dialog, and that side keeps its leg.
  const auto sibling = find_match([&](DialogMatch match) {
    return match.get_from_party().tag() == keys.from_tag ||
           (!keys.to_tag.empty() && match.get_to_party().tag() == keys.to_tag);
  });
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
  match.get_from_party() = get_initial_offerer(sibling);
  if (proto::OfferTransaction& transaction = *match.get_from_party().mutable_transaction(); transaction.has_offer()) {
    start_initial_offer(transaction, transaction.offer());
  }
  return match;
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

const proto::EndedDialog* DialogSet::find_ended_dialog(const DialogKeys& keys) const {
  for (int index = state_.ended_dialogs_size() - 1; index >= 0; --index) {
    const proto::EndedDialog& ended = state_.ended_dialogs(index);
    if (std::ranges::count(ended.tags(), keys.from_tag) > 0 && std::ranges::count(ended.tags(), keys.to_tag) > 0) {
      return &ended;
    }
  }
  return nullptr;
}

void DialogSet::end_dialog(const Dialog* dialog, bool ends_fork) {
  proto::EndedDialog& ended = *state_.add_ended_dialogs();
  for (const proto::Party& party : dialog->parties()) ended.add_tags(party.tag());
  ended.set_via_branch(dialog->via_branch());
  ended.set_has_fork_ended(ends_fork);
  move_to_end(dialog);
  state_.mutable_dialogs()->RemoveLast();
}

void DialogSet::move_to_end(const Dialog* dialog) {
  auto& dialogs = *state_.mutable_dialogs();
  const auto position = std::find(dialogs.pointer_begin(), dialogs.pointer_end(), dialog);
  std::rotate(position, position + 1, dialogs.pointer_end());
}

}  // namespace pomona::ng
