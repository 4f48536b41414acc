#include "port/segment_datagram.hpp"

#include "port/steering.hpp"

namespace pomona::port {
namespace {

// "SEG" and the protocol version.
constexpr std::uint32_t kMagic = 0x53454702;
constexpr std::size_t kMacOffset = 4;
constexpr std::size_t kQueueIndexOffset = 10;
constexpr std::size_t kQueueCountOffset = 11;
constexpr std::size_t kLeaseDeadlineOffset = 12;
constexpr std::size_t kNameOffset = 20;
constexpr std::size_t kNameSize = kDatagramHeaderSize - kNameOffset;

}  // namespace

std::optional<DatagramHeader> parse_datagram_header(Bytes datagram) {
  if (datagram.size() < kDatagramHeaderSize || packet::load_big_endian<std::uint32_t>(datagram.data()) != kMagic) {
    return std::nullopt;
  }
  const std::string_view name = to_string_view(datagram.subspan(kNameOffset, kNameSize));
  const DatagramHeader header{{packet::load_mac_address(&datagram[kMacOffset]), datagram[kQueueIndexOffset]},
                              datagram[kQueueCountOffset],
                              name.substr(0, name.find('\0'))};
  if (header.queue.index >= header.queue_count || header.queue_count > kMaxQueueCount ||
      packet::is_multicast(header.queue.mac_address)) {
    return std::nullopt;
  }
  return header;
}

TimePoint read_lease_deadline(Bytes datagram) {
  return TimePoint(packet::load_big_endian<std::int64_t>(&datagram[kLeaseDeadlineOffset]) * 1ns);
}

DatagramWriter::DatagramWriter(const DatagramHeader& header, std::size_t max_datagram_size)
    : buffer_(std::make_unique<std::uint8_t[]>(max_datagram_size)), capacity_(max_datagram_size) {
  check_invariant(capacity_ >= kMinDatagramSize && capacity_ <= kMaxDatagramSize, "max_datagram_size is in range");
  std::memset(buffer_.get(), 0, kDatagramHeaderSize);
  packet::store_big_endian(buffer_.get(), kMagic);
  packet::store_mac_address(&buffer_[kMacOffset], header.queue.mac_address);
  buffer_[kQueueIndexOffset] = header.queue.index;
  buffer_[kQueueCountOffset] = header.queue_count;
  header.port_name.copy(reinterpret_cast<char*>(&buffer_[kNameOffset]), kNameSize);
  set_lease_deadline(TimePoint::max());
}

void DatagramWriter::set_lease_deadline(TimePoint deadline) {
  packet::store_big_endian<std::int64_t>(&buffer_[kLeaseDeadlineOffset], deadline.time_since_epoch() / 1ns);
}

}  // namespace pomona::port
