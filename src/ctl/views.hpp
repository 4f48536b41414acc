// Formats the API's responses as tables for people.
#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace pomona::ctl {

// Returns an empty array if `status` lacks `key`, because it is from a relay of an earlier release.
boost::json::array get_optional_array(const boost::json::value& status, std::string_view key);

std::string format_status(const boost::json::value& status);
std::string format_fleet(const boost::json::value& response);
std::string format_engines(const boost::json::value& response);
std::string format_calls(const boost::json::value& response);
std::string format_call(const boost::json::value& call);
std::string format_groups(const boost::json::value& response);

// Returns "up", "draining", "disconnected" or "down".
boost::json::value get_engine_state(const boost::json::value& engine);

}  // namespace pomona::ctl
