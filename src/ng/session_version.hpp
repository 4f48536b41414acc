#pragma once

#include "ng/options.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::ng {

// An SDP with an unchanged version must be unchanged (RFC 3264, section 8), and its receiver may ignore it. The relay
// can forward equal input differently, as an answer and later as an offer, so it then raises the version itself.
// Returns the changes to the o= line of `description`, which is forwarded with `media`, and records them in `last`.
sdp::OriginChanges update_session_version(proto::ForwardedVersion& last, const sdp::Description& description,
                                          const proto::Media& media);

// Returns the changes for a retransmitted `description`: those that it got before, if it is the latest. If it is now
// forwarded under a higher version, this sets only repeated_version of `last`, so that the next SDP does not reuse
// that.
sdp::OriginChanges repeat_session_version(proto::ForwardedVersion& last, const sdp::Description& description,
                                          const proto::Media& media);

// Call it before either of those two. Within a dialog, the options of the party's earlier SDPs stay in effect.
void set_origin_options(proto::ForwardedVersion& last, const Options& options, bool is_in_dialog);

std::uint64_t hash_description(const sdp::Description& description);

// These compare `description` with the SDP that `last` was recorded for.
bool has_same_origin(const proto::ForwardedVersion& last, const sdp::Description& description);
bool is_earlier_version(const proto::ForwardedVersion& last, const sdp::Description& description);

}  // namespace pomona::ng
