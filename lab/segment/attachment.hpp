#pragma once

#include <deque>

#include "lab/segment/switch.hpp"
#include "port/shared_link.hpp"
#include "port/steering.hpp"

namespace pomona::lab {

struct DeferredDatagram {
  std::vector<std::uint8_t> body;
  TimePoint arrival_time;
  TimePoint lease_deadline;
};

// The segment's end of one queue of one port. One worker receives from it; all workers send through it.
struct Attachment {
  PortIndex port = 0;
  port::DatagramHeader header;
  std::size_t worker_index = 0;
  // Bound to the segment's endpoint and connected to `remote`, so each queue has its own receive buffer.
  std::unique_ptr<port::DatagramSocket> socket;
  Endpoint remote;
  // If set, it carries the frames, and `socket` only keepalives and wake-ups. Changes while every worker is locked.
  std::unique_ptr<port::SharedLink> link;
  // Between two datagrams that one worker sends to the queue, unless the second is full or unusually large.
  Duration min_send_interval{};
  // Datagrams that precede all unread ones. Between a worker's rounds it is empty, or its first frame
  // names an epoch that the guard has not learned.
  std::deque<DeferredDatagram> backlog;
  // Of the latest datagram that was read.
  TimePoint last_arrival_time;
  // When the segment last drained the relays' inputs for a new epoch.
  TimePoint drain_time = TimePoint::min();

  // A datagram that the drain has missed arrived before the new epoch, so no lease lets it follow that epoch.
  TimePoint limit_lease_deadline(TimePoint deadline, TimePoint arrival_time) const {
    return arrival_time <= drain_time ? TimePoint::min() : deadline;
  }

  std::optional<port::SharedFileAddress> get_link_address() const {
    return link ? std::optional(link->get_address()) : std::nullopt;
  }
};

// Indexed by get_attachment_index. Entries are only added, and only while every worker is locked.
using AttachmentTable = std::vector<std::unique_ptr<Attachment>>;

inline std::size_t get_attachment_index(PortIndex port, std::uint32_t queue_index) {
  return port * port::kMaxQueueCount + queue_index;
}

}  // namespace pomona::lab
