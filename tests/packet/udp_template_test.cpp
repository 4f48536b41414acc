#include "packet/udp_template.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/support/frames.hpp"

namespace pomona::packet {
namespace {

using test::Frame;

template <typename Value>
Value generate_value() {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<Value>());
}

UdpFrameHeader generate_header() {
  const auto vlan_id = *rc::gen::oneOf(rc::gen::just<std::uint16_t>(0), rc::gen::inRange<std::uint16_t>(1, 4095));
  return {{generate_value<MacAddress>(), generate_value<MacAddress>(), vlan_id},
          {Ipv4Address{generate_value<std::uint32_t>()}, generate_value<std::uint16_t>()},
          {Ipv4Address{generate_value<std::uint32_t>()}, generate_value<std::uint16_t>()},
          generate_value<std::uint16_t>(),
          *rc::gen::inRange<std::uint8_t>(0, 64)};
}

RC_GTEST_PROP(UdpFrameTemplate, WritesTheSameBytesAsTheGeneralWriter, ()) {
  const UdpFrameHeader header = generate_header();
  const auto payload_size = *rc::gen::inRange<std::size_t>(0, 1473);
  Frame expected(header.get_size());
  write_udp_frame_header(expected.data(), header, payload_size);
  Frame actual(header.get_size());
  const std::uint8_t* const payload = UdpFrameTemplate(header).write_header(
      actual.data(), header.ethernet.destination, header.source, header.destination, payload_size);
  RC_ASSERT(actual == expected);
  RC_ASSERT(payload - actual.data() == std::ssize(actual));
}

void check_agreement(const EthernetHeader& ethernet, Bytes frame) {
  const UdpFrameMatcher matcher(ethernet.destination, ethernet.destination, ethernet.vlan_id);
  if (!matcher.matches_frame(frame)) return;
  const auto expected = parse_udp_frame(frame);
  const UdpDatagram actual = matcher.read_datagram(frame);
  RC_ASSERT(expected.has_value());
  RC_ASSERT(expected->header.ethernet.destination == ethernet.destination);
  RC_ASSERT(expected->header.ethernet.vlan_id == ethernet.vlan_id);
  RC_ASSERT(actual.source == expected->header.source);
  RC_ASSERT(actual.destination == expected->header.destination);
  RC_ASSERT(actual.payload.data() - expected->payload.data() == 0);
  RC_ASSERT(actual.payload.size() == expected->payload.size());
}

RC_GTEST_PROP(UdpFrameMatcher, AgreesWithTheGeneralParserAfterAnyBitFlipOrTruncation,
              (const Frame& payload, bool has_udp_checksum)) {
  const UdpFrameHeader header = generate_header();
  Frame frame = build_udp_frame(header, payload);
  if (!has_udp_checksum) store_big_endian<std::uint16_t>(&frame[header.get_size() - 2], 0);
  RC_ASSERT(UdpFrameMatcher(kBroadcastMac, header.ethernet.destination, header.ethernet.vlan_id).matches_frame(frame));
  for (std::size_t size = 0; size <= frame.size(); ++size) check_agreement(header.ethernet, Bytes(frame).first(size));

  for (std::size_t bit_index = 0; bit_index < 8 * frame.size(); ++bit_index) {
    Frame changed_frame = frame;
    changed_frame[bit_index / 8] ^= 1 << bit_index % 8;
    check_agreement(header.ethernet, changed_frame);
    // With a valid IPv4 checksum, only the check of the changed field can reject the frame.
    const MutableBytes ipv4 = MutableBytes(changed_frame).subspan(header.ethernet.get_size(), kIpv4HeaderSize);
    store_big_endian<std::uint16_t>(&ipv4[10], 0);
    store_big_endian<std::uint16_t>(&ipv4[10], ~sum_words(ipv4));
    check_agreement(header.ethernet, changed_frame);
  }
}

}  // namespace
}  // namespace pomona::packet
