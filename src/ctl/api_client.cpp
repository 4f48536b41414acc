#include "ctl/api_client.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <optional>

#include "common/address.hpp"
#include "config/reader.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

constexpr int kMaxRedirectCount = 4;
constexpr Duration kProbeTimeout = 2s;
constexpr unsigned kTemporaryRedirect = 307;
constexpr unsigned kBadRequest = 400;
constexpr unsigned kNotFound = 404;

std::string load_token(const ClientOptions& options) {
  std::string token = options.token_file.empty()
                          ? options.token
                          : get_value_or_throw(config::load_trimmed_file(options.token_file), "--token-file");
  absl::StripAsciiWhitespace(&token);
  if (token.empty())
    throw std::runtime_error(
        "no API token: pass --token-file or set POMONA_TOKEN, or run this as root on a relay's host");
  if (!std::ranges::all_of(token, absl::ascii_isgraph))
    throw std::runtime_error("the API token must be one word of ASCII characters");
  return token;
}

json::value decode_response(const net::HttpResponse& response, const net::Url& server) {
  json::error_code error;
  json::value body = response.body.empty() ? json::value() : json::parse(response.body, error);
  if (!error && response.status / 100 == 2) return body;
  const json::value* message = body.is_object() ? body.get_object().if_contains("error") : nullptr;
  const std::string text = fmt::format("{} answered {}: {}", server.get_origin(), response.status,
                                       message != nullptr && message->is_string()
                                           ? std::string(message->get_string())
                                           : fmt::format("unexpected body {:?}", response.body.substr(0, 100)));
  if (response.status == kBadRequest) throw InvalidRequestError(text);
  if (response.status == kNotFound) throw NotFoundError(text);
  throw std::runtime_error(text);
}

bool is_loopback(const net::Url& url) {
  const Result<Ipv4Address> address = parse_ipv4_address(url.host);
  return address ? to_underlying(*address) >> 24 == 127 : url.host == "localhost";
}

// Returns whether a request to `url` crosses a network without encryption.
bool exposes_token(const net::Url& url) { return !url.uses_tls && !is_loopback(url); }

std::vector<net::Url> parse_urls(const std::string& urls) {
  std::vector<net::Url> relays;
  for (const auto url : absl::StrSplit(urls, ',')) {
    relays.push_back(get_value_or_throw(net::parse_url(std::string(absl::StripAsciiWhitespace(url))), "--url"));
  }
  return relays;
}

// Probes first instead of retrying the request on the next relay, because a switchover must not run twice.
net::Url select_relay(const std::vector<net::Url>& relays, std::string_view source, const std::string& token,
                      const net::HttpClientOptions& http_options) {
  if (relays.size() == 1) return relays.front();
  std::optional<net::Url> inactive_relay;
  std::string errors;
  for (const net::Url& relay : relays) {
    const auto response =
        net::BlockingHttpClient(relay, http_options)
            .send_request(
                {.target = "/v1/status", .headers = {{"Authorization", "Bearer " + token}}, .timeout = kProbeTimeout});
    if (!response) {
      errors += fmt::format("\n  {}: {}", relay.get_origin(), response.error());
      continue;
    }
    const json::value status = decode_response(*response, relay);
    if (status.at("serving").as_bool()) return relay;
    // An active without a media link does not serve, but has the group's status.
    if (!inactive_relay || status.at("role") == "active") inactive_relay = relay;
  }
  if (!inactive_relay) throw std::runtime_error(fmt::format("no relay of {} answers:{}", source, errors));
  return *inactive_relay;
}

}  // namespace

ClientOptions apply_client_file(ClientOptions options, const std::string& path) {
  const bool names_server =
      options.urls != ClientOptions().urls || !options.token.empty() || !options.token_file.empty();
  if (std::error_code error; names_server || !std::filesystem::exists(path, error)) return options;
  return get_value_or_throw(config::read_file(path, [&](const config::Table& root) {
    options.urls = root.get_string("url", config::kRequired);
    options.token_file = root.get_path("token_file");
    const std::string ca_file = root.get_path("ca_file");
    if (options.ca_file.empty()) options.ca_file = ca_file;
    return options;
  }));
}

ApiClient::ApiClient(const ClientOptions& options)
    : http_options_{.tls = {.ca_file = options.ca_file}},
      timeout_(std::chrono::seconds(options.timeout_s)),
      token_(load_token(options)),
      server_(select_relay(parse_urls(options.urls), "--url", token_, http_options_)) {}

json::value ApiClient::send_request(std::string method, const std::string& target) {
  net::HttpRequest request{.method = std::move(method),
                           .target = target,
                           .headers = {{"Authorization", "Bearer " + token_}},
                           .timeout = timeout_};
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    net::BlockingHttpClient client(server_, http_options_);
    net::HttpResponse response = get_value_or_throw(client.send_request(request), server_.get_origin());
    if (response.status != kTemporaryRedirect) return decode_response(response, server_);
    server_ = parse_peer_url(response.headers["location"], "redirect");
    request.target = server_.target;
  }
  throw std::runtime_error(fmt::format("no active relay was found in {} redirects", kMaxRedirectCount));
}

json::value ApiClient::fetch_active_status() {
  // Only an active that can commit answers this request; any other relay redirects it.
  send_request("GET", "/v1/calls?limit=1");
  return send_request("GET", "/v1/status");
}

ApiClient ApiClient::select_peer(const json::array& urls) const {
  if (urls.empty()) throw std::runtime_error("api_urls is not configured");
  std::vector<net::Url> relays;
  for (const json::value& url : urls) relays.push_back(parse_peer_url(url.as_string(), "request"));
  ApiClient client = *this;
  client.server_ = select_relay(relays, "api_urls", token_, http_options_);
  client.timeout_ = std::min(timeout_, kProbeTimeout);
  return client;
}

net::Url ApiClient::parse_peer_url(std::string_view url, std::string_view purpose) const {
  net::Url server = get_value_or_throw(net::parse_url(url), purpose);
  if ((server_.uses_tls && !server.uses_tls) || (exposes_token(server) && !exposes_token(server_))) {
    throw std::runtime_error(
        fmt::format("the {} to {} would send the token without TLS; to permit that, pass it as --url", purpose,
                    server.get_origin()));
  }
  return server;
}

bool ApiClient::is_relay_healthy(std::string_view url) const {
  const auto response = net::BlockingHttpClient(get_value_or_throw(net::parse_url(url), "api_url"), http_options_)
                            .send_request({.target = "/healthz", .timeout = kProbeTimeout});
  return response && response->status == 200;
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace pomona::ctl
