#include "engine/datagram_batch.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "port/port.hpp"

namespace pomona::engine {

ReceiveBatch::ReceiveBatch() {
  for (std::size_t index = 0; index < kMaxMessageCount; ++index) reset_header(index);
}

void ReceiveBatch::reset_header(std::size_t index) {
  Message& message = messages_[index];
  message.vector = {message.bytes.data(), message.bytes.size()};
  headers_[index].msg_hdr = {.msg_name = &message.source,
                             .msg_namelen = sizeof(message.source),
                             .msg_iov = &message.vector,
                             .msg_iovlen = 1,
                             .msg_control = message.control.data(),
                             .msg_controllen = message.control.size()};
}

void ReceiveBatch::clear() {
  message_count_ = 0;
  datagrams_.clear();
}

bool ReceiveBatch::read_socket(int descriptor) {
  const int count = recvmmsg(descriptor, &headers_[message_count_], kMaxMessageCount - message_count_, 0, nullptr);
  for (const std::size_t end = message_count_ + std::max(count, 0); message_count_ < end; ++message_count_) {
    const mmsghdr& header = headers_[message_count_];
    const Message& message = messages_[message_count_];
    auto segment_size = static_cast<int>(header.msg_len);
    if (const cmsghdr* control = CMSG_FIRSTHDR(&header.msg_hdr))
      std::memcpy(&segment_size, CMSG_DATA(control), sizeof(segment_size));
    for (Bytes bytes(message.bytes.data(), header.msg_len); !bytes.empty();) {
      const Bytes payload = bytes.first(std::min<std::size_t>(segment_size, bytes.size()));
      bytes = bytes.subspan(payload.size());
      if (payload.size() > port::kMaxFrameSize) continue;
      datagrams_.push_back(
          {payload, {Ipv4Address{ntohl(message.source.sin_addr.s_addr)}}, ntohs(message.source.sin_port)});
    }
    reset_header(message_count_);
  }
  return message_count_ < kMaxMessageCount;
}

std::uint8_t* TransmitBatch::allocate_datagram(Endpoint destination, std::size_t size) {
  entries_.push_back({destination, static_cast<std::uint32_t>(bytes_.size()), static_cast<std::uint16_t>(size)});
  bytes_.resize(bytes_.size() + size);
  return bytes_.data() + entries_.back().offset;
}

void TransmitBatch::build_headers() {
  std::ranges::sort(entries_);
  headers_.clear();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const auto& [destination, offset, size] = entries_[index];
    vectors_[index] = {bytes_.data() + offset, size};
    if (index == 0 || entries_[index - 1].destination != destination || entries_[index - 1].size != size ||
        headers_.back().msg_hdr.msg_iovlen == max_segment_count_) {
      sockaddr_in& address = messages_[headers_.size()].destination;
      address = {AF_INET, htons(destination.port), {htonl(to_underlying(destination.address))}};
      headers_.push_back({{.msg_name = &address, .msg_namelen = sizeof(address), .msg_iov = &vectors_[index]}});
    }
    msghdr& header = headers_.back().msg_hdr;
    if (++header.msg_iovlen != 2) continue;
    auto& control = messages_[headers_.size() - 1].control;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
    cmsghdr* const segmentation = CMSG_FIRSTHDR(&header);
    *segmentation = {CMSG_LEN(sizeof(size)), SOL_UDP, UDP_SEGMENT};
    std::memcpy(CMSG_DATA(segmentation), &size, sizeof(size));
  }
}

void TransmitBatch::transmit_datagrams(int descriptor) {
  build_headers();
  for (std::size_t index = 0; index < headers_.size();) {
    const int count = sendmmsg(descriptor, &headers_[index], headers_.size() - index, 0);
    // Before Linux 6.11, an interface without checksum offload refuses segmentation.
    if (count < 0 && errno == EIO && std::exchange(max_segment_count_, 1) != 1) {
      entries_.erase(entries_.begin(), entries_.begin() + (headers_[index].msg_hdr.msg_iov - vectors_.data()));
      build_headers();
      index = 0;
    } else {
      index += std::max(count, 1);
    }
  }
  entries_.clear();
  bytes_.clear();
}

}  // namespace pomona::engine
