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

// False for an answer that belongs to an earlier offer.
bool accepts_answer(const proto::OfferTransaction& transaction, const std::string& via_branch,
                    const std::string& initial_via_branch);

// Applies an answer to `transaction`. `reverse_transaction` is the answerer's own.
void complete_offer(proto::OfferTransaction& transaction, proto::OfferTransaction& reverse_transaction);

// Whether a delete with `via_branch` reports the failure of this re-offer, and not the end of the dialog.
bool is_rejection(const proto::OfferTransaction& transaction, const std::string& via_branch, Duration call_age);

// Applies a delete for which is_rejection is true.
void cancel_offer(proto::OfferTransaction& transaction);

}  // namespace pomona::ng
