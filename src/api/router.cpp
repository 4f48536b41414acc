#include "api/router.hpp"

#include <sodium.h>

#include <boost/url/parse.hpp>

#include "api/call_validation.hpp"
#include "api/pending_response.hpp"
#include "common/bytes.hpp"

namespace pomona::api {
namespace {

struct Route {
  http::verb method;
  // Has at most one {parameter}, which matches one segment.
  std::string_view path;
  Access access;
  void (*handle_exchange)(Exchange&);
  std::array<std::string_view, 2> query_keys;
};

constexpr auto kRoutes = std::to_array<Route>({
    {http::verb::put, "/v1/calls/{id}", Access::full, put_call},
    {http::verb::delete_, "/v1/calls/{id}", Access::full, delete_call},
    {http::verb::patch, "/v1/calls/{id}", Access::full, update_call},
    {http::verb::get, "/v1/calls/{id}", Access::read_only, get_call},
    {http::verb::get, "/v1/calls", Access::read_only, list_calls, {"cursor", "limit"}},
    {http::verb::get, "/v1/records/{id}", Access::read_only, get_records},
    {http::verb::get, "/v1/status", Access::read_only, get_status},
    {http::verb::get, "/v1/engines", Access::read_only, list_engines},
    {http::verb::post, "/v1/engines/{name}/drain", Access::full, drain_engine},
    {http::verb::post, "/v1/engines/{name}/resume", Access::full, resume_engine},
    {http::verb::post, "/v1/switchover", Access::full, request_switchover, {"to"}},
    {http::verb::post, "/v1/recover", Access::full, recover_group},
    {http::verb::get, "/v1/groups", Access::read_only, list_groups, {"address"}},
    {http::verb::post, "/v1/groups/{group}/gone", Access::full, declare_group_gone},
    {http::verb::get, "/v1/events", Access::read_only, stream_events},
    {http::verb::get, "/metrics", Access::read_only, get_metrics},
    {http::verb::get, "/healthz", Access::anonymous, get_health},
    {http::verb::get, "/", Access::anonymous, get_status_page, {"call"}},
    {http::verb::get, "/status.js", Access::anonymous, get_status_script},
});

// Both members are empty for a route without a parameter.
struct PathParameter {
  std::string_view name;
  std::string_view encoded_value;
};

std::optional<PathParameter> match_path(std::string_view pattern, std::string_view path) {
  const std::size_t name_start = pattern.find('{');
  if (name_start == std::string_view::npos) return pattern == path ? std::optional(PathParameter{}) : std::nullopt;
  if (!path.starts_with(pattern.substr(0, name_start))) return std::nullopt;
  const std::size_t name_end = pattern.find('}');
  const std::size_t value_end = std::min(path.find('/', name_start), path.size());
  if (path.substr(value_end) != pattern.substr(name_end + 1)) return std::nullopt;
  return PathParameter{pattern.substr(name_start + 1, name_end - name_start - 1),
                       path.substr(name_start, value_end - name_start)};
}

Result<> validate_exchange(const Route& route, const PathParameter& path_parameter, const Exchange& exchange) {
  if (!exchange.url.encoded_query().empty()) {
    for (const auto& parameter : exchange.url.params()) {
      if (std::ranges::find(route.query_keys, parameter.key) == route.query_keys.end()) {
        return make_error("query parameter {:?} is unknown", parameter.key);
      }
    }
  }
  // An engine chooses its own name, which may consist of any bytes.
  if (path_parameter.name != "id") return {};
  return validate_identifier(path_parameter.name, exchange.path_parameter);
}

HttpResponse make_denial(Access access) {
  if (access == Access::read_only) {
    return make_error_response(http::status::forbidden, "forbidden", "Authorization: the token is read-only");
  }
  HttpResponse response = make_error_response(http::status::unauthorized, "unauthorized",
                                              "Authorization: the header does not hold a valid bearer token");
  response.add_header("WWW-Authenticate", "Bearer");
  return response;
}

HttpResponse make_unknown_route_response(const HttpRequest& request, std::string_view path) {
  std::vector<std::string_view> methods;
  for (const Route& route : kRoutes) {
    if (match_path(route.path, path)) methods.emplace_back(http::to_string(route.method));
  }
  if (methods.empty()) {
    return make_error_response(http::status::not_found, "unknown_path", fmt::format("path {:?} is unknown", path));
  }
  HttpResponse response = make_error_response(
      http::status::method_not_allowed, "invalid",
      fmt::format("method {:?} is not allowed for {:?}", std::string_view(request.method_string()), path));
  response.add_header("Allow", fmt::to_string(fmt::join(methods, ", ")));
  return response;
}

void dispatch_request(const HandlerContext& context, const HttpRequest& request, Access access,
                      Responder send_response) {
  const std::string_view target = request.target();
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return send_response(make_invalid_response(fmt::format("{:?} is not a percent-encoded path", target)));
  const std::string_view path = target.substr(0, target.find('?'));
  const http::verb method = request.method() == http::verb::head ? http::verb::get : request.method();
  for (const Route& route : kRoutes) {
    const auto parameter = route.method == method ? match_path(route.path, path) : std::nullopt;
    if (!parameter) continue;
    if (access < route.access) return send_response(make_denial(access));
    Exchange exchange{context, request, *url, boost::urls::pct_string_view(parameter->encoded_value).decode(),
                      std::move(send_response)};
    const Result<> validity = validate_exchange(route, *parameter, exchange);
    return validity ? route.handle_exchange(exchange) : exchange.send_response(make_invalid_response(validity.error()));
  }
  send_response(make_unknown_route_response(request, path));
}

}  // namespace

Router::Router(const HandlerContext& context) : context_(context) { update_tokens(); }

void Router::update_tokens() {
  token_digest_ = compute_digest(context_.config.token);
  read_only_token_digest_ = compute_digest(context_.config.read_only_token);
}

Access Router::route_request(const HttpRequest& request, Responder send_response) const {
  const Access access = authenticate_request(request);
  dispatch_request(context_, request, access, std::move(send_response));
  return access;
}

std::vector<std::string> Router::list_operations() {
  std::vector<std::string> operations;
  operations.reserve(kRoutes.size());
  for (const Route& route : kRoutes) {
    operations.push_back(fmt::format("{} {}", std::string_view(http::to_string(route.method)), route.path));
  }
  return operations;
}

Router::TokenDigest Router::compute_digest(std::string_view token) {
  TokenDigest digest{};
  crypto_generichash(digest.data(), digest.size(), to_bytes(token).data(), token.size(), nullptr, 0);
  return digest;
}

// Compares digests in constant time, so that the timing reveals neither a token's content nor its length.
Access Router::authenticate_request(const HttpRequest& request) const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = request[http::field::authorization];
  if (header.size() <= kScheme.size() || !boost::beast::iequals(header.substr(0, kScheme.size()), kScheme)) {
    return Access::anonymous;
  }
  const TokenDigest digest = compute_digest(header.substr(kScheme.size()));
  if (crypto_verify_32(digest.data(), token_digest_.data()) == 0) return Access::full;
  return crypto_verify_32(digest.data(), read_only_token_digest_.data()) == 0 ? Access::read_only : Access::anonymous;
}

}  // namespace pomona::api
