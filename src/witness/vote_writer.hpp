#pragma once

#include "net/event_loop.hpp"
#include "net/logging.hpp"
#include "witness/vote_file.hpp"

namespace pomona::witness {

// Writes to a VoteFile on a thread of its own, so that a slow disk delays no heartbeat.
class VoteWriter {
 public:
  // Calls `handle_result` on that thread, after each write.
  VoteWriter(VoteFile file, std::function<void(Result<>)> handle_result);

  void start_write(const failover::Vote& vote);

 private:
  Result<> write_vote(const failover::Vote& vote);

  VoteFile file_;
  const std::function<void(Result<>)> handle_result_;
  net::LogThrottle log_throttle_;
  net::EventLoop loop_;
  std::jthread thread_;
};

}  // namespace pomona::witness
