#include "witness/vote_writer.hpp"

#include "common/thread_priority.hpp"

namespace pomona::witness {

VoteWriter::VoteWriter(VoteFile file, std::function<void(Result<>)> handle_result)
    : file_(std::move(file)), handle_result_(std::move(handle_result)) {
  // A takeover waits for two writes.
  loop_.post_task([] {
    if (!set_thread_priority(Priority::real_time)) spdlog::info("event=priority_not_permitted thread=vote-writer");
  });
  thread_ = loop_.start_thread("vote-writer");
}

void VoteWriter::start_write(const failover::Vote& vote) {
  loop_.post_task([this, vote] { handle_result_(write_vote(vote)); });
}

Result<> VoteWriter::write_vote(const failover::Vote& vote) {
  Result<> result = catch_file_error([&] { file_.store_vote(vote); });
  if (!result && log_throttle_.try_acquire()) spdlog::error("event=vote_write_failed reason={:?}", result.error());
  return result;
}

}  // namespace pomona::witness
