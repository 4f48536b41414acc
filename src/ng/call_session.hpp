#pragma once

#include "control/requests.hpp"
#include "ng/dialog_set.hpp"
#include "ng/leg_candidates.hpp"
#include "ng/signaling_history.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::ng {

// How to rewrite an SDP, and the leg of the side that receives it.
struct ForwardedMedia {
  proto::Media media;
  int leg_index = 0;
  sdp::OriginChanges origin;
};

// Applies one ng command to a copy of a call, and derives the call's two legs from its connected dialog. Leg 0 faces
// the sender of the first offer. Only an SDP that cannot be a retransmission takes an endpoint from another call.
class CallSession {
 public:
  enum class DeleteEffect : std::uint8_t { none, updates_call, deletes_call };

  // Starts a new call.
  CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time);
  explicit CallSession(const control::CallRecord& record);
  // dialogs_ and history_ refer to state_.
  CallSession(const CallSession&) = delete;

  // Returns the dialog that the legs belong to, else the newest one, or nullptr if ng did not create the call.
  const proto::Dialog* get_connected_dialog() const;
  const proto::Call& get_call() const { return call_; }
  // The call with the endpoint of the re-offer that has just been applied, if there is one.
  const std::optional<proto::Call>& get_offered_call() const { return offered_call_; }
  control::EndpointClaims get_endpoint_claims() const { return claims_; }
  // Since the Unix epoch.
  std::chrono::seconds get_creation_time() const { return std::chrono::seconds(state_.creation_time_s()); }
  Duration get_last_signal_time() const { return std::chrono::milliseconds(state_.last_signal_time_ms()); }
  // Returns the offer that `command` answers, which is empty if it answers none.
  const proto::Offer& get_answered_offer(const Command& command) const;
  // Returns the tombstone keys of each dialog that was answered or accepted, or has ended.
  std::vector<std::uint64_t> list_dialog_keys() const;

  // An offer within an answered dialog changes no leg until its own answer, so a rejected re-INVITE has no effect.
  Result<ForwardedMedia> apply_offer(const Command& command, const sdp::Description& description);
  // Returns true if the offer was within an answered dialog. The delete for its rejection then keeps the call.
  bool record_refused_offer(const DialogKeys& keys);
  Result<ForwardedMedia> apply_answer(const Command& command, const sdp::Description& description);
  // Gives the dialog of a 2xx without SDP its early answer, and fails if there is none and no late offer.
  Result<> adopt_early_answer(const DialogKeys& keys);
  // Takes a 2xx that has no answer at all for one with port 0, so that a re-INVITE can connect its dialog. Returns
  // false if the dialog has ended, or another one has accepted the call.
  bool decline_unanswered_offer(DialogKeys keys);
  // Applies the flags "provisional" and "final" of a command other than delete.
  void record_response(const Command& command);
  DeleteEffect apply_delete(DialogKeys keys, bool is_bye);

  // Applies the call-wide `options` and returns the description to commit.
  Result<proto::Call> build_call(const Options& options) &&;

 private:
  using LegOrigins = std::array<LegOrigin, kMaxLegCount>;

  // How an answer relates to the earlier commands of its dialog.
  struct AnswerFacts {
    // Its sender has not sent this SDP in the dialog before.
    bool has_new_description = false;
    // No earlier answer has been applied to its offer.
    bool is_first_answer = false;
    // It is in the first 2xx of the dialog, according to the flag "final".
    bool is_acceptance = false;
    // It belongs to a request within the dialog, and not to the first INVITE.
    bool is_in_dialog = false;
  };

  static void disconnect_leg(proto::Leg& leg);
  static void replace_leg(proto::Leg& leg, proto::Leg replacement, std::uint32_t signaled_port);
  static ForwardedMedia forward_media(proto::Media media, const sdp::Description& description, const Options& options,
                                      proto::Dialog& dialog, int sender_index);
  void connect_dialog(proto::Dialog& dialog, LegOrigins origins);
  bool has_accepted_dialog() const { return std::ranges::any_of(state_.dialogs(), is_accepted); }
  proto::Liveness get_liveness(bool is_tentative) const;

  // In call_session_offer.cpp.
  std::optional<DialogMatch> find_reoffer_dialog(const DialogKeys& keys) const;
  // `command` has an SDP that is not new. Returns its dialog if it is a retransmission, and not a new offer.
  std::optional<DialogMatch> find_repeated_offer(const Command& command, const sdp::Description& description) const;
  // Whether `command` is the first 2xx of an unanswered dialog, and has another SDP than its last 1xx.
  bool replaces_early_offer(const Command& command, const sdp::Description& description) const;
  void record_reoffer(DialogMatch match, std::optional<proto::Offer> offer, const std::string& via_branch);
  Result<DialogMatch> record_initial_offer(const Command& command, proto::Offer offer);

  // In call_session_answer.cpp.
  void adopt_untagged_reoffer(const DialogKeys& keys);
  void adopt_preceding_reoffer(const DialogKeys& keys);
  bool is_current_answer(DialogMatch match, const Command& command, const sdp::Description& description,
                         const AnswerFacts& facts) const;
  ForwardedMedia apply_superseded_answer(DialogMatch match, const Command& command, const sdp::Description& description,
                                         AnswerFacts facts);
  static LegOrigins select_origins(DialogMatch match, const AnswerFacts& facts, bool has_via_branch);
  // Stores the legs that result from `answer` in the dialog, and returns the stream to forward.
  Result<proto::Media> update_legs(DialogMatch match, const proto::Media& answer, const Options& options);
  // Connects `dialog` unless the answer is a repeat or a losing fork's.
  void connect_answered_dialog(proto::Dialog& dialog, const AnswerFacts& facts, bool is_provisional,
                               LegOrigins origins);

  // In call_session_delete.cpp.
  std::string infer_from_tag(const DialogKeys& keys) const;
  std::optional<DialogMatch> find_rejected_offer(const DialogKeys& keys) const;
  void undo_provisional_answers(proto::Dialog& dialog, const proto::OfferTransaction& transaction);
  bool survives_bye(const DialogKeys& keys) const;
  // Ends the dialog with both tags of `keys`, and keeps the first INVITE's offer for its other forks.
  DeleteEffect end_named_dialog(const DialogKeys& keys);
  // Applies a delete that names neither a dialog nor a fork.
  DeleteEffect apply_unspecific_delete(const std::string& via_branch, bool is_from_caller);
  // `to_index` is the leg of the side that did not send the delete.
  std::vector<const proto::Dialog*> list_deleted_dialogs(const DialogKeys& keys, int to_index) const;
  DeleteEffect end_dialogs(const std::vector<const proto::Dialog*>& dialogs, const std::string& via_branch,
                           bool restores_early_dialog);

  proto::Call call_;
  proto::SignalingState state_;
  DialogSet dialogs_{state_};
  SignalingHistory history_{state_};
  control::EndpointClaims claims_{};
  std::optional<proto::Call> offered_call_;
  // The command is a delete that keeps the call, although it may have been meant to end it.
  bool may_have_ended_ = false;
  Duration age_{};
};

}  // namespace pomona::ng
