#pragma once

#include <deque>

#include "fleet/datagram.hpp"
#include "fleet/host.hpp"

namespace pomona::fleet {

// Holds each message to another group until what it says is true for every later active of this one.
class Outbox {
 public:
  Outbox(Host& host, const ClusterSecret& secret) : host_(host), writer_(secret) {}

  // For the messages that state no fact.
  DatagramWriter& get_writer() { return writer_; }
  // It leaves once the open log entry has committed, so a deposed active cannot answer from a stale table.
  void add_after_commit(GroupId receiver, Message message);
  // Likewise, and once no packet that was sent under an earlier rule can be on its way.
  void add_after_drain(GroupId receiver, Message message);
  // For a reply which says that this group sends nothing to the message's endpoint. It waits only as long as necessary.
  void add_when_silent(GroupId receiver, Message message);

  // Call it before a log entry is appended.
  void finish_entry();
  // Sends what no longer waits.
  void send_messages(rules::Revision committed_revision);

 private:
  using Messages = std::vector<std::pair<GroupId, Message>>;

  struct Batch {
    rules::Revision revision = 0;
    Messages committed_messages;
    Messages drained_messages;
  };

  struct SlowMessage {
    std::uint64_t drain_number = 0;
    GroupId receiver{};
    Message message;
  };

  Host& host_;
  DatagramWriter writer_;
  Batch open_batch_;
  rules::Revision entry_start_revision_ = 0;
  std::deque<Batch> uncommitted_batches_;
  // With the numbers of their drains.
  std::deque<std::pair<std::uint64_t, Messages>> draining_batches_;
  // Those about an endpoint that has drained for longer than the drain interval, or about all endpoints.
  std::deque<SlowMessage> slow_messages_;
  // Covers the packets of earlier actives, whose last teardowns this relay may know only from a snapshot.
  std::optional<std::uint64_t> first_drain_;
};

}  // namespace pomona::fleet
