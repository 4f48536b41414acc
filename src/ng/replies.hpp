// The dictionaries that answer ng commands.
#pragma once

#include <boost/json/value.hpp>

#include "ng/call_session.hpp"

namespace pomona::ng {

using Reply = boost::json::value;
using WallTime = std::chrono::system_clock::time_point;

// Proxies compare error reasons with rtpengine's, so this text and those of make_refusal_reply are fixed.
inline constexpr std::string_view kUnknownCallReason = "Unknown call-id";

Reply make_reply(std::string_view result);
Reply make_reply(std::string_view result, std::string_view key, std::string_view value);
Reply make_error_reply(std::string_view reason);

// Makes a proxy try another relay. It must not answer a command for an existing call: Kamailio would retry in a loop.
Reply make_refusal_reply(const Command& command, const control::Response& response);

// Answers a delete that matched nothing.
Reply make_unknown_delete_reply(const Command& command);

// Extends the reply's warning by the options that are not honored and, if the reply has an SDP, by the parts of
// `description` that it declines. Does nothing if `reply` reports a failure.
void add_warnings(const Options& options, const sdp::Description& description, Reply& reply);

// Answers query and delete. With the ratings in "SSRC", it takes two IP fragments. It is in statistics_reply.cpp.
Reply make_statistics_reply(const CallSession& session, const control::CallRecord& record, bool has_ratings = true);

// Lists as many of `calls` as fit in a datagram.
Reply make_list_reply(const std::vector<control::CallRecord>& calls);

}  // namespace pomona::ng
