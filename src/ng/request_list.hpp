// The requests of a dialog whose proxy sends CSeq. A request is identified by its sender and its CSeq, and that of an
// INVITE includes its ACK and the PRACK that answers its offer.
#pragma once

#include "ng/dialog_set.hpp"

namespace pomona::ng {

inline bool has_late_offer(const proto::Request& request) { return request.phase() >= proto::Request::LATE_OFFERED; }

// These are for the requests of the from-party. They return nullptr if there is no record.
proto::Request* find_request(DialogMatch match, std::uint32_t cseq);
// Returns the INVITE whose offer the SDP in the PRACK with `cseq` answers.
proto::Request* find_acknowledged_invite(DialogMatch match, std::uint32_t cseq);

// Forgets the oldest request within the dialog if there are too many.
proto::Request& add_request(DialogMatch match, proto::Request request);

// Returns `request` as it was before its first response, for a response with another To tag.
proto::Request copy_unanswered_request(const proto::Request& request);

// Tells the requests before `answered`, which is one of the dialog's, that it has got its first answer.
void supersede_requests(proto::Dialog& dialog, const proto::Request& answered);

// Returns the offer that the SDP of `command` may answer, or nullptr. `command` has the SIP keys.
const proto::Offer* find_answered_offer(const DialogSet& dialogs, const Command& command);

}  // namespace pomona::ng
