// Frames for the tests of ports, the guard and the segment.
#pragma once

#include <algorithm>

#include "packet/arp.hpp"
#include "packet/udp.hpp"
#include "port/port.hpp"

#include "tests/support/packet_builders.hpp"

namespace pomona::test {

using Frame = std::vector<std::uint8_t>;

inline constexpr Ipv4Address kHostAddress{0xc612000a};     // 198.18.0.10
inline constexpr Ipv4Address kVirtualAddress{0xc6120101};  // 198.18.1.1
inline constexpr GroupId kGroup{7};

constexpr MacAddress make_mac_address(std::uint8_t index) { return {2, 0, 0, 0, 0, index}; }

// Returns a frame from kHostAddress to kVirtualAddress. `serial_number` is its payload.
inline Frame build_host_frame(const packet::EthernetHeader& ethernet, std::uint16_t destination_port = 0,
                              int serial_number = 0) {
  return packet::build_udp_frame({ethernet, {kHostAddress, 4000}, {kVirtualAddress, destination_port}},
                                 to_bytes(fmt::format("{:172}", serial_number)));
}

// Returns a frame from kVirtualAddress to kHostAddress under `epoch`.
inline Frame build_relay_frame(const packet::EthernetHeader& ethernet, std::uint32_t epoch) {
  return packet::build_udp_frame(
      {ethernet, {kVirtualAddress, 20000}, {kHostAddress, 4000}, packet::to_identification(Epoch{epoch})},
      to_bytes("audio"));
}

inline Frame build_announcement(const packet::EthernetHeader& ethernet, std::uint32_t epoch, GroupId group = kGroup) {
  return build_arp_frame(
      ethernet, {{.sender_mac = ethernet.source, .sender_address = kVirtualAddress, .target_address = kVirtualAddress},
                 packet::ArpEpoch{group, Epoch{epoch}}});
}

inline void send_frames(port::Queue& queue, const std::vector<Frame>& frames) {
  for (const Frame& frame : frames) std::ranges::copy(frame, port::allocate_frame_or_transmit(queue, frame.size()));
  queue.transmit_frames();
}

// Returns once at least `frame_count` frames have arrived, or after `timeout`.
inline std::vector<Frame> receive_frames(port::Queue& queue, std::size_t frame_count, Duration timeout = 10s) {
  std::vector<Frame> frames;
  const TimePoint deadline = Clock::now() + timeout;
  do {
    queue.wait_for_frames(deadline - Clock::now());
    for (const Bytes frame : queue.receive_frames()) frames.emplace_back(frame.begin(), frame.end());
  } while (frames.size() < frame_count && Clock::now() < deadline);
  return frames;
}

}  // namespace pomona::test
