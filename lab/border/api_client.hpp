// Sends requests to whichever relay of a group is active, and repeats each until it is answered.
#pragma once

#include <deque>
#include <optional>

#include "lab/border/http_pipeline.hpp"
#include "lab/node/plan.hpp"

namespace pomona::lab {

// Responses on a connection keep their order, so each class of requests has its own connection.
enum class RequestClass : std::uint8_t { immediate, after_drain, background };

class ApiClient {
 public:
  // With `was_repeated`, an earlier attempt may have taken effect.
  using ResponseHandler = std::function<void(const PipelinedResponse& response, bool was_repeated)>;

  ApiClient(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, const GroupPlan& group);

  // `text` is a whole serialized request. `handler` sees no redirect.
  void send_request(RequestClass request_class, std::string text, ResponseHandler handler);

 private:
  struct Request {
    RequestClass request_class{};
    std::string text;
    ResponseHandler handler;
    bool was_repeated = false;
  };

  struct Connection {
    Connection(ApiClient& client, net::EventLoop& loop, std::size_t relay_index, Endpoint server);

    std::size_t relay_index;
    HttpPipeline pipeline;
    std::deque<Request> requests;
    // Timer ticks rather than time, so that a stall of this process does not count against the relay.
    std::uint32_t silent_tick_count = 0;
  };

  // Asks one relay whether it has become the active.
  struct RoleQuery {
    RoleQuery(ApiClient& client, net::EventLoop& loop, std::size_t relay_index, Endpoint server);

    HttpPipeline pipeline;
    // Set while a query is unanswered.
    std::optional<std::uint32_t> silent_tick_count;
  };

  void transmit_request(Request request);
  void handle_response(Connection& connection, const PipelinedResponse& response);
  void abandon_connection(Connection& connection);
  // Selects the relay at `location`, or else the one after `failed_index`, unless another has been selected already.
  void select_relay(std::size_t failed_index, std::string_view location);
  // Queries the other relays while the selected one is silent. That finds a successor long before a timeout, which has
  // to exceed the drain interval, and repeats no request to a relay that is merely slow.
  void query_roles();
  void handle_role_response(std::size_t relay_index, const PipelinedResponse& response);
  bool is_selected_relay_overdue() const;
  void handle_tick();
  void repeat_requests(std::vector<Request>& requests);

  std::vector<std::string> relay_urls_;
  // By relay: ticks since its last response on any connection.
  std::vector<std::uint32_t> silent_tick_counts_;
  std::size_t selected_index_ = 0;
  // By relay, then by RequestClass.
  std::deque<Connection> connections_;
  // By relay.
  std::deque<RoleQuery> role_queries_;
  std::string status_request_;
  std::vector<Request> repeats_;
  std::vector<Request> refused_requests_;
  Duration timeout_;
  net::Timer timer_;
  net::Timer refusal_timer_;
};

}  // namespace pomona::lab
