// Sends ng requests to a group's virtual IP, and repeats each until it is answered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "lab/border/ng_messages.hpp"
#include "lab/border/ng_socket.hpp"
#include "net/event_loop.hpp"

namespace pomona::lab {

// The event loop's thread uses it.
class NgClient {
 public:
  // With `was_repeated`, an earlier attempt may have taken effect.
  using ReplyHandler = std::function<void(const NgReply& reply, bool was_repeated)>;

  // `wake_sender` wakes the thread that takes the requests of `socket`.
  NgClient(net::EventLoop& loop, NgSocket& socket, std::function<void()> wake_sender);

  // A copy of an unanswered request is sent once, and its `handler` is not called.
  void send_request(NgCookie cookie, NgSocket::Datagram datagram, ReplyHandler handler);
  void handle_replies(const std::vector<std::string>& datagrams);

 private:
  struct Request {
    NgSocket::Datagram datagram;
    ReplyHandler handler;
    // Timer ticks rather than time, so that a stall of this process does not count against the relay.
    std::uint64_t retry_tick = 0;
    std::uint32_t retry_count = 0;
  };
  using Retry = std::pair<std::uint64_t, NgCookie>;

  void transmit_datagram(NgSocket::Datagram datagram);
  void schedule_retry(NgCookie cookie, Request& request, Duration delay);
  void handle_tick();

  NgSocket& socket_;
  std::function<void()> wake_sender_;
  absl::flat_hash_map<NgCookie, Request> requests_;
  std::priority_queue<Retry, std::vector<Retry>, std::greater<>> retries_;
  std::uint64_t tick_ = 0;
  net::Timer timer_;
};

}  // namespace pomona::lab
