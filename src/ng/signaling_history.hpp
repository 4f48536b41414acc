// A SIP retransmission reaches the relay as a new ng command, with a cookie of its own. A call therefore remembers the
// SDPs and via-branches that it has seen, and the group remembers the calls and dialogs that have ended.
#pragma once

#include <string_view>

#include "ng/command.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

class SignalingHistory {
 public:
  // `state` must outlive this object.
  explicit SignalingHistory(proto::SignalingState& state) : state_(state) {}

  // Records the SDP of an offer or answer. Returns false if its sender has sent it in that dialog before.
  bool add_description(std::string_view sender_tag, std::string_view receiver_tag, std::string_view sdp);

  // These are about requests within a dialog, not about the first INVITE. An empty `via_branch` is never recorded.
  void add_request(std::string_view via_branch);
  bool has_request(std::string_view via_branch) const;
  bool has_any_request() const { return !state_.request_hashes().empty(); }

  // These are about first INVITEs with a 2xx or an acknowledged failure, which outlive their dialogs.
  void add_accepted_invite(const DialogKeys& keys, std::uint32_t cseq);
  bool has_accepted_invite(std::string_view from_tag, std::uint32_t cseq) const;
  // Returns false if it was recorded before.
  bool add_acknowledged_invite(const DialogKeys& keys, std::uint32_t cseq);
  bool has_acknowledged_invite(const DialogKeys& keys, std::uint32_t cseq) const;
  // Returns their tombstone keys.
  std::vector<std::uint64_t> list_invite_keys(std::string_view call_id) const;

  // Records the options that concern the whole call, and returns `options` without those whose value is the last
  // recorded one. Another command may have changed their effect since. A message of a completed exchange, which
  // `is_repetition` marks, can only add an option that has no value yet.
  Options add_options(Options options, bool is_repetition);

 private:
  proto::SignalingState& state_;
};

// For control::DeleteCall::tombstone_keys. The order of the tags does not matter.
std::uint64_t compute_call_key(std::string_view call_id);
std::uint64_t compute_dialog_key(std::string_view call_id, std::string_view first_tag, std::string_view second_tag);
// Replaces compute_dialog_key() for a dialog whose INVITE has failed, because a retry of that INVITE may get the same
// tags. `keys.via_branch` is the INVITE's for an offer in a response to it, and is empty for any other offer.
std::uint64_t compute_early_dialog_key(std::string_view call_id, const DialogKeys& keys);
// Of a first INVITE that has failed or ended. The to-tag of `keys` does not count.
std::uint64_t compute_invite_key(std::string_view call_id, const DialogKeys& keys, std::uint32_t cseq);
// Of one whose failure the caller has acknowledged, so that the proxy tries no further target.
std::uint64_t compute_acknowledged_invite_key(std::string_view call_id, const DialogKeys& keys, std::uint32_t cseq);
// Of a first INVITE that had a 2xx, whichever via-branch its copy has.
std::uint64_t compute_accepted_invite_key(std::string_view call_id, std::string_view from_tag, std::uint32_t cseq);

}  // namespace pomona::ng
