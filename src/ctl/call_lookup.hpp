#pragma once

#include "ctl/api_client.hpp"

namespace pomona::ctl {

// Returns the call `id` if it is in progress in any group, and otherwise its newest record. A call of another group
// gets the member "group". A record gets "earlier_records" if the identifier has more, and "warning" if a group or
// relay could not say whether it has a later call. Throws std::runtime_error.
boost::json::value find_call(const ClientOptions& options, std::string_view id);

}  // namespace pomona::ctl
