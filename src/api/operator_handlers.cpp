// The operations that monitor and administer a group.
#include <absl/strings/numbers.h>

#include "api/pending_response.hpp"
#include "api/status_json.hpp"
#include "api/status_page.hpp"

#include "common/group_prefix.hpp"

namespace pomona::api {
namespace {

HttpResponse format_completion(const control::Response& /*response*/) { return make_json_response({{"result", "ok"}}); }

std::optional<std::string> find_query_parameter(const Exchange& exchange, std::string_view key) {
  const auto parameters = exchange.url.params();
  const auto match = parameters.find(key);
  return match == parameters.end() ? std::nullopt : std::optional((*match).value);
}

// Returns the group with the longest prefix that contains `address`, or no group.
std::vector<GroupDescription> select_owner(const std::vector<GroupDescription>& groups, Ipv4Address address) {
  std::vector<GroupPrefix> prefixes;
  for (const GroupDescription& group : groups) {
    for (const Ipv4Prefix& prefix : group.prefixes) prefixes.push_back({prefix, group.id});
  }
  const std::optional<GroupId> owner = find_owner_group(prefixes, address);
  if (!owner) return {};
  return {*std::ranges::find(groups, *owner, &GroupDescription::id)};
}

bool is_relay_healthy(const RelayStatus& status) {
  if (status.role == Role::standby) return std::ranges::count(status.unhealthy_standbys, status.name) == 0;
  const control::Status& control = status.control;
  const bool is_unused = control.engines.empty() && control.call_count == 0;
  return control.is_serving && (control.admits_direct_calls || is_unused ||
                                std::ranges::any_of(control.engines, &control::EngineStatus::is_up));
}

}  // namespace

void list_engines(Exchange& exchange) {
  const RelayStatus status = exchange.context.backend.get_status();
  exchange.send_response(make_json_response({{"engines", format_array(status.control.engines, format_engine)}}));
}

void drain_engine(Exchange& exchange) {
  forward_request(exchange, control::SetEngineDraining{exchange.path_parameter, true}, format_completion);
}

void resume_engine(Exchange& exchange) {
  forward_request(exchange, control::SetEngineDraining{exchange.path_parameter, false}, format_completion);
}

void request_switchover(Exchange& exchange) {
  std::optional<RelayId> successor;
  if (const auto name = find_query_parameter(exchange, "to")) {
    const auto& relays = exchange.context.config.relays;
    const auto relay = std::ranges::find(relays, *name, &RelayDescription::name);
    if (relay == relays.end()) {
      return exchange.send_response(make_invalid_response(fmt::format("to: {:?} is not a relay of this group", *name)));
    }
    successor = relay->id;
  }
  exchange.context.backend.request_switchover(successor, PendingResponse(exchange).make_handler(format_completion));
}

void recover_group(Exchange& exchange) {
  exchange.context.backend.recover_group(PendingResponse(exchange).make_handler(format_completion));
}

void list_groups(Exchange& exchange) {
  std::vector<GroupDescription> groups = exchange.context.config.groups;
  if (const auto text = find_query_parameter(exchange, "address")) {
    const Result<Ipv4Address> address = parse_ipv4_address(*text);
    if (!address) return exchange.send_response(make_invalid_response("address: " + address.error()));
    groups = select_owner(groups, *address);
  }
  exchange.send_response(make_json_response({{"groups", format_array(groups, format_group)}}));
}

void declare_group_gone(Exchange& exchange) {
  std::uint32_t group = 0;
  if (!absl::SimpleAtoi(exchange.path_parameter, &group) || group > UINT16_MAX) {
    return exchange.send_response(make_invalid_response(
        fmt::format("group: expected an integer from 0 to {}, got {:?}", UINT16_MAX, exchange.path_parameter)));
  }
  forward_request(exchange, control::DeclareGroupGone{static_cast<GroupId>(group)}, format_completion);
}

void get_status(Exchange& exchange) {
  const HandlerContext& context = exchange.context;
  exchange.send_response(make_json_response(
      format_status(context.backend.get_status(), context.config.relays, context.failovers.get_events())));
}

void stream_events(Exchange& exchange) {
  HttpResponse response{.body = ": subscribed\n\n", .content_type = "text/event-stream", .is_event_stream = true};
  response.add_header("Cache-Control", "no-store");
  exchange.send_response(std::move(response));
}

void get_metrics(Exchange& exchange) {
  exchange.send_response(
      {.body = exchange.context.backend.collect_metrics(), .content_type = "text/plain; version=0.0.4; charset=utf-8"});
}

void get_health(Exchange& exchange) {
  const RelayStatus status = exchange.context.backend.get_status();
  const bool is_healthy = is_relay_healthy(status);
  exchange.send_response(make_json_response({{"healthy", is_healthy}, {"role", get_role_name(status.role)}},
                                            is_healthy ? http::status::ok : http::status::service_unavailable));
}

void get_status_page(Exchange& exchange) {
  HttpResponse response{.body = std::string(kStatusPageHtml), .content_type = "text/html; charset=utf-8"};
  response.add_header("Content-Security-Policy",
                      "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; "
                      "img-src data:; form-action 'none'; frame-ancestors 'none'");
  exchange.send_response(std::move(response));
}

void get_status_script(Exchange& exchange) {
  exchange.send_response({.body = std::string(kStatusPageScript), .content_type = "text/javascript; charset=utf-8"});
}

}  // namespace pomona::api
