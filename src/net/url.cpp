#include <boost/url/parse.hpp>

#include "net/http_client.hpp"

namespace pomona::net {

std::string Url::get_origin() const { return fmt::format("{}://{}:{}", uses_tls ? "https" : "http", host, port); }

Result<Url> parse_url(std::string_view text) {
  using boost::urls::scheme;
  const auto url = boost::urls::parse_uri(text);
  if (!url || (url->scheme_id() != scheme::http && url->scheme_id() != scheme::https) || url->encoded_host().empty() ||
      url->host_type() == boost::urls::host_type::ipv6 || url->has_userinfo() ||
      (url->has_port() && url->port_number() == 0)) {
    return make_error("expected http://HOST[:PORT] or https://HOST[:PORT] with a host name or IPv4 address, got {:?}",
                      text);
  }
  const bool uses_tls = url->scheme_id() == scheme::https;
  const std::uint16_t default_port = uses_tls ? 443 : 80;
  return Url{.uses_tls = uses_tls,
             .host = std::string(url->encoded_host()),
             .port = url->has_port() ? url->port_number() : default_port,
             .target = std::string(url->encoded_target())};
}

}  // namespace pomona::net
