// Resolves one host name, and remembers the result, so that a slow or failed name server blocks no later connection.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace pomona::net {

class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;
  using Handler = std::function<void(boost::system::error_code, const Endpoints&)>;

  HostResolver(boost::asio::io_context& context, std::string host, std::uint16_t port)
      : resolver_(context), host_(std::move(host)), service_(std::to_string(port)) {}

  // Calls `handler` at once with the latest successful result, if there is one, and otherwise after the lookup. In both
  // cases it starts a lookup unless one is running, so a changed address costs one failed connection.
  void resolve_host(Handler handler) {
    if (!std::exchange(is_resolving_, true)) {
      resolver_.async_resolve(host_, service_, std::bind_front(&HostResolver::finish_lookup, shared_from_this()));
    }
    endpoints_.empty() ? handlers_.push_back(std::move(handler)) : handler({}, endpoints_);
  }

 private:
  void finish_lookup(boost::system::error_code error, const boost::asio::ip::tcp::resolver::results_type& results) {
    is_resolving_ = false;
    if (!error) endpoints_.assign(results.begin(), results.end());
    for (const Handler& handler : std::exchange(handlers_, {})) handler(error, endpoints_);
  }

  boost::asio::ip::tcp::resolver resolver_;
  const std::string host_;
  const std::string service_;
  Endpoints endpoints_;
  std::vector<Handler> handlers_;
  bool is_resolving_ = false;
};

}  // namespace pomona::net
