// A proxy usually sends its options only with the first INVITE, and a session refresh must not undo them. So an SDP
// within a dialog inherits each group of options of which its own command has none.
#pragma once

#include "ng/codec_selection.hpp"

namespace pomona::ng {

// Replaces a stored group by one without options.
inline constexpr std::string_view kNoFlags = "\n";

// Stores the groups of `options` in `offer`, for record_exchange.
void store_options(const Options& options, proto::Offer& offer);

// Keeps the options of `offer` and those of its answer for later exchanges. The first one of a dialog inherits nothing.
void record_exchange(const proto::Offer& offer, const Options& answer_options, bool is_in_dialog, proto::Party& offerer,
                     proto::Party& answerer);

// Returns `options` with those that a re-offer of `media` inherits: the options of the offerer's earlier offers, or
// those of the other party's, converted so that each party is sent the same as then. Its group_flags are those to
// store.
Options inherit_offer_options(Options options, const proto::Media& media, const proto::Party& offerer,
                              const proto::Party& answerer, const std::optional<CurrentLegs>& legs);

// Returns `options` with those that the answer to the re-offer `offer` inherits.
Options inherit_answer_options(Options options, const proto::Offer& offer, const proto::Party& answerer);

}  // namespace pomona::ng
