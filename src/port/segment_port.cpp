#include "port/segment_port.hpp"

#include <mutex>
#include <set>
#include <thread>

#include "port/epoch_deadline.hpp"
#include "port/multi_queue_port.hpp"
#include "port/shared_link.hpp"

namespace pomona::port {
namespace {

// A segment that starts late or restarts learns of a silent queue within two intervals.
constexpr Duration kKeepaliveInterval = 200ms;

std::unique_ptr<SharedLink> create_link(const PortConfig& config) {
  if (config.transport == SegmentTransport::udp) return nullptr;
  return std::make_unique<SharedLink>(config.receive_buffer_size);
}

std::vector<std::uint8_t> build_keepalive(const DatagramHeader& header, const SharedLink* link) {
  const DatagramWriter writer(header, kMinDatagramSize);
  std::vector<std::uint8_t> datagram(writer.get_datagram().begin(), writer.get_datagram().end());
  if (link != nullptr) append_shared_file_address(datagram, link->get_address());
  return datagram;
}

class SegmentQueue final : public Queue {
 public:
  SegmentQueue(const PortConfig& config, const DatagramHeader& header, const EpochDeadline& lease)
      : identity_(header.queue),
        lease_(lease),
        socket_(config.receive_buffer_size),
        link_(create_link(config)),
        writer_(header, link_ ? std::min(config.max_datagram_size, kMaxRingDatagramSize) : config.max_datagram_size),
        keepalive_(build_keepalive(header, link_.get())) {
    socket_.connect_to(config.segment);
  }

  std::span<const MutableBytes> receive_frames() override {
    frames_.clear();
    const auto datagrams = link_ ? link_->get_reader().read_datagrams() : receiver_.receive_datagrams(socket_);
    for (const ReceivedDatagram& datagram : datagrams) {
      if (!append_frames(datagram.bytes)) ++malformed_datagram_count_;
    }
    return frames_;
  }

  std::uint8_t* allocate_frame(std::size_t size) override {
    check_frame_size(size);
    if (link_) link_->get_reader().prefetch_next_frame();
    return writer_.allocate_frame(size);
  }

  void transmit_frames() override { transmit_frames_if({}); }

  void transmit_frames_if(const TransmitCondition& condition) override {
    if (!writer_.has_frames()) return;
    writer_.set_lease_deadline(condition.lease_epoch
                                   ? lease_.find_deadline(*condition.lease_epoch).value_or(TimePoint::min())
                                   : TimePoint::max());
    if (link_) {
      link_->get_writer().write_datagram(cursor_, writer_.get_datagram(), Clock::now());
      if (link_->get_writer().take_wake_request()) socket_.send_datagram(keepalive_);
    } else {
      socket_.send_datagram(writer_.get_datagram());
      has_transmitted_.store(true, std::memory_order_relaxed);
    }
    discard_frames();
  }

  void discard_frames() override { writer_.clear_frames(); }

  void wait_for_frames(Duration timeout) override {
    if (link_ && !link_->get_reader().request_wake()) return;
    waiter_.wait_until_readable(socket_.get_descriptor(), timeout);
    if (link_) discard_datagrams(socket_);
  }

  void wake() override { waiter_.wake(); }
  int get_descriptor() const override { return link_ ? -1 : socket_.get_descriptor(); }

  // These two may be called from any thread.
  void send_keepalive_if_silent() {
    if (!has_transmitted_.exchange(false, std::memory_order_relaxed)) socket_.send_datagram(keepalive_);
  }

  PortCounters get_counters() const {
    PortCounters counters = link_ ? link_->get_counters() : socket_.get_counters();
    return counters += {.receive_drop_count = malformed_datagram_count_};
  }

 private:
  // Returns whether all of `datagram` was well formed.
  bool append_frames(MutableBytes datagram) {
    const auto header = parse_datagram_header(datagram);
    if (!header || header->queue != identity_) return false;
    MutableBytes body = datagram.subspan(kDatagramHeaderSize);
    for (MutableBytes frame = take_frame(body); !frame.empty(); frame = take_frame(body)) {
      frames_.emplace_back(frame.data(), frame.size());
    }
    return body.empty();
  }

  const QueueIdentity identity_;
  const EpochDeadline& lease_;
  DatagramSocket socket_;
  // If set, it carries the frames, and `socket_` only keepalives and wake-ups.
  std::unique_ptr<SharedLink> link_;
  RingWriter::Cursor cursor_;
  Waiter waiter_;
  DatagramReceiver receiver_;
  std::vector<MutableBytes> frames_;
  DatagramWriter writer_;
  const std::vector<std::uint8_t> keepalive_;
  std::atomic<bool> has_transmitted_ = false;
  std::atomic<std::uint64_t> malformed_datagram_count_ = 0;
};

// One thread for all queues of a process, because an engine has a port on every group's segment.
class KeepaliveSender {
 public:
  // The instance lasts while any caller holds it.
  static std::shared_ptr<KeepaliveSender> get_instance() {
    static std::mutex mutex;
    static std::weak_ptr<KeepaliveSender> instance;
    const std::scoped_lock lock(mutex);
    std::shared_ptr<KeepaliveSender> sender = instance.lock();
    if (!sender) instance = sender = std::make_shared<KeepaliveSender>();
    return sender;
  }

  void add_queue(SegmentQueue& queue) {
    queue.send_keepalive_if_silent();
    const std::scoped_lock lock(mutex_);
    queues_.insert(&queue);
  }

  void remove_queue(SegmentQueue& queue) {
    const std::scoped_lock lock(mutex_);
    queues_.erase(&queue);
  }

 private:
  std::mutex mutex_;
  std::set<SegmentQueue*> queues_;
  Waiter waiter_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (waiter_.wait_unless_stopped(kKeepaliveInterval, stop)) {
      const std::scoped_lock lock(mutex_);
      for (SegmentQueue* queue : queues_) queue->send_keepalive_if_silent();
    }
  }};
};

class SegmentPort final : public MultiQueuePort<SegmentQueue> {
 public:
  explicit SegmentPort(const PortConfig& config) : MultiQueuePort(config.mac_address) {
    const auto queue_count = static_cast<std::uint8_t>(config.queue_count);
    for (std::uint8_t index = 0; index < queue_count; ++index) {
      queues.emplace_back(config, DatagramHeader{{config.mac_address, index}, queue_count, config.name}, lease_);
    }
    for (SegmentQueue& queue : queues) keepalive_sender_->add_queue(queue);
  }

  ~SegmentPort() override {
    for (SegmentQueue& queue : queues) keepalive_sender_->remove_queue(queue);
  }

  void set_lease(Epoch epoch, TimePoint deadline) override { lease_.set_deadline(epoch, deadline); }

 private:
  EpochDeadline lease_;
  std::shared_ptr<KeepaliveSender> keepalive_sender_ = KeepaliveSender::get_instance();
};

}  // namespace

std::unique_ptr<Port> open_segment_port(const PortConfig& config) { return std::make_unique<SegmentPort>(config); }

}  // namespace pomona::port
