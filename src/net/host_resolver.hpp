// Resolves one host name, and remembers the result, so that a slow or failed name server blocks no later connection.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace pomona::net {

class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;
  using Handler = std::function<void(boost::system::error_code, const Endpoints&)>;

  // `context` must outlive the resolver.
  HostResolver(boost::asio::io_context& context, std::string host, std::uint16_t port)
      : host_(std::move(host)), port_(port) {
    destination_->context = &context;
  }

  // Does not wait for a running lookup.
  ~HostResolver() {
    const std::lock_guard lock(destination_->mutex);
    destination_->context = nullptr;
  }

  // Calls `handler` at once with the latest successful result, if there is one, and otherwise after the lookup. In both
  // cases it starts a lookup unless one is running, so a changed address costs one failed connection.
  void resolve_host(Handler handler) {
    boost::system::error_code error;
    if (const auto address = boost::asio::ip::make_address(host_, error); !error)
      return handler({}, {{address, port_}});
    if (!std::exchange(is_resolving_, true)) start_lookup();
    endpoints_.empty() ? handlers_.push_back(std::move(handler)) : handler({}, endpoints_);
  }

 private:
  // Where a lookup's thread posts its result.
  struct Destination {
    std::mutex mutex;
    boost::asio::io_context* context = nullptr;
  };

  // getaddrinfo cannot be canceled. With async_resolve, the destructor of the io_context would wait for it.
  void start_lookup() {
    std::thread([host = host_, port = port_, destination = destination_, weak_self = weak_from_this()] {
      boost::asio::io_context lookup_context;
      boost::system::error_code error;
      const auto results = boost::asio::ip::tcp::resolver(lookup_context).resolve(host, std::to_string(port), error);
      const std::lock_guard lock(destination->mutex);
      if (destination->context == nullptr) return;
      boost::asio::post(*destination->context, [weak_self, error, results] {
        if (const auto self = weak_self.lock()) self->finish_lookup(error, results);
      });
    }).detach();
  }

  void finish_lookup(boost::system::error_code error, const boost::asio::ip::tcp::resolver::results_type& results) {
    is_resolving_ = false;
    if (!error) endpoints_.assign(results.begin(), results.end());
    for (const Handler& handler : std::exchange(handlers_, {})) handler(error, endpoints_);
  }

  const std::shared_ptr<Destination> destination_ = std::make_shared<Destination>();
  const std::string host_;
  const std::uint16_t port_;
  Endpoints endpoints_;
  std::vector<Handler> handlers_;
  bool is_resolving_ = false;
};

}  // namespace pomona::net
