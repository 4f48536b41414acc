// Requests to several relays or groups at once.
#pragma once

#include <functional>

#include "ctl/api_client.hpp"

namespace pomona::ctl {

struct Answer {
  // The relay's name or the group's number.
  boost::json::value source;
  Result<boost::json::value> result;
};

// It runs on several threads at once, and may throw std::runtime_error.
using Query = std::function<boost::json::value(ApiClient)>;

// Runs `query` for each other relay of the group. `status` is that of the relay of `client`.
std::vector<Answer> query_other_relays(const ApiClient& client, const boost::json::value& status, const Query& query);
// Runs `query` for each group that the relay of `client` knows, its own included.
std::vector<Answer> query_groups(ApiClient client, const Query& query);

}  // namespace pomona::ctl
