#include "lab/border/api_client.hpp"

#include <algorithm>
#include <utility>

namespace pomona::lab {
namespace {

constexpr std::size_t kRequestClassCount = 3;
constexpr Duration kTickInterval = 5ms;
// A failed relay is silent. The minimum exceeds the drain interval; the timeout doubles until a request is answered.
constexpr Duration kMinTimeout = 250ms;
constexpr Duration kMaxTimeout = 2s;
constexpr Duration kRefusalRetryInterval = 1s;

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

ApiClient::ApiClient(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border)
    : timeout_(kMinTimeout),
      timer_(loop, [this] { handle_tick(); }),
      refusal_timer_(loop, [this] { repeat_requests(refused_requests_); }) {
  for (const RelayPlan& relay : plan.groups.at(border.groups.at(0)).relays) {
    for (std::size_t count = 0; count < kRequestClassCount; ++count) {
      connections_.emplace_back(*this, loop, relay_urls_.size(), plan.get_route(border, relay.api_endpoint));
    }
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
}

void ApiClient::repeat_requests(std::vector<Request>& requests) {
  for (Request& request : std::exchange(requests, {})) {
    request.was_repeated = true;
    transmit_request(std::move(request));
  }
}

}  // namespace pomona::lab
