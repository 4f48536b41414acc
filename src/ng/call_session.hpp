#pragma once

#include "control/requests.hpp"
#include "ng/command.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

// The stream to describe in a rewritten SDP, and the leg of the side that receives that SDP.
struct ForwardedMedia {
  proto::Media media;
  int leg_index = 0;
};

// Applies one ng command to a copy of a call: it matches tags and via-branches to SIP dialogs, and derives the call's
// two legs from the dialog that answered last. Leg 0 faces the sender of the first offer.
class CallSession {
 public:
  enum class DeleteEffect : std::uint8_t { none, updates_call, deletes_call };

  // Starts a new call.
  explicit CallSession(const std::string& call_id);
  explicit CallSession(const control::CallRecord& record);

  // Returns the dialog that the legs belong to, or nullptr if ng did not create the call.
  const proto::Branch* get_connected_branch() const;
  const proto::Call& get_call() const { return call_; }
  control::EndpointClaims get_endpoint_claims() const { return claims_; }
  Duration get_last_signal_time() const { return std::chrono::milliseconds(state_.last_signal_time_ms()); }
  // Returns the stream that `command` answers, which is empty if it answers none.
  const proto::Media& get_answered_offer(const Command& command);

  // An offer within an answered dialog changes no leg until its own answer, so a rejected re-INVITE has no effect.
  Result<ForwardedMedia> apply_offer(const Command& command, proto::Media media);
  // Returns true if the offer was within an answered dialog. The delete for its rejection then keeps the call.
  bool record_refused_offer(const Command& command);
  Result<ForwardedMedia> apply_answer(const Command& command, proto::Media media);
  // Applies the flags "provisional" and "final" of a command other than delete.
  void record_response(const Command& command);
  DeleteEffect apply_delete(const Command& command);

  // Applies the call-wide options of `command` and returns the description to commit.
  Result<proto::Call> build_call(const Command& command) &&;

 private:
  // A branch, and the leg of a command's from-tag in it.
  struct Match {
    proto::Branch* branch = nullptr;
    int from_index = 0;
  };

  // Prefers the newest branch.
  template <typename Predicate>
  std::optional<Match> find_branch(Predicate is_match);
  std::optional<Match> find_dialog(const Command& command);
  Result<Match> select_offer_branch(const Command& command);
  Result<Match> select_answer_branch(const Command& command);
  void start_reoffer(const Match& match, const Command& command);
  void connect_branch(const proto::Branch* branch);
  // Connects a branch whose endpoints the current command has not signaled.
  void restore_branch(const proto::Branch* branch);
  bool has_fork(const std::string& via_branch) const;
  Result<> check_not_deleted(const Command& command) const;
  std::string infer_from_tag(const Command& command);
  bool is_rejection(const proto::Party& offerer, const Command& command) const;
  bool cancel_reoffer(const Command& command);
  DeleteEffect end_dialog(const Command& command);
  // `peer_index` is the leg of the side that did not send the delete.
  DeleteEffect delete_branches(const Command& command, int peer_index);

  proto::Call call_;
  proto::SignalingState state_;
  control::EndpointClaims claims_;
  Duration age_{};
};

}  // namespace pomona::ng
