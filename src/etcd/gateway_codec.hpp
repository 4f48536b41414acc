// Requests and responses of etcd's v3 JSON gateway. The gateway ignores unknown fields and omits default values.
#pragma once

#include "failover/record_store.hpp"
#include "net/http_client.hpp"

namespace pomona::etcd {

net::HttpRequest encode_request(std::string_view key, const failover::StoreRequest& request);
// Fails unless `body` proves a success or a conflict.
Result<failover::StoreResult> decode_response(const failover::StoreRequest& request, std::string_view body);

net::HttpRequest encode_status_request();
// Returns whether the member that answered the status request with `body` considers itself the leader.
bool is_leader_status(std::string_view body);
// Returns whether the status lists a NOSPACE alarm, under which the whole cluster refuses writes.
bool has_space_alarm(std::string_view status_body);
// Returns whether the error is that refusal.
bool is_space_error(std::string_view error_body);

}  // namespace pomona::etcd
