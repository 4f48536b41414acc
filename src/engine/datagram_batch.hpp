// Batches of UDP datagrams that take one system call per socket.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "engine/transport.hpp"

namespace pomona::engine {

class ReceiveBatch {
 public:
  ReceiveBatch();

  void clear();
  bool is_below_half() const { return message_count_ < kMaxMessageCount / 2; }
  // Appends what fits, and splits what the kernel has coalesced. Returns whether that has emptied the socket.
  bool read_socket(int descriptor);
  std::span<const Datagram> get_datagrams() const { return datagrams_; }

 private:
  static constexpr std::size_t kMaxMessageCount = 64;

  struct Message {
    sockaddr_in source;
    iovec vector;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control;
    // Holds the largest coalesced datagram. The excess keeps the messages in different cache sets.
    std::array<std::uint8_t, (64 << 10) + 256> bytes;
  };

  void reset_header(std::size_t index);

  // Not initialized, so that only the pages in use take memory.
  std::unique_ptr<Message[]> messages_ = std::make_unique_for_overwrite<Message[]>(kMaxMessageCount);
  std::vector<mmsghdr> headers_{kMaxMessageCount};
  std::size_t message_count_ = 0;
  std::vector<Datagram> datagrams_;
};

class TransmitBatch {
 public:
  bool is_full() const { return entries_.size() >= kMaxDatagramCount; }
  // The result is valid until the next call.
  std::uint8_t* allocate_datagram(Endpoint destination, std::size_t size);
  // Empties the batch. Each destination gets its datagrams in order, and those that the kernel refuses are dropped.
  void transmit_datagrams(int descriptor);

 private:
  // They fit in the send buffer that an unprivileged socket gets.
  static constexpr std::size_t kMaxDatagramCount = 256;

  struct Entry {
    Endpoint destination;
    std::uint32_t offset;
    std::uint16_t size;

    auto operator<=>(const Entry&) const = default;
  };

  struct Message {
    sockaddr_in destination;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control;
  };

  // Describes the entries as messages, of which the kernel splits those with several datagrams (UDP GSO).
  void build_headers();

  std::vector<std::uint8_t> bytes_;
  std::vector<Entry> entries_;
  std::vector<iovec> vectors_{kMaxDatagramCount};
  std::vector<Message> messages_{kMaxDatagramCount};
  std::vector<mmsghdr> headers_;
  // Of the largest size, they stay within 64 KiB.
  std::size_t max_segment_count_ = 40;
};

}  // namespace pomona::engine
