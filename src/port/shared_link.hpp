// The shared memory between one queue of a segment port and a segment on the same machine: a ring for each direction.
//
// The port creates it as an anonymous file, which the kernel frees when both processes have ended. Its UDP datagrams
// carry no frames: they tell the segment where to find the file, and wake the other side.
#pragma once

#include "port/shared_ring.hpp"

namespace pomona::port {

// Chunks beyond this size fill only while a reader is behind. A port does not map them, so that they belong to the
// kernel like a socket's buffer, instead of staying in its resident set.
inline constexpr std::size_t kMaxPortMappedSize = 2 << 20;

struct SharedFileAddress {
  std::uint32_t process_id = 0;
  std::uint32_t descriptor = 0;
  // Random, and part of the file's name, because process identifiers and descriptors are reused.
  std::uint64_t token = 0;

  bool operator==(const SharedFileAddress&) const = default;
};

// Turns `datagram`, which is only a header, into the one UDP datagram that a queue with a SharedLink sends.
void append_shared_file_address(std::vector<std::uint8_t>& datagram, const SharedFileAddress& address);
// Returns nothing for any other datagram. Does not validate the header.
std::optional<SharedFileAddress> parse_shared_file_address(Bytes datagram);

class SharedLink {
 public:
  // Creates the port's side, with `buffer_size` bytes per direction. Both constructors throw std::runtime_error.
  explicit SharedLink(std::size_t buffer_size);
  // Opens the segment's side, which needs the same user and PID namespace as the port.
  explicit SharedLink(const SharedFileAddress& address);

  const SharedFileAddress& get_address() const { return address_; }
  RingReader& get_reader() { return reader_; }
  RingWriter& get_writer() { return writer_; }
  // May be called from any thread.
  PortCounters get_counters() const { return {reader_.get_drop_count(), writer_.get_drop_count()}; }

 private:
  struct File {
    SharedFileAddress address;
    Descriptor descriptor;
    // Of each ring, without its header.
    std::size_t data_size;
  };

  static File create_file(std::size_t buffer_size);
  static File open_file(const SharedFileAddress& address);
  SharedLink(File file, bool is_port);

  SharedFileAddress address_;
  Descriptor file_;
  RingReader reader_;
  RingWriter writer_;
};

// Removes the wake-up datagrams that `socket` has received, so that it no longer polls readable.
void discard_datagrams(const DatagramSocket& socket);

}  // namespace pomona::port
