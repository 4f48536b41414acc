// The UDP payload between a segment port's queue and its segment: a header, then frames with 16-bit size prefixes.
//
// Every header describes the queue completely, so any datagram attaches it; there is no handshake.
#pragma once

#include <memory>
#include <optional>

#include "common/prefetch.hpp"
#include "packet/byte_order.hpp"
#include "port/port.hpp"

namespace pomona::port {

inline constexpr std::size_t kDatagramHeaderSize = 44;
inline constexpr std::size_t kFramePrefixSize = 2;
// The limits of `max_datagram_size`.
inline constexpr std::size_t kMinDatagramSize = kDatagramHeaderSize + kFramePrefixSize + kMaxFrameSize;
inline constexpr std::size_t kMaxDatagramSize = 65'507;

struct QueueIdentity {
  MacAddress mac_address{};
  std::uint8_t index = 0;

  bool operator==(const QueueIdentity&) const = default;
};

struct DatagramHeader {
  // The port's queue, in both directions.
  QueueIdentity queue;
  std::uint8_t queue_count = 1;
  // For the log only. Its first 24 bytes are sent.
  std::string_view port_name;
};

std::optional<DatagramHeader> parse_datagram_header(Bytes datagram);

// Returns when the lease for the frames of `datagram` ends on the sender's clock, or TimePoint::max() if they need
// none. Requires kDatagramHeaderSize bytes.
TimePoint read_lease_deadline(Bytes datagram);

// Removes the first frame from `body`, the part of a datagram after its header, and returns it. Returns an empty span
// and leaves `body` unchanged if it does not start with a whole frame.
inline MutableBytes take_frame(MutableBytes& body) {
  if (body.size() < kFramePrefixSize) return {};
  const std::size_t size = packet::load_big_endian<std::uint16_t>(body.data());
  if (size == 0 || size > kMaxFrameSize || size > body.size() - kFramePrefixSize) return {};
  const MutableBytes frame = body.subspan(kFramePrefixSize, size);
  body = body.subspan(kFramePrefixSize + size);
  // Each size prefix locates the next, so their cache misses would not overlap otherwise. The offset and size are in
  // bytes, about eight G.711 frames and one. See journal/worker-cost.md.
  constexpr std::size_t kPrefetchOffset = 2048;
  constexpr std::size_t kPrefetchSize = 256;
  if (body.size() >= kPrefetchOffset + kPrefetchSize) prefetch_bytes(&body[kPrefetchOffset], kPrefetchSize);
  return frame;
}

class DatagramWriter {
 public:
  DatagramWriter(const DatagramHeader& header, std::size_t max_datagram_size);

  // Returns the buffer for a frame of `size` bytes, or nullptr if the datagram is full.
  std::uint8_t* allocate_frame(std::size_t size) {
    if (size_ + kFramePrefixSize + size > capacity_) return nullptr;
    std::uint8_t* prefix = &buffer_[size_];
    size_ += kFramePrefixSize + size;
    packet::store_big_endian<std::uint16_t>(prefix, size);
    return prefix + kFramePrefixSize;
  }

  void set_lease_deadline(TimePoint deadline);

  bool has_frames() const { return size_ > kDatagramHeaderSize; }
  void clear_frames() { size_ = kDatagramHeaderSize; }
  Bytes get_datagram() const { return {buffer_.get(), size_}; }

 private:
  std::unique_ptr<std::uint8_t[]> buffer_;
  std::size_t capacity_;
  std::size_t size_ = kDatagramHeaderSize;
};

}  // namespace pomona::port
