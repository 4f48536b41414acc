#include "lab/segment/segment_worker.hpp"

#include <sys/epoll.h>

#include <cmath>
#include <ranges>

namespace pomona::lab {
namespace {

// The margin keeps an old frame from expiring in an output datagram, and recent frames with it.
constexpr Duration kInputDelayMargin = 5ms;
// A worker that has not emptied its inputs for this long is overloaded rather than recovering from a stall. A long
// queue would then only add delay, so the second limit applies. See journal/packet-rate.md.
constexpr Duration kOverloadThreshold = 200ms;
constexpr Duration kMaxInputDelayInOverload = 10ms;
// A datagram of this many times the mean size holds the backlog of a stall, which more waiting would lengthen.
constexpr double kBurstSizeRatio = 1.75;
constexpr double kDatagramSizeWeight = 0.125;
// In bytes. A datagram enters its ring in parts of this size, so that the buffers of all outputs stay in the cache.
constexpr std::size_t kRingPartSize = 4096;

bool verify_sender(Attachment& input, const port::ReceivedDatagram& datagram) {
  // Between bind and connect, a socket can receive a datagram from another queue that is attaching.
  const auto header = port::parse_datagram_header(datagram.bytes);
  if (!header || datagram.source != input.remote) return false;
  if (header->queue == input.header.queue &&
      port::parse_shared_file_address(datagram.bytes) == input.get_link_address()) {
    return true;
  }
  // The queue has closed and another has its UDP port. Connect the socket to itself, so that the listener gets the
  // other queue's next datagram.
  input.remote = {};
  input.socket->connect_to(input.socket->get_local_endpoint());
  return false;
}

}  // namespace

SegmentWorker::SegmentWorker(Switch& shared_switch, const AttachmentTable& attachments, std::size_t max_datagram_size,
                             std::uint64_t seed, RecordStore& records, Duration max_transit_delay)
    : attachments_(attachments),
      max_datagram_size_(max_datagram_size),
      max_transit_delay_(max_transit_delay),
      forwarder_(shared_switch, *this, seed, &records) {}

void SegmentWorker::wait_for_input(TimePoint deadline) {
  if (request_wakes()) waiter_.wait_until_readable(epoll_.get(), deadline - Clock::now());
}

// Returns false if a link has input.
bool SegmentWorker::request_wakes() {
  const std::scoped_lock lock(*this);
  auto links = inputs_ | std::views::transform([](Attachment* input) { return input->link.get(); }) |
               std::views::filter(std::identity());
  // A request costs the sender a system call, so none is made unless all links look empty.
  return std::ranges::none_of(links, [](port::SharedLink* link) { return link->get_reader().has_datagram(); }) &&
         std::ranges::all_of(links, [](port::SharedLink* link) { return link->get_reader().request_wake(); });
}

void SegmentWorker::add_input(Attachment& input) {
  port::add_to_epoll(epoll_, input.socket->get_descriptor(), &input);
  inputs_.push_back(&input);
}

void SegmentWorker::reset_output(std::size_t index) {
  if (index < outputs_.size()) outputs_[index].reset();
}

bool SegmentWorker::forward_inputs(TimePoint deadline) {
  std::array<epoll_event, 256> events;
  bool has_backlog = false;
  bool has_more_input = false;
  const auto forward_input = [&](Attachment& input) {
    has_more_input |= forward_batch(input);
    has_backlog |= !input.backlog.empty();
  };
  do {
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    has_more_input = event_count == std::ssize(events);
    for (int index = 0; index < event_count; ++index) {
      Attachment& input = *static_cast<Attachment*>(events[index].data.ptr);
      if (input.link) {
        for (const auto& datagram : receiver_.receive_datagrams(*input.socket)) verify_sender(input, datagram);
      } else {
        forward_input(input);
      }
    }
    for (Attachment* input : inputs_) {
      if (input->link) forward_input(*input);
    }
  } while (has_more_input && !has_backlog && Clock::now() < deadline);
  const TimePoint now = Clock::now();
  saturation_start_time_ = has_more_input ? std::min(saturation_start_time_, now) : TimePoint::max();
  is_overloaded_ = saturation_start_time_ < now - kOverloadThreshold;
  return has_backlog;
}

bool SegmentWorker::forward_batch(Attachment& input) {
  if (!input.backlog.empty()) return false;
  const auto datagrams =
      input.link ? input.link->get_reader().read_datagrams() : receiver_.receive_datagrams(*input.socket);
  for (const port::ReceivedDatagram& datagram : datagrams) {
    if (input.link ? datagram.bytes.size() < port::kDatagramHeaderSize : !verify_sender(input, datagram)) {
      ++forwarder_.get_counters()[SegmentCounter::rejected_datagrams];
      continue;
    }
    input.last_arrival_time = datagram.arrival_time;
    if (Clock::now() - datagram.arrival_time >
        (is_overloaded_ ? kMaxInputDelayInOverload : max_transit_delay_ - kInputDelayMargin)) {
      ++forwarder_.get_counters()[SegmentCounter::expired_datagrams];
      continue;
    }
    arrival_time_ = datagram.arrival_time;
    forward_datagram(input, datagram.bytes);
  }
  arrival_time_.reset();
  return input.link ? input.link->get_reader().has_datagram() : receiver_.is_batch_full();
}

void SegmentWorker::forward_datagram(Attachment& input, MutableBytes datagram) {
  const TimePoint lease_deadline = port::read_lease_deadline(datagram);
  forwarder_.set_lease_deadline(input.limit_lease_deadline(lease_deadline, *arrival_time_));
  const bool has_backlog = !input.backlog.empty();
  for (MutableBytes body = datagram.subspan(port::kDatagramHeaderSize); !body.empty();) {
    const Bytes unprocessed = body;
    const Bytes frame = port::take_frame(body);
    if (frame.empty()) {
      ++forwarder_.get_counters()[SegmentCounter::malformed_frames];
      return;
    }
    if (has_backlog || !forwarder_.forward_frame_of_known_epoch(input.port, frame)) {
      input.backlog.push_back({{unprocessed.begin(), unprocessed.end()}, *arrival_time_, lease_deadline});
      return;
    }
  }
}

void SegmentWorker::forward_backlog(Attachment& input) {
  for (DeferredDatagram& datagram : input.backlog) {
    arrival_time_ = datagram.arrival_time;
    forwarder_.set_lease_deadline(input.limit_lease_deadline(datagram.lease_deadline, datagram.arrival_time));
    MutableBytes body = datagram.body;
    for (Bytes frame = port::take_frame(body); !frame.empty(); frame = port::take_frame(body)) {
      forwarder_.forward_frame(input.port, frame);
    }
    if (!body.empty()) ++forwarder_.get_counters()[SegmentCounter::malformed_frames];
  }
  arrival_time_.reset();
  input.backlog.clear();
}

void SegmentWorker::deliver_frame(PortIndex egress, std::uint32_t queue_index, Bytes frame) {
  const std::size_t index = get_attachment_index(egress, queue_index);
  if ((index >= outputs_.size() || !outputs_[index]) && !create_output(index)) [[unlikely]] {
    ++forwarder_.get_counters()[SegmentCounter::unattached_queue_frames];
    return;
  }
  Output& output = *outputs_[index];
  if (!output.writer.has_frames()) unflushed_outputs_.push_back(&output);
  std::uint8_t* buffer = output.writer.allocate_frame(frame.size());
  if (buffer == nullptr) {
    drain_writer(output);
    buffer = output.writer.allocate_frame(frame.size());
  }
  output.oldest_arrival_time = std::min(output.oldest_arrival_time, arrival_time_ ? *arrival_time_ : Clock::now());
  std::memcpy(buffer, frame.data(), frame.size());
}

bool SegmentWorker::create_output(std::size_t index) {
  if (index >= attachments_.size() || !attachments_[index]) return false;
  const Attachment& attachment = *attachments_[index];
  outputs_.resize(attachments_.size());
  const std::size_t datagram_size = attachment.link ? kRingPartSize : max_datagram_size_;
  outputs_[index] = std::make_unique<Output>(Output{&attachment, {attachment.header, datagram_size}});
  return true;
}

void SegmentWorker::flush_output() {
  for (Output* output : unflushed_outputs_) finish_output(*output);
  unflushed_outputs_.clear();
}

std::size_t SegmentWorker::flush_due_output(TimePoint now) {
  return std::erase_if(unflushed_outputs_, [&](Output* output) {
    const auto size = static_cast<double>(output->cursor.pending_size + output->writer.get_datagram().size());
    if (output->next_send_time > now && size < kBurstSizeRatio * output->mean_datagram_size) return false;
    output->mean_datagram_size = std::lerp(output->mean_datagram_size, size, kDatagramSizeWeight);
    output->next_send_time = now + output->attachment->min_send_interval;
    finish_output(*output);
    return true;
  });
}

TimePoint SegmentWorker::get_deadline() {
  TimePoint deadline = forwarder_.get_deadline();
  for (const Output* output : unflushed_outputs_) deadline = std::min(deadline, output->next_send_time);
  return deadline;
}

bool SegmentWorker::check_expiry(TimePoint arrival_time, TimePoint now) {
  const bool has_expired = now - arrival_time > max_transit_delay_;
  if (has_expired) ++forwarder_.get_counters()[SegmentCounter::expired_datagrams];
  return has_expired;
}

void SegmentWorker::drain_writer(Output& output) {
  const Bytes datagram = output.writer.get_datagram();
  const TimePoint arrival_time = std::exchange(output.oldest_arrival_time, TimePoint::max());
  if (const auto& link = output.attachment->link) {
    if (link->get_writer().extend_datagram(output.cursor, datagram.subspan(port::kDatagramHeaderSize))) {
      output.pending_arrival_time = std::min(output.pending_arrival_time, arrival_time);
    } else {
      publish_datagram(output);
      link->get_writer().begin_datagram(output.cursor, datagram);
      output.pending_arrival_time = arrival_time;
    }
  } else if (!check_expiry(arrival_time, Clock::now())) {
    output.attachment->socket->send_datagram(datagram);
  }
  output.writer.clear_frames();
}

void SegmentWorker::publish_datagram(Output& output) {
  if (output.cursor.pending_size == 0) return;
  const TimePoint now = Clock::now();
  if (check_expiry(output.pending_arrival_time, now)) output.cursor.pending_size = 0;
  port::RingWriter& ring = output.attachment->link->get_writer();
  ring.publish_datagram(output.cursor, now);
  if (ring.take_wake_request()) output.attachment->socket->send_datagram({});
}

void SegmentWorker::finish_output(Output& output) {
  drain_writer(output);
  publish_datagram(output);
}

}  // namespace pomona::lab
