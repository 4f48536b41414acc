#include "packet/udp.hpp"

#include <algorithm>

namespace pomona::packet {

std::vector<std::uint8_t> build_udp_frame(const UdpFrameHeader& header, Bytes payload) {
  std::vector<std::uint8_t> frame(header.get_size() + payload.size());
  std::ranges::copy(payload, write_udp_frame_header(frame.data(), header, payload.size()));
  set_udp_checksum(MutableBytes(frame).last(kUdpHeaderSize + payload.size()), header.source.address,
                   header.destination.address);
  return frame;
}

}  // namespace pomona::packet
