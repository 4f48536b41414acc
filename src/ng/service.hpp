// Runs the ng front end on its own threads. The call-id selects the thread. While few commands are in flight, the
// caller's thread does the work instead, because that takes less time than a wake-up (journal/setup-latency.md).
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "api/backend.hpp"

namespace pomona::ng {

struct Counters {
  std::uint64_t request_count = 0;
  std::uint64_t error_count = 0;
  // Datagrams without a reply: no cookie, a full queue, or this relay is not active.
  std::uint64_t dropped_count = 0;
  // Requests with an option that is not honored.
  std::uint64_t ignored_option_count = 0;
};

using DatagramSender = std::function<void(dataplane::ControlDatagram)>;

class Service {
 public:
  // `send_datagram` is called on the service's threads and on its callers', concurrently.
  Service(api::CallBackend& backend, const DatagramSender& send_datagram);
  // Stops the threads. `backend` may still call or destroy the handlers that it holds.
  ~Service();

  // Thread-safe, and never waits. The data plane has checked the source address.
  void receive_datagram(dataplane::ControlDatagram datagram);
  Counters get_counters() const;

 private:
  class Shard;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace pomona::ng
