// The JSON forms of what a relay reports to operators.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>

#include "api/backend.hpp"
#include "api/server_config.hpp"

namespace pomona::api {

template <typename Range, typename Formatter>
boost::json::array format_array(const Range& items, Formatter format_item) {
  boost::json::array array;
  for (const auto& item : items) array.emplace_back(format_item(item));
  return array;
}

std::string_view get_role_name(Role role);
std::string_view get_event_type_name(control::Event::Type type);

boost::json::object format_engine(const control::EngineStatus& engine);
boost::json::object format_event(const TimedEvent& timed_event);
// Also has the record of a call_ended.
std::string serialize_event(const TimedEvent& timed_event);
boost::json::object format_group(const GroupDescription& group);
boost::json::object format_status(const RelayStatus& status, const std::vector<RelayDescription>& relays,
                                  const std::vector<TimedEvent>& failovers);

}  // namespace pomona::api
