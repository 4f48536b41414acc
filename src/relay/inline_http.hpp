// At a moderate request rate, runs the HTTP server's handlers on the control thread, which saves two wake-ups per
// setup.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "api/server.hpp"
#include "relay/inline_http_policy.hpp"

namespace pomona::relay {

class InlineHttp {
 public:
  // `context` is the control thread's. `server` is first used by poll_server.
  InlineHttp(boost::asio::io_context& context, api::Server& server) : server_(server), event_descriptor_(context) {}
  // The descriptor is the server's.
  ~InlineHttp() { event_descriptor_.release(); }

  // Runs the handlers if a connection has become ready. Otherwise poll_server would.
  void handle_events() {
    if (has_events_) run_handlers();
  }
  // Call this in every iteration, after delivering its `response_count` responses.
  void poll_server(std::size_t response_count, TimePoint now);

 private:
  // Starts or stops watching the server's connections, as the policy says. Returns whether they are watched.
  bool apply_policy(TimePoint now);
  void wait_for_events();
  void run_handlers();

  api::Server& server_;
  InlineHttpPolicy policy_;
  // Open only while handlers run inline, since Asio wakes for every open descriptor.
  boost::asio::posix::stream_descriptor event_descriptor_;
  bool has_events_ = false;
  TimePoint last_poll_time_;
};

}  // namespace pomona::relay
