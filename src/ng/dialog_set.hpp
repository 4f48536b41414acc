#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "ng/command.hpp"
#include "proto/signaling.pb.h"
#include "sdp/description.hpp"

namespace pomona::ng {

bool is_answered(const proto::Dialog& dialog);
// Whether the proxy has reported a 2xx to the first INVITE.
bool is_accepted(const proto::Dialog& dialog);
inline bool is_current(const proto::Dialog& dialog) { return dialog.role() == proto::Dialog::CURRENT; }
inline bool is_joining(const proto::Dialog& dialog) { return dialog.role() == proto::Dialog::JOINING; }
// Returns nullptr unless the proxy has sent the CSeq of the dialog's first INVITE.
const proto::Request* find_first_invite(const proto::Dialog& dialog);
void record_answer(proto::Dialog& dialog);
void record_acceptance(proto::Dialog& dialog);

tl::unexpected<std::string> make_ended_error(const DialogKeys& keys);

// A dialog, and the leg of a command's from-tag in it. That side is the offerer in an answer command too.
struct DialogMatch {
  proto::Party& get_from_party() const { return *dialog->mutable_parties(from_index); }
  proto::Party& get_to_party() const { return *dialog->mutable_parties(1 - from_index); }
  DialogMatch get_reverse() const { return {dialog, 1 - from_index}; }

  proto::Dialog* dialog = nullptr;
  int from_index = 0;
};

// If both sides have chosen the same tag, tells them apart by `description`. Its sender is the result's to-party if
// `is_answer`, and otherwise its from-party.
DialogMatch resolve_equal_tags(DialogMatch match, bool is_answer, const std::string& via_branch,
                               const sdp::Description& description);

// The SIP dialogs of one call. It matches a command's tags and via-branch to one of them. Party 0 of every dialog is on
// the side that sent the first offer: the caller, or a fork if that offer was in a response.
class DialogSet {
 public:
  // `state` must outlive this object.
  explicit DialogSet(proto::SignalingState& state) : state_(state) {}

  int get_caller_index() const { return static_cast<int>(state_.caller_index()); }

  bool has_dialog(const auto& predicate) const { return std::ranges::any_of(state_.dialogs(), predicate); }
  std::vector<const proto::Dialog*> list_dialogs(const auto& predicate) const {
    std::vector<const proto::Dialog*> dialogs;
    for (const proto::Dialog& dialog : state_.dialogs()) {
      if (predicate(dialog)) dialogs.push_back(&dialog);
    }
    return dialogs;
  }

  // Prefers the dialog that was added or connected last.
  std::optional<DialogMatch> find_match(const auto& predicate) const {
    for (int index = state_.dialogs_size() - 1; index >= 0; --index) {
      for (const int from_index : {0, 1}) {
        if (const DialogMatch match{state_.mutable_dialogs(index), from_index}; predicate(match)) return match;
      }
    }
    return std::nullopt;
  }

  // Gives each tag that differs from a known one only in case, which SIP ignores, the spelling of that one.
  void normalize_tags(DialogKeys& keys) const;
  // Without a to-tag, the from-tag alone must match.
  std::optional<DialogMatch> find_dialog(const DialogKeys& keys) const;
  // Returns the dialog of an answer, or another one that has its offer.
  std::optional<DialogMatch> find_offer(const DialogKeys& keys) const;
  // Returns the fork with the via-branch of `keys`, if its offer may be a re-offer that lacks the to-tag.
  std::optional<DialogMatch> find_untagged_reoffer(const DialogKeys& keys) const;

  // These two add a dialog if `keys` name a new one. Only an offer that `may_be_in_response` to the first INVITE can
  // reuse the tags of an ended dialog.
  Result<DialogMatch> select_offer_dialog(const DialogKeys& keys, bool may_be_in_response);
  Result<DialogMatch> select_answer_dialog(const DialogKeys& keys);
  // Returns a dialog that shares a tag with `keys`, and that is connected if possible. Its from-index is that of the
  // from-tag of `keys`, given that the shared tag keeps its leg.
  std::optional<DialogMatch> find_adjacent_dialog(const DialogKeys& keys) const;
  // Fails unless the dialog is the call's first or has an adjacent one.
  Result<DialogMatch> add_dialog(const DialogKeys& keys);
  // Adds a dialog for a further answerer to the request that started `sibling`.
  DialogMatch add_sibling(DialogMatch sibling);
  // Makes sure that the request that started `dialog` can be answered after that dialog has ended.
  void keep_offer(proto::Dialog& dialog);

  // Takes the To tag of a 1xx without SDP to the first INVITE. Returns whether the call has changed.
  bool record_responder(const std::string& tag);
  // Some gateways change their tag between the provisional and the final response. Returns whether a 2xx with `keys`,
  // which name no dialog, can come from no other answerer than that of `dialog`.
  bool may_change_tag(const proto::Dialog& dialog, const DialogKeys& keys) const;

  // For a 2xx with `keys` whose `dialog` has no answer. Returns whether its caller may have one all the same: from a
  // dialog that has been forgotten or ended, or from another tag of that answerer.
  bool may_have_lost_answer(const proto::Dialog& dialog, const DialogKeys& keys) const;

  bool has_fork(const std::string& via_branch) const;
  bool has_fork_ended(const std::string& via_branch) const;
  // Returns the newest one with the tags of `keys`, or nullptr.
  const proto::EndedDialog* find_ended_dialog(const DialogKeys& keys, bool is_reusable = false) const;
  bool has_ended_dialog(const DialogKeys& keys) const {
    return find_ended_dialog(keys) != nullptr || find_ended_dialog(keys, /*is_reusable=*/true) != nullptr;
  }

  // Removes `dialog`. With `ends_fork`, later commands with its via-branch are taken as retransmissions.
  proto::EndedDialog& end_dialog(const proto::Dialog* dialog, bool ends_fork);
  // Records the end of a dialog that has sent no SDP.
  proto::EndedDialog& record_ended_tags(const DialogKeys& keys);
  // Forgets the oldest early dialog that is not connected, or else the oldest ended one. The last dialog of a fork has
  // that fork's offer, and is kept unless `may_end_fork`. Returns false if there is nothing to forget.
  bool evict_dialog(bool may_end_fork);
  void remove_dialog(const proto::Dialog* dialog);
  void move_to_end(const proto::Dialog* dialog);

 private:
  proto::SignalingState& state_;
};

}  // namespace pomona::ng
