// Each transport connects a Workload to a port with one queue.
#pragma once

#include "benchmarks/forwarding/workload.hpp"
#include "port/datagram_socket.hpp"
#include "port/port_config.hpp"
#include "port/shared_link.hpp"

namespace pomona::dataplane {

// Passes one datagram's frames at a time, with no copy and no system call.
class BufferTransport final : private port::Port, private port::Queue {
 public:
  port::Port& get_port() { return *this; }

  void send_packets(Workload& workload, std::uint64_t end_count) {
    workload.write_packets(input_, end_count);
    MutableBytes body = get_bytes(input_).subspan(port::kDatagramHeaderSize);
    while (!body.empty()) pending_frames_.push_back(port::take_frame(body));
  }

  void send_frame(Bytes frame) {
    pending_frames_.emplace_back(input_.allocate_frame(frame.size()), frame.size());
    std::ranges::copy(frame, pending_frames_.back().data());
  }

  void check_packets(Workload& workload) {
    workload.check_packets(get_bytes(output_));
    output_.clear_frames();
  }

 private:
  static MutableBytes get_bytes(const port::DatagramWriter& writer) {
    return {const_cast<std::uint8_t*>(writer.get_datagram().data()), writer.get_datagram().size()};
  }

  MacAddress get_mac_address() const override { return kRelay.mac; }
  std::size_t get_queue_count() const override { return 1; }
  port::Queue& get_queue(std::size_t /*index*/) override { return *this; }
  port::PortCounters get_counters() const override { return {}; }

  std::span<const MutableBytes> receive_frames() override {
    received_frames_.swap(pending_frames_);
    pending_frames_.clear();
    return received_frames_;
  }
  std::uint8_t* allocate_frame(std::size_t size) override { return output_.allocate_frame(size); }
  void transmit_frames() override {}
  void discard_frames() override { output_.clear_frames(); }
  void wait_for_frames(Duration /*timeout*/) override {}
  void wake() override {}
  int get_descriptor() const override { return -1; }

  // The output has space for the tunnel headers.
  port::DatagramWriter input_{{}, port::kDefaultDatagramSize};
  port::DatagramWriter output_{{}, port::kMaxDatagramSize};
  std::vector<MutableBytes> pending_frames_;
  std::vector<MutableBytes> received_frames_;
};

// The real segment port, with a loopback socket or the other side of its rings in place of the switch.
template <port::SegmentTransport Kind>
class SegmentTransport {
 public:
  SegmentTransport() {
    socket_.bind_to({parse_ipv4_address("127.0.0.1").value(), 0});
    port_ = port::open_port({.segment = socket_.get_local_endpoint(), .mac_address = kRelay.mac, .transport = Kind})
                .value();
    std::span<const port::ReceivedDatagram> keepalives;
    while (keepalives.empty()) keepalives = receiver_.receive_datagrams(socket_);
    socket_.connect_to(keepalives[0].source);
    if (!kIsUdp) link_.emplace(port::parse_shared_file_address(keepalives[0].bytes).value());
  }

  port::Port& get_port() { return *port_; }

  // Returns how many packets may be in flight without overflowing a socket buffer or the mapped part of a ring.
  std::uint64_t get_window_size() const {
    return std::min<std::size_t>((kIsUdp ? socket_.get_receive_buffer_size() : port::kMaxPortMappedSize) / 512, 8000);
  }

  void send_packets(Workload& workload, std::uint64_t end_count) {
    workload.write_packets(writer_, end_count);
    send_datagram();
  }

  void send_frame(Bytes frame) {
    writer_.clear_frames();
    std::ranges::copy(frame, writer_.allocate_frame(frame.size()));
    send_datagram();
  }

  void check_packets(Workload& workload) {
    for (const auto& datagram : link_ ? link_->get_reader().read_datagrams() : receiver_.receive_datagrams(socket_)) {
      workload.check_packets(datagram.bytes);
    }
  }

 private:
  static constexpr bool kIsUdp = Kind == port::SegmentTransport::udp;

  void send_datagram() {
    if (link_) return link_->get_writer().write_datagram(cursor_, writer_.get_datagram(), {});
    socket_.send_datagram(writer_.get_datagram());
  }

  port::DatagramSocket socket_{port::kDefaultReceiveBufferSize};
  std::unique_ptr<port::Port> port_;
  std::optional<port::SharedLink> link_;
  alignas(64) port::DatagramWriter writer_{{.queue = {kRelay.mac}},
                                           kIsUdp ? port::kDefaultDatagramSize : port::kMaxRingDatagramSize};
  port::RingWriter::Cursor cursor_;
  alignas(64) port::DatagramReceiver receiver_;
};

}  // namespace pomona::dataplane
