#include "port/segment_port.hpp"

#include <mutex>
#include <set>
#include <thread>

#include "port/datagram_socket.hpp"
#include "port/multi_queue_port.hpp"

namespace pomona::port {
namespace {

// A segment that starts late or restarts learns of a silent queue within two intervals.
constexpr Duration kKeepaliveInterval = 200ms;

class SegmentQueue final : public Queue {
 public:
  SegmentQueue(const PortConfig& config, const DatagramHeader& header)
      : identity_(header.queue),
        socket_(config.receive_buffer_size),
        writer_(header, config.max_datagram_size),
        keepalive_(header, kMinDatagramSize) {
    socket_.connect_to(config.segment);
  }

  std::span<const MutableBytes> receive_frames() override {
    frames_.clear();
    for (const ReceivedDatagram& datagram : receiver_.receive_datagrams(socket_)) {
      if (!append_frames(datagram.bytes)) ++malformed_datagram_count_;
    }
    return frames_;
  }

  std::uint8_t* allocate_frame(std::size_t size) override {
    check_frame_size(size);
    return writer_.allocate_frame(size);
  }

  void transmit_frames() override {
    if (!writer_.has_frames()) return;
    socket_.send_datagram(writer_.get_datagram());
    has_transmitted_.store(true, std::memory_order_relaxed);
    discard_frames();
  }

  void discard_frames() override { writer_.clear_frames(); }

  void wait_for_frames(Duration timeout) override { waiter_.wait_until_readable(get_descriptor(), timeout); }
  void wake() override { waiter_.wake(); }
  int get_descriptor() const override { return socket_.get_descriptor(); }

  // These two may be called from any thread.
  void send_keepalive_if_silent() {
    if (!has_transmitted_.exchange(false, std::memory_order_relaxed)) socket_.send_datagram(keepalive_.get_datagram());
  }

  PortCounters get_counters() const {
    return socket_.get_counters() += {.receive_drop_count = malformed_datagram_count_};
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
  DatagramSocket socket_;
  Waiter waiter_;
  DatagramReceiver receiver_;
  std::vector<MutableBytes> frames_;
  DatagramWriter writer_;
  const DatagramWriter keepalive_;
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
      queues.emplace_back(config, DatagramHeader{{config.mac_address, index}, queue_count, config.name});
    }
    for (SegmentQueue& queue : queues) keepalive_sender_->add_queue(queue);
  }

  ~SegmentPort() override {
    for (SegmentQueue& queue : queues) keepalive_sender_->remove_queue(queue);
  }

 private:
  std::shared_ptr<KeepaliveSender> keepalive_sender_ = KeepaliveSender::get_instance();
};

}  // namespace

std::unique_ptr<Port> open_segment_port(const PortConfig& config) { return std::make_unique<SegmentPort>(config); }

}  // namespace pomona::port
