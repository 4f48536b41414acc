#include "ctl/api_client.hpp"

#include <absl/strings/ascii.h>

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <fstream>

namespace pomona::ctl {
namespace {

namespace json = boost::json;

constexpr int kMaxRedirectCount = 4;
constexpr unsigned kTemporaryRedirect = 307;

template <typename Value>
Value get_value_or_throw(Result<Value> result, std::string_view context) {
  if (!result) throw std::runtime_error(fmt::format("{}: {}", context, result.error()));
  return std::move(*result);
}

std::string load_token(const ClientOptions& options) {
  std::string token = options.token;
  if (!options.token_file.empty() && !std::getline(std::ifstream(options.token_file), token)) {
    throw std::runtime_error(fmt::format("--token-file: cannot read a line from {:?}", options.token_file));
  }
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) throw std::runtime_error("no API token: pass --token-file or set POMONA_TOKEN");
  return token;
}

json::value decode_response(const net::HttpResponse& response, const net::Url& server) {
  json::error_code error;
  json::value body = response.body.empty() ? json::value() : json::parse(response.body, error);
  if (!error && response.status / 100 == 2) return body;
  const json::value* message = body.is_object() ? body.get_object().if_contains("error") : nullptr;
  throw std::runtime_error(fmt::format("{} answered {}: {}", server.get_origin(), response.status,
                                       message != nullptr && message->is_string()
                                           ? std::string(message->get_string())
                                           : fmt::format("unexpected body {:?}", response.body.substr(0, 100))));
}

}  // namespace

json::value send_api_request(const ClientOptions& options, std::string method, const std::string& target) {
  net::Url server = get_value_or_throw(net::parse_url(options.url), "--url");
  net::HttpRequest request{.method = std::move(method),
                           .target = target,
                           .headers = {{"Authorization", "Bearer " + load_token(options)}},
                           .timeout = std::chrono::seconds(options.timeout_s)};
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    net::BlockingHttpClient client(server, {.tls = {.ca_file = options.ca_file}});
    net::HttpResponse response = get_value_or_throw(client.send_request(request), server.get_origin());
    if (response.status != kTemporaryRedirect) return decode_response(response, server);
    const net::Url location = get_value_or_throw(net::parse_url(response.headers["location"]), "Location");
    if (server.uses_tls && !location.uses_tls) {
      throw std::runtime_error(
          fmt::format("the redirect to {} would send the token without TLS", location.get_origin()));
    }
    server = location;
    request.target = location.target;
  }
  throw std::runtime_error(fmt::format("no active relay was found in {} redirects", kMaxRedirectCount));
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace pomona::ctl
