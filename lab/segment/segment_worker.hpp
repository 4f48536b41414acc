#pragma once

#include "lab/segment/attachment.hpp"
#include "lab/segment/fair_mutex.hpp"
#include "lab/segment/forwarder.hpp"

namespace pomona::lab {

// One thread's share of a segment: the queues that it receives from, and a datagram in progress for each queue that it
// sends to. Whoever holds its lock may operate it, and flushes its output before unlocking.
class SegmentWorker final : public FairMutex, private FrameSink {
 public:
  SegmentWorker(Switch& shared_switch, const AttachmentTable& attachments, std::size_t max_datagram_size,
                std::uint64_t seed, RecordStore& records, Duration max_transit_delay = kMaxTransitDelay);

  // The caller of these two does not hold the lock.
  void wait_for_input(TimePoint deadline);
  void wake() { waiter_.wake(); }

  void add_input(Attachment& input);
  // Call it after a flush when the link of `attachments[index]` changes.
  void reset_output(std::size_t index);

  // Forwards from all inputs until they are empty or `deadline` passes. Returns whether one now has a backlog.
  bool forward_inputs(TimePoint deadline);
  // Forwards one batch from `input`. A frame of a newer epoch, and all after it, go to the backlog.
  // Returns whether another call may find more.
  bool forward_batch(Attachment& input);
  // Forwards or drops every frame of the backlog. Only this function lets the guard learn an epoch.
  void forward_backlog(Attachment& input);
  void flush_output();
  // Like flush_output, but observes each queue's min_send_interval, except for a burst. Returns the number of
  // datagrams sent.
  std::size_t flush_due_output(TimePoint now);
  // Returns when a delayed frame or a waiting datagram is next due.
  TimePoint get_deadline();

  Forwarder& get_forwarder() { return forwarder_; }

 private:
  struct Output {
    const Attachment* attachment;
    // With a link, it holds only the part of the datagram that is not yet in the ring.
    port::DatagramWriter writer;
    // Of the frames in `writer`, and of those that are pending in the ring.
    TimePoint oldest_arrival_time = TimePoint::max();
    TimePoint pending_arrival_time = TimePoint::max();
    TimePoint next_send_time;
    // A moving average, in bytes.
    double mean_datagram_size = 0;
    port::RingWriter::Cursor cursor;
  };

  void deliver_frame(PortIndex egress, std::uint32_t queue_index, Bytes frame) override;
  // Empties `output.writer`. The frames may then still wait in the ring, for finish_output().
  void drain_writer(Output& output);
  void publish_datagram(Output& output);
  void finish_output(Output& output);
  // Counts a drop if it returns true.
  bool check_expiry(TimePoint arrival_time, TimePoint now);
  bool create_output(std::size_t index);
  bool request_wakes();
  void forward_datagram(Attachment& input, MutableBytes datagram);

  port::Descriptor epoll_ = port::create_epoll();
  port::Waiter waiter_;
  port::DatagramReceiver receiver_;
  const AttachmentTable& attachments_;
  std::vector<Attachment*> inputs_;
  std::size_t max_datagram_size_;
  Duration max_transit_delay_;
  // Indexed like `attachments_`.
  std::vector<std::unique_ptr<Output>> outputs_;
  std::vector<Output*> unflushed_outputs_;
  // Of the datagram being forwarded. Unset for frames whose configured delay has ended.
  std::optional<TimePoint> arrival_time_;
  // Since when every round has left input unread.
  TimePoint saturation_start_time_ = TimePoint::max();
  bool is_overloaded_ = false;
  Forwarder forwarder_;
};

}  // namespace pomona::lab
