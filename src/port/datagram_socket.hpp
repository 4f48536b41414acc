// A non-blocking UDP socket for large datagrams.
#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>

#include "port/descriptor.hpp"
#include "port/segment_datagram.hpp"
#include "port/timestamp_converter.hpp"

namespace pomona::port {

// Set-up functions throw std::system_error. All functions may be called from several threads at once.
class DatagramSocket {
 public:
  // Requests `buffer_size` bytes for each direction. Without CAP_NET_ADMIN the kernel limits them.
  explicit DatagramSocket(std::size_t buffer_size);

  // Lets sockets that have all called this bind to one endpoint.
  void enable_port_reuse();
  void enable_timestamps();
  void bind_to(Endpoint local);
  // From now on the kernel delivers datagrams from `remote` only.
  void connect_to(Endpoint remote);

  // Sends to the connected endpoint. Counts a datagram that the kernel refuses.
  void send_datagram(Bytes datagram);

  int get_descriptor() const { return descriptor_.get(); }
  Endpoint get_local_endpoint() const;
  // Returns how much of the requested `buffer_size` the kernel granted.
  std::size_t get_receive_buffer_size() const;
  PortCounters get_counters() const;

 private:
  Descriptor descriptor_;
  std::atomic<std::uint64_t> transmit_drop_count_ = 0;
};

struct ReceivedDatagram {
  Endpoint source;
  MutableBytes bytes;
  // When the kernel received it, if the socket has timestamps enabled.
  TimePoint arrival_time;
};

// Receives batches that stay in the L2 cache while they are processed. See journal/packet-rate.md.
class DatagramReceiver {
 public:
  // The datagrams are valid until the next call.
  std::span<const ReceivedDatagram> receive_datagrams(const DatagramSocket& socket);
  // Returns whether the last call reached a batch limit, and so may have left datagrams in the socket.
  bool is_batch_full() const { return batch_size_ >= kFullBatchSize || datagrams_.size() == kMaxDatagramCount; }

 private:
  static constexpr std::size_t kFullBatchSize = 32 << 10;
  static constexpr std::size_t kMaxDatagramCount = 16;

  // Zeroed, so that a standby has taken the page faults before a takeover.
  std::unique_ptr<std::uint8_t[]> buffer_ = std::make_unique<std::uint8_t[]>(kFullBatchSize + kMaxDatagramSize);
  TimestampConverter timestamp_converter_;
  // In bytes.
  std::size_t batch_size_ = 0;
  boost::container::static_vector<ReceivedDatagram, kMaxDatagramCount> datagrams_;
};

}  // namespace pomona::port
