// The SIP message behind an ng command, and the table that decides whether its SDP is an offer, an answer or a copy.
#pragma once

#include "common/time.hpp"
#include "ng/dialog_set.hpp"

namespace pomona::ng {

// The columns of the table. The first four have an SDP.
enum class SipMessage : std::uint8_t {
  request,
  provisional,
  success,
  // An ACK, or the PRACK that answers a late offer.
  acknowledgment,
  success_without_sdp,
  failure,
  // A later request of the dialog has got its first answer.
  later_answer,
  // Any other message. It changes no request.
  other,
};

enum class SipAction : std::uint8_t {
  none,
  record_offer,
  apply_answer,
  // These two rewrite the SDP, and change nothing.
  repeat_offer,
  repeat_answer,
  // The exchange is over, but a new SDP in a response still moves its sender's leg. Others are repeated.
  revise_offer,
  revise_answer,
  // Takes a 2xx to the first INVITE that brings no answer for an answer with port 0.
  decline_offer,
  // Exchanges the dialog's legs with the request's previous_legs, if it has any.
  restore_legs,
};

struct Transition {
  SipAction action = SipAction::none;
  proto::Request::Phase next_phase = proto::Request::NO_OFFER;
};

Transition get_transition(proto::Request::Phase phase, SipMessage message);

// The dialogs that a BYE or the failure of a first INVITE ends.
struct DialogEnding {
  std::vector<const proto::Dialog*> dialogs;
  // The via-branch of a first INVITE that ends with them.
  std::optional<std::string> fork_branch;
  // The CSeq of their first INVITE, if it has failed.
  std::optional<std::uint32_t> failed_cseq;
  bool restores_early_dialog = false;
  // The dialogs that remain may be dead too.
  bool may_end_call = false;
};

struct SipEvent {
  SipMessage message = SipMessage::other;
  // The request that the message belongs to, as it was before the message.
  proto::Request request;
  // The from-party has sent the SDP. `dialog` is null if the message has none.
  DialogMatch sender;
  // The message belongs to a request within the dialog, and not to the first INVITE.
  bool is_in_dialog = false;
  // The SDP cannot be a retransmission.
  bool is_new = false;
  // A CSeq or via-branch ties the answer to its offer.
  bool is_identified = false;
  // The message is the first INVITE, or a 1xx to it.
  bool is_ringing = false;
  // The message is a 2xx to the first INVITE, and the first one in the dialog of `sender`.
  bool is_final = false;
  bool accepts_dialog = false;
  // That 2xx has given an early dialog a new tag, but may be from another fork, which has sent nothing before.
  bool may_be_other_fork = false;
  DialogEnding ending;
  // The call must be written even if the transition changes nothing.
  bool needs_write = false;
  std::string warning;
  // Where the call keeps `request`, or only its offer. Either may be null.
  proto::Request* stored_request = nullptr;
  proto::Offer* stored_offer = nullptr;
};

struct CallState {
  proto::SignalingState& signaling;
  bool is_ringing = false;
  Duration age{};
};

// These two add the dialogs and records that the event needs to `call`, which must be discarded after an error.
// `description` is null unless the command has an SDP that the relay accepts.

// For a command with the keys sip-method and cseq.
Result<SipEvent> read_sip_event(CallState call, const Command& command, const sdp::Description* description);
// For a command without them. It guesses from the tags, the via-branch, the flags and the SDPs that came before.
Result<SipEvent> infer_sip_event(CallState call, const Command& command, const sdp::Description* description);

// Whether the call is past its first INVITE, so that a dialog with a new tag is a B2BUA's and not a fork's.
bool is_established(CallState call);

// Returns the event for a message that is known to be a BYE from the from-tag of `keys`.
SipEvent make_bye_event(CallState call, const DialogKeys& keys);
// Likewise, for the end of an early dialog whose first INVITE other forks may still accept.
SipEvent make_early_ending(CallState call, const DialogKeys& keys);
// Returns the ending of the whole call, except for dialogs that another party than those of `keys` is joining it with.
DialogEnding make_call_ending(const DialogSet& dialogs, const DialogKeys& keys);

}  // namespace pomona::ng
