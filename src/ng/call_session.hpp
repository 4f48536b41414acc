#pragma once

#include "control/requests.hpp"
#include "ng/dialog_set.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::ng {

// How to rewrite an SDP, and the leg of the side that receives it.
struct ForwardedMedia {
  proto::Media media;
  int leg_index = 0;
  sdp::OriginChanges origin;
};

// Applies one ng command to a copy of a call, and derives the call's two legs from the dialog that answered last.
// Leg 0 faces the sender of the first offer.
class CallSession {
 public:
  enum class DeleteEffect : std::uint8_t { none, updates_call, deletes_call };

  // Starts a new call.
  CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time);
  explicit CallSession(const control::CallRecord& record);
  // dialogs_ refers to state_.
  CallSession(const CallSession&) = delete;

  // Returns the dialog that the legs belong to, or nullptr if ng did not create the call.
  const proto::Dialog* get_connected_dialog() const;
  const proto::Call& get_call() const { return call_; }
  control::EndpointClaims get_endpoint_claims() const { return claims_; }
  // Since the Unix epoch.
  std::chrono::seconds get_creation_time() const { return std::chrono::seconds(state_.creation_time_s()); }
  Duration get_last_signal_time() const { return std::chrono::milliseconds(state_.last_signal_time_ms()); }
  // Returns the offer that `command` answers, which is empty if it answers none.
  const proto::Offer& get_answered_offer(const Command& command) const;

  // An offer within an answered dialog changes no leg until its own answer, so a rejected re-INVITE has no effect.
  Result<ForwardedMedia> apply_offer(const Command& command, const sdp::Description& description);
  // Returns true if the offer was within an answered dialog. The delete for its rejection then keeps the call.
  bool record_refused_offer(const DialogKeys& keys);
  Result<ForwardedMedia> apply_answer(const Command& command, const sdp::Description& description);
  // Fails if a 2xx without SDP would leave its dialog without media.
  Result<> check_answered(const DialogKeys& keys) const;
  // Applies the flags "provisional" and "final" of a command other than delete.
  void record_response(const Command& command);
  DeleteEffect apply_delete(DialogKeys keys, bool is_bye);

  // Applies the call-wide `options` and returns the description to commit.
  Result<proto::Call> build_call(const Options& options) &&;

 private:
  std::optional<DialogMatch> find_answered_dialog(const DialogKeys& keys) const;
  void record_reoffer(DialogMatch match, std::optional<proto::Offer> offer, const std::string& via_branch);
  // Stores the legs that result from `answer` in the dialog, and returns the stream to forward.
  Result<proto::Media> update_legs(DialogMatch match, const proto::Media& answer, const Options& options);
  void connect_dialog(const proto::Dialog* dialog);
  // Connects a dialog whose endpoints the current command has not signaled.
  void restore_dialog(const proto::Dialog* dialog);

  std::string infer_from_tag(const DialogKeys& keys) const;
  bool survives_bye(const DialogKeys& keys) const;
  // `to_index` is the leg of the side that did not send the delete.
  std::vector<const proto::Dialog*> list_deleted_dialogs(const DialogKeys& keys, int to_index) const;
  DeleteEffect end_dialogs(const std::vector<const proto::Dialog*>& dialogs, const std::string& via_branch);

  proto::Call call_;
  proto::SignalingState state_;
  DialogSet dialogs_{state_};
  control::EndpointClaims claims_{};
  Duration age_{};
};

}  // namespace pomona::ng
