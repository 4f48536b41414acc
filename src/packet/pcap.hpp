// The headers of a pcap file of raw IP packets. Both are in the writer's byte order, which the magic number shows.
#pragma once

#include <array>
#include <cstdint>

namespace pomona::packet {

struct PcapFileHeader {
  std::uint32_t magic = 0xa1b2c3d4;
  std::uint16_t major_version = 2;
  std::uint16_t minor_version = 4;
  std::array<std::uint32_t, 2> reserved{};
  std::uint32_t max_packet_size = UINT16_MAX;
  // LINKTYPE_RAW.
  std::uint32_t link_type = 101;
};

struct PcapRecordHeader {
  std::uint32_t seconds;
  std::uint32_t microseconds;
  std::uint32_t captured_size;
  std::uint32_t original_size;
};

}  // namespace pomona::packet
