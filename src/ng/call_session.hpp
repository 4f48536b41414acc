#pragma once

#include "ng/leg_candidates.hpp"
#include "ng/negotiation.hpp"
#include "ng/signaling_history.hpp"
#include "ng/sip_event.hpp"
#include "ng/stream_selection.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::ng {

// How to rewrite an SDP, and the leg of the side that receives it.
struct ForwardedMedia {
  proto::Media media;
  int leg_index = 0;
  sdp::OriginChanges origin;
};

struct CommandResult {
  enum class Effect : std::uint8_t { none, updates_call, deletes_call };

  Effect effect = Effect::none;
  // If the command has an SDP.
  ForwardedMedia forwarded;
  std::string warning;
};

// Applies one ng command to a copy of a call, and derives the call's legs from its connected dialog. Even legs face
// the sender of the first offer. Only an SDP that cannot be a retransmission takes an endpoint from another call.
class CallSession {
 public:
  // Starts a new call.
  CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time);
  explicit CallSession(const control::CallRecord& record);
  // dialogs_ and history_ refer to state_.
  CallSession(const CallSession&) = delete;

  // Returns the dialog that the legs belong to, else the newest one, or nullptr if ng did not create the call.
  const proto::Dialog* get_connected_dialog() const;
  const proto::Call& get_call() const { return call_; }
  proto::Call& get_mutable_call() { return call_; }
  proto::SignalingState& get_mutable_state() { return state_; }
  // The call with the endpoint of the re-offer that has just been applied, if there is one.
  const std::optional<proto::Call>& get_offered_call() const { return offered_call_; }
  control::EndpointClaims get_endpoint_claims() const { return claims_; }
  // Whether the command's SDP is known to be the first of its dialog, or may replace that.
  bool adds_party() const { return adds_party_; }
  // Whether the command's SDP belongs to a completed exchange, even if apply_command has failed.
  bool repeats_description() const { return repeats_description_; }
  // Since the Unix epoch.
  std::chrono::seconds get_creation_time() const { return std::chrono::seconds(state_.creation_time_s()); }
  Duration get_last_signal_time() const { return std::chrono::milliseconds(state_.last_signal_time_ms()); }
  void normalize_tags(DialogKeys& keys) const { dialogs_.normalize_tags(keys); }
  // Returns the offer that `command` answers, which is empty if it answers none.
  const proto::Offer& get_answered_offer(const Command& command) const;
  // Returns the tombstone keys of each dialog that was answered or accepted, or has ended, and of each first INVITE.
  std::vector<std::uint64_t> list_dialog_keys() const;

  // `description` is null unless `command` has an SDP that the relay accepts. After an error, the session must be
  // discarded. An offer within an answered dialog changes no leg until its own answer. This selects the streams of
  // `description`.
  Result<CommandResult> apply_command(const Command& command, sdp::Description* description,
                                      bool group_admits_opaque_streams = false);

  // Applies those of `options` that concern the whole call. apply_command does that by itself.
  void apply_options(const Options& options);

  // Returns the description to commit.
  Result<proto::Call> build_call(bool is_tentative) &&;

 private:
  // An SDP of a command, and the event that it belongs to.
  struct SdpEvent {
    SipEvent& event;
    sdp::Description& description;
    const Options& options;
    OpaqueRestrictions restrictions;
    // A failure of its request can still undo it.
    bool is_provisional = false;
  };

  static void disconnect_leg(proto::Leg& leg);
  static ForwardedMedia forward_media(const SdpEvent& sdp, proto::Media media);
  // For an SDP that changes nothing.
  static ForwardedMedia repeat_media(const SdpEvent& sdp, proto::Media media);
  Result<ForwardedMedia> apply_description(SipAction action, const SdpEvent& sdp);
  void connect_dialog(proto::Dialog& dialog, LegOrigins origins);
  // Applies what the event says about the first INVITE. Returns true if that changes the call.
  bool record_progress(const SipEvent& event, SipAction action);
  bool has_accepted_dialog() const { return dialogs_.has_dialog(is_accepted); }
  proto::Liveness get_liveness(bool is_tentative) const;

  // In call_session_offer.cpp.
  static Result<NegotiatedOffer> negotiate_streams(const SdpEvent& sdp);
  Result<ForwardedMedia> record_offer(const SdpEvent& sdp);
  static Result<ForwardedMedia> repeat_offer(const SdpEvent& sdp);

  // In call_session_answer.cpp.
  Result<ForwardedMedia> apply_answer(const SdpEvent& sdp);
  Result<ForwardedMedia> revise_answer(const SdpEvent& sdp);
  static Result<ForwardedMedia> repeat_answer(const SdpEvent& sdp);
  // Gives `dialog` legs without endpoints.
  void decline_media(proto::Dialog& dialog) const;
  // Returns an error unless a query with the flag refuse-lost-answer has the refusal that it expects, or lacks one.
  Result<> check_lost_answer(const Command& command, const SipEvent& event, SipAction action) const;
  // Makes the callee's endpoint in the connected `dialog` a candidate. A fork that has lost soon stops sending from it.
  void await_callee_media(proto::Dialog& dialog);
  // Connects the dialog unless the answer is a repeat or a losing fork's.
  void connect_answered_dialog(const SdpEvent& sdp, bool is_first_answer, LegOrigins origins);

  // In call_session_delete.cpp.
  void restore_legs(SipEvent& event);
  // Connects the joining `dialog` in place of the current ones.
  void replace_dialogs(proto::Dialog& dialog, bool has_success_response);
  // Returns true if the call ends.
  bool end_dialogs(const DialogEnding& ending);

  proto::Call call_;
  proto::SignalingState state_;
  DialogSet dialogs_{state_};
  SignalingHistory history_{state_};
  control::EndpointClaims claims_{};
  std::optional<proto::Call> offered_call_;
  bool adds_party_ = false;
  bool repeats_description_ = false;
  // The command is a delete that keeps the call, although it may have been meant to end it.
  bool may_have_ended_ = false;
  Duration age_{};
};

}  // namespace pomona::ng
