#pragma once

#include "common/thread_priority.hpp"
#include "etcd/client.hpp"

namespace pomona::etcd {

// Runs a Client on a thread of its own, because one TLS handshake can take longer than a lease.
class ClientThread {
 public:
  // `handler` is called from `result_loop`, which outlives this object.
  ClientThread(net::EventLoop& result_loop, ClientConfig config, Client::ResultHandler handler)
      : client_(loop_, std::move(config),
                [&result_loop, handler = std::move(handler)](const failover::StoreResult& result) {
                  result_loop.post_task([handler, result] { handler(result); });
                }) {
    // While a relay is missing, the lease depends on timely reads.
    loop_.post_task([] { std::ignore = set_thread_priority(Priority::high); });
  }

  void send_request(failover::StoreRequest request) {
    loop_.post_task([this, request = std::move(request)] { client_.send_request(request); });
  }

 private:
  net::EventLoop loop_;
  Client client_;
  std::jthread thread_ = loop_.start_thread("etcd");
};

}  // namespace pomona::etcd
