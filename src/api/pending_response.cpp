#include "api/pending_response.hpp"

#include "api/status_json.hpp"

namespace pomona::api {

HttpResponse make_unavailable_response(std::string_view code, std::string_view message) {
  HttpResponse response = make_error_response(http::status::service_unavailable, code, message);
  response.add_header("Retry-After", "1");
  return response;
}

HttpResponse make_invalid_response(std::string_view message) {
  return make_error_response(http::status::bad_request, "invalid", message);
}

PendingResponse::PendingResponse(Exchange& exchange)
    : context_(&exchange.context),
      target_(exchange.request.target()),
      send_response_(std::move(exchange.send_response)) {}

ResponseHandler PendingResponse::make_handler(SuccessFormatter format_success) && {
  FrontEndLoop& loop = context_->loop;
  return loop.bind_handler([pending = std::move(*this), format_success](const control::Response& response) {
    if (response.outcome != control::Outcome::ok) return pending.send_failure(response);
    pending.send_response(format_success(response));
  });
}

HttpResponse PendingResponse::format_failure(const control::Response& response) const {
  using enum control::Outcome;
  const std::string& message = response.message;
  switch (response.outcome) {
    case not_found:
      return make_error_response(http::status::not_found, "not_found", message);
    case invalid:
      return make_invalid_response(message);
    case conflict:
      return make_error_response(http::status::conflict, "conflict", message);
    case deleted:
      return make_error_response(http::status::gone, "deleted", message);
    case version_mismatch:
      return make_error_response(http::status::precondition_failed, "version_mismatch", message);
    case wrong_group:
      return format_wrong_group(response);
    case not_active:
      return format_redirect(response);
    case no_standby:
      return make_unavailable_response("no_standby", message);
    case no_capacity:
      return make_unavailable_response("no_capacity", message);
    case no_ports:
      return make_unavailable_response("no_ports", message);
    case engine_refused:
      return make_unavailable_response("engine_refused", message);
    case claim_unavailable:
      return make_unavailable_response("claim_unavailable", message);
    case overloaded:
      return make_unavailable_response("overloaded", message);
    case ok:
    case duplicate:
      break;
  }
  return make_error_response(http::status::internal_server_error, "internal",
                             fmt::format("unexpected outcome {}", to_underlying(response.outcome)));
}

HttpResponse PendingResponse::format_redirect(const control::Response& response) const {
  const auto& relays = context_->config.relays;
  const auto active = std::ranges::find(relays, response.active_relay, &RelayDescription::id);
  if (active == relays.end() || active->api_url.empty())
    return make_unavailable_response("not_active", response.message);
  HttpResponse redirect = make_error_response(http::status::temporary_redirect, "not_active",
                                              fmt::format("the active relay is {:?}", active->name));
  // The router has parsed target_ as a URL, so it holds no control characters.
  redirect.add_header("Location", active->api_url + target_);
  return redirect;
}

HttpResponse PendingResponse::format_wrong_group(const control::Response& response) const {
  boost::json::object body = {{"code", "wrong_group"}, {"error", response.message}};
  if (response.owner_group) {
    const auto& groups = context_->config.groups;
    const auto owner = std::ranges::find(groups, *response.owner_group, &GroupDescription::id);
    body["owner"] = format_group(owner == groups.end() ? GroupDescription{*response.owner_group} : *owner);
  }
  return make_json_response(body, http::status::misdirected_request);
}

void forward_request(Exchange& exchange, control::Request request, PendingResponse::SuccessFormatter format_success) {
  exchange.context.backend.submit_request(std::move(request), PendingResponse(exchange).make_handler(format_success));
}

}  // namespace pomona::api
