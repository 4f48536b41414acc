#include "port/segment_port.hpp"

#include <thread>

#include "port/datagram_socket.hpp"
#include "port/multi_queue_port.hpp"

namespace pomona::port {
namespace {

// A segment that starts late or restarts learns of a silent queue within two intervals.
constexpr Duration kKeepaliveInterval = 200ms;
constexpr std::size_t kTransmitDatagramCount = 4;

class SegmentQueue final : public Queue {
 public:
  SegmentQueue(const PortConfig& config, const DatagramHeader& header)
      : identity_(header.queue), socket_(config.receive_buffer_size), keepalive_(header, kMinDatagramSize) {
    socket_.connect_to(config.segment);
    while (writers_.size() < kTransmitDatagramCount) writers_.emplace_back(header, config.max_datagram_size);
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
    if (std::uint8_t* frame = writers_[writer_index_].allocate_frame(size)) return frame;
    return writer_index_ + 1 < writers_.size() ? writers_[++writer_index_].allocate_frame(size) : nullptr;
  }

  void transmit_frames() override {
    if (!writers_.front().has_frames()) return;
    socket_.send_datagrams(std::span(writers_).first(writer_index_ + 1));
    has_transmitted_.store(true, std::memory_order_relaxed);
    discard_frames();
  }

  void discard_frames() override {
    for (DatagramWriter& writer : writers_) writer.clear_frames();
    writer_index_ = 0;
  }

  void wait_for_frames(Duration timeout) override { waiter_.wait_until_readable(get_descriptor(), timeout); }
  void wake() override { waiter_.wake(); }
  int get_descriptor() const override { return socket_.get_descriptor(); }

  // These two may be called from any thread.
  void send_keepalive_if_silent() {
    if (!has_transmitted_.exchange(false, std::memory_order_relaxed)) socket_.send_datagrams({&keepalive_, 1});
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
  std::vector<DatagramWriter> writers_;
  std::size_t writer_index_ = 0;
  const DatagramWriter keepalive_;
  std::atomic<bool> has_transmitted_ = false;
  std::atomic<std::uint64_t> malformed_datagram_count_ = 0;
};

class SegmentPort final : public MultiQueuePort<SegmentQueue> {
 public:
  explicit SegmentPort(const PortConfig& config) : MultiQueuePort(config.mac_address) {
    const auto queue_count = static_cast<std::uint8_t>(config.queue_count);
    for (std::uint8_t index = 0; index < queue_count; ++index) {
      queues.emplace_back(config, DatagramHeader{{config.mac_address, index}, queue_count, config.name});
    }
    send_keepalives();
    keepalive_thread_ = std::jthread([this](const std::stop_token& stop) {
      while (waiter_.wait_unless_stopped(kKeepaliveInterval, stop)) send_keepalives();
    });
  }

 private:
  void send_keepalives() {
    for (SegmentQueue& queue : queues) queue.send_keepalive_if_silent();
  }

  Waiter waiter_;
  std::jthread keepalive_thread_;
};

}  // namespace

std::unique_ptr<Port> open_segment_port(const PortConfig& config) { return std::make_unique<SegmentPort>(config); }

}  // namespace pomona::port
