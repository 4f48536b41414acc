// The record store: one key in etcd.
#pragma once

#include <vector>

#include "failover/record_store.hpp"
#include "net/http_client.hpp"
#include "net/logging.hpp"

namespace pomona::etcd {

struct ClientConfig {
  // At least one.
  std::vector<net::Url> endpoints;
  net::TlsClientConfig tls;
  std::string key;

  bool operator==(const ClientConfig&) const = default;
};

// A request goes to the preferred member: the leader, or the last one to answer first. If that member fails or takes
// more than 5 ms, copies go to all the others, and the first answer counts (journal/etcd-client.md).
//
// At most one copy of a compare-and-swap commits, provided that values are never reused. If its answer is lost and
// the key changes again, the outcome is a conflict with the newer value, as it would be after a retry.
class Client {
 public:
  using ResultHandler = std::function<void(const failover::StoreResult&)>;

  // `handler` is called once for each request, from the event loop.
  Client(net::EventLoop& loop, ClientConfig config, ResultHandler handler);

  void send_request(failover::StoreRequest request);

 private:
  struct Operation;

  void send_copy(const std::shared_ptr<Operation>& operation, std::size_t member_index);
  void send_remaining_copies(const std::shared_ptr<Operation>& operation);
  void handle_answer(const std::shared_ptr<Operation>& operation, std::size_t member_index,
                     const Result<failover::StoreResult>& result);
  // Also reads the alarms, and keeps a connection to every member open, so that a copy does not wait for a handshake.
  void find_leader();
  void set_read_only(bool is_read_only);

  net::EventLoop& loop_;
  const ClientConfig config_;
  const ResultHandler handler_;
  std::vector<std::unique_ptr<net::HttpClient>> members_;
  std::size_t preferred_index_ = 0;
  bool is_read_only_ = false;
  net::Timer status_timer_;
  net::LogThrottle failure_log_throttle_;
};

}  // namespace pomona::etcd
