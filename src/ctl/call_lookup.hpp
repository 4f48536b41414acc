#pragma once

#include "ctl/api_client.hpp"

namespace pomona::ctl {

// Returns the call `id` if it is in progress, and otherwise its newest record. That has the member "earlier_records"
// if the identifier has more, and "warning" if no active could say whether a later call is in progress. Throws
// std::runtime_error.
boost::json::value find_call(const ClientOptions& options, std::string_view id);

}  // namespace pomona::ctl
