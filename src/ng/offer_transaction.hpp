// The transitions of a proto::OfferTransaction. ng commands carry no CSeq or status, so only tags, via-branches and
// this state tell an answer from a retransmitted one, and the rejection of a re-INVITE from a BYE.
#pragma once

#include <optional>

#include "common/time.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

void start_initial_offer(proto::OfferTransaction& transaction, proto::Offer offer);

// `offer` is absent if the relay has refused it. `via_branch` is empty if it does not identify the request.
void start_reoffer(proto::OfferTransaction& transaction, std::optional<proto::Offer> offer,
                   const std::string& via_branch, Duration call_age);

// Whether `via_branch` is that of this re-offer, which may still get its first answer.
bool is_open_request(const proto::OfferTransaction& transaction, const std::string& via_branch);

bool has_suspended_request(const proto::OfferTransaction& transaction, const std::string& via_branch);

// Replaces `transaction` with its suspended offer, and returns the later one.
proto::OfferTransaction resume_suspended_offer(proto::OfferTransaction& transaction);

// False for an answer that belongs to another offer, or to none. `is_known_branch` is true if an earlier request of
// the dialog had `via_branch`.
bool accepts_answer(const proto::OfferTransaction& transaction, const std::string& via_branch, bool is_known_branch,
                    Duration call_age);

// Applies an answer with `via_branch` to `transaction`. `reverse_transaction` is the answerer's own.
void complete_offer(proto::OfferTransaction& transaction, proto::OfferTransaction& reverse_transaction,
                    const std::string& via_branch);

// Keeps a retransmitted answer to an offer that a later SDP has replaced from restoring the earlier endpoints.
void close_completed_offer(proto::OfferTransaction& transaction);

// Whether a delete with `via_branch` reports the failure of this re-offer, and not the end of the dialog.
bool is_rejection(const proto::OfferTransaction& transaction, const std::string& via_branch, Duration call_age);

// Applies a delete for which is_rejection is true.
void cancel_offer(proto::OfferTransaction& transaction);

}  // namespace pomona::ng
