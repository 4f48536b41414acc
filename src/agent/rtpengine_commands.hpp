// Builds the ng commands for a CallRequest, and reads their replies.
#pragma once

#include <boost/json/value.hpp>

#include "agent/backend.hpp"
#include "proto/signaling.pb.h"

namespace pomona::agent {

// Returns a command that addresses party 0 of the call.
boost::json::object make_command(std::string_view command, const CallRequest& request);

boost::json::object make_offer(const CallRequest& request);

struct Answer {
  boost::json::object command;
  // Of party 1.
  PartyBinding binding;
};

// `offered` is what rtpengine offers party 1. Fails if that has none of the party's voice codecs.
Result<Answer> make_answer(const CallRequest& request, const proto::Media& offered);

// Returns the audio stream in the reply to an offer or answer.
Result<proto::Media> parse_reply_media(const boost::json::object& reply);

}  // namespace pomona::agent
