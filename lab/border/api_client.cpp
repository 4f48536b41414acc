#include "lab/border/api_client.hpp"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <utility>

namespace pomona::lab {
namespace {

constexpr std::size_t kRequestClassCount = 3;
constexpr Duration kTickInterval = 5ms;
// A failed relay is silent. The minimum exceeds the drain interval; the timeout doubles until a request is answered.
constexpr Duration kMinTimeout = 250ms;
constexpr Duration kMaxTimeout = 2s;
constexpr Duration kRefusalRetryInterval = 1s;
constexpr Duration kRoleQueryDelay = 15ms;

bool has_active_role(std::string_view status_body) {
  boost::json::error_code error;
  const boost::json::value status = boost::json::parse(status_body, error);
  const boost::json::value* role = status.is_object() ? status.get_object().if_contains("role") : nullptr;
  return role != nullptr && *role == "active";
}

// The relay is not the active, whether or not it knows which one is.
bool is_from_inactive_relay(const PipelinedResponse& response) {
  return response.status == 307 ||
         (response.status == 503 && response.body.find(R"("code":"not_active")") != std::string_view::npos);
}

}  // namespace

ApiClient::Connection::Connection(ApiClient& client, net::EventLoop& loop, std::size_t relay_index, Endpoint server)
    : relay_index(relay_index),
      pipeline(
          loop, server, [&client, this](const PipelinedResponse& response) { client.handle_response(*this, response); },
          [&client, this] { client.abandon_connection(*this); }) {}

ApiClient::RoleQuery::RoleQuery(ApiClient& client, net::EventLoop& loop, std::size_t relay_index, Endpoint server)
    : pipeline(loop, server, std::bind_front(&ApiClient::handle_role_response, &client, relay_index),
               [this] { silent_tick_count.reset(); }) {}

ApiClient::ApiClient(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, const GroupPlan& group)
    : status_request_(fmt::format("GET /v1/status HTTP/1.1\r\nHost: pomona\r\nAuthorization: Bearer {}\r\n\r\n",
                                  plan.settings.api_token)),
      timeout_(kMinTimeout),
      timer_(loop, [this] { handle_tick(); }),
      refusal_timer_(loop, [this] { repeat_requests(refused_requests_); }) {
  for (const RelayPlan& relay : group.relays) {
    for (std::size_t count = 0; count < kRequestClassCount; ++count) {
      connections_.emplace_back(*this, loop, relay_urls_.size(), plan.get_route(border, relay.api_endpoint));
    }
    role_queries_.emplace_back(*this, loop, relay_urls_.size(), plan.get_route(border, relay.api_endpoint));
    relay_urls_.push_back(fmt::format("http://{}/", pomona::to_string(relay.api_endpoint)));
  }
  silent_tick_counts_.resize(relay_urls_.size());
  timer_.schedule_every(kTickInterval);
  refusal_timer_.schedule_every(kRefusalRetryInterval);
}

void ApiClient::send_request(RequestClass request_class, std::string text, ResponseHandler handler) {
  transmit_request({request_class, std::move(text), std::move(handler)});
}

void ApiClient::transmit_request(Request request) {
  Connection& connection = connections_[selected_index_ * kRequestClassCount + to_underlying(request.request_class)];
  connection.pipeline.send_request(request.text);
  connection.requests.push_back(std::move(request));
}

void ApiClient::handle_response(Connection& connection, const PipelinedResponse& response) {
  if (connection.requests.empty()) return abandon_connection(connection);
  connection.silent_tick_count = silent_tick_counts_[connection.relay_index] = 0;
  Request request = std::move(connection.requests.front());
  connection.requests.pop_front();
  if (is_from_inactive_relay(response)) {
    select_relay(connection.relay_index, response.location);
    repeats_.push_back(std::move(request));
    return;
  }
  timeout_ = kMinTimeout;
  // Only a setup can be refused for good.
  if (response.status == 503 && !request.text.starts_with("PUT"))
    return refused_requests_.push_back(std::move(request));
  request.handler(response, request.was_repeated);
}

void ApiClient::abandon_connection(Connection& connection) {
  connection.pipeline.close_connection();
  connection.silent_tick_count = 0;
  if (!connection.requests.empty()) select_relay(connection.relay_index, {});
  std::ranges::move(connection.requests, std::back_inserter(repeats_));
  connection.requests.clear();
}

void ApiClient::select_relay(std::size_t failed_index, std::string_view location) {
  if (failed_index != selected_index_) return;
  const auto url = std::ranges::find_if(relay_urls_, [&](const auto& prefix) { return location.starts_with(prefix); });
  selected_index_ = url != relay_urls_.end() ? url - relay_urls_.begin() : (failed_index + 1) % relay_urls_.size();
}

bool ApiClient::is_selected_relay_overdue() const {
  const Connection& connection =
      connections_[selected_index_ * kRequestClassCount + to_underlying(RequestClass::immediate)];
  return !connection.requests.empty() &&
         std::min(connection.silent_tick_count, silent_tick_counts_[selected_index_]) * kTickInterval >=
             kRoleQueryDelay;
}

void ApiClient::query_roles() {
  for (std::size_t index = 0; index < role_queries_.size(); ++index) {
    RoleQuery& query = role_queries_[index];
    if (query.silent_tick_count && ++*query.silent_tick_count * kTickInterval >= kMinTimeout) {
      query.pipeline.close_connection();
      query.silent_tick_count.reset();
    }
    if (query.silent_tick_count || index == selected_index_ || !is_selected_relay_overdue()) continue;
    query.silent_tick_count = 0;
    query.pipeline.send_request(status_request_);
  }
}

void ApiClient::handle_role_response(std::size_t relay_index, const PipelinedResponse& response) {
  role_queries_[relay_index].silent_tick_count.reset();
  if (relay_index == selected_index_ || !is_selected_relay_overdue() || !has_active_role(response.body)) return;
  const std::size_t previous_index = std::exchange(selected_index_, relay_index);
  for (Connection& connection : connections_) {
    if (connection.relay_index == previous_index) abandon_connection(connection);
  }
  repeat_requests(repeats_);
}

void ApiClient::handle_tick() {
  for (std::uint32_t& count : silent_tick_counts_) ++count;
  bool has_timed_out = false;
  for (Connection& connection : connections_) {
    if (connection.requests.empty()) continue;
    const bool is_selected = connection.relay_index == selected_index_;
    const Duration timeout = is_selected ? timeout_ : kMinTimeout;
    // Repeating requests to a relay that is merely slow would overload it further.
    const bool is_relay_silent = silent_tick_counts_[connection.relay_index] * kTickInterval >= timeout;
    if (++connection.silent_tick_count * kTickInterval < (is_relay_silent ? timeout : kMaxTimeout)) continue;
    abandon_connection(connection);
    has_timed_out |= is_selected;
  }
  if (has_timed_out) timeout_ = std::min(2 * timeout_, kMaxTimeout);
  repeat_requests(repeats_);
  query_roles();
}

void ApiClient::repeat_requests(std::vector<Request>& requests) {
  for (Request& request : std::exchange(requests, {})) {
    request.was_repeated = true;
    transmit_request(std::move(request));
  }
}

}  // namespace pomona::lab
