#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "packet/probe.hpp"
#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "tests/support/frames.hpp"

namespace pomona::packet {
namespace {

using namespace pomona::test;

constexpr EthernetHeader kEthernet{make_mac_address(1), make_mac_address(2)};

Frame decode_hex(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(absl::StrReplaceAll(text, {{" ", ""}}));
  return {bytes.begin(), bytes.end()};
}

Frame copy_bytes(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

template <typename Value>
std::string_view get_error_name(const Parsed<Value>& parsed) {
  return parsed ? "none" : to_string(parsed.error());
}

TEST(Checksum, MatchesTheExampleOfRfc1071) { EXPECT_EQ(sum_words(decode_hex("0001 f203 f4f5 f6f7")), 0xddf2); }

RC_GTEST_PROP(Checksum, MatchesABytewiseSum, (Frame bytes, std::uint8_t all_ones_count)) {
  bytes.insert(bytes.begin(), all_ones_count, 0xff);
  std::uint32_t expected = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    expected += bytes[index] << (index % 2 == 0 ? 8 : 0);
    expected = (expected & 0xffff) + (expected >> 16);
  }
  RC_ASSERT(std::uint32_t{sum_words(bytes)} == expected);
}

TEST(Ipv4, WritesAKnownHeader) {
  Frame header(kIpv4HeaderSize);
  write_ipv4_header(header.data(), {Ipv4Address{0xc0a80001}, Ipv4Address{0xc0a800c7}}, 95);
  EXPECT_EQ(header, decode_hex("4500 0073 0000 4000 4011 b861 c0a80001 c0a800c7"));
}

TEST(Ipv4, KeepsFragmentFieldsAndUdpRejectsFragments) {
  for (const Ipv4Header& header : {Ipv4Header{.more_fragments = true}, Ipv4Header{.fragment_offset = 65'528}}) {
    Frame bytes(kIpv4HeaderSize + 16);
    write_ipv4_header(bytes.data(), header, 16);
    EXPECT_EQ(parse_ipv4(bytes).value().header, header);
    EXPECT_EQ(get_error_name(parse_udp(parse_ipv4(bytes).value())), "ipv4_fragment");
  }
}

TEST(Ipv4, SkipsOptions) {
  const Frame bytes = decode_hex("4600 0019 0000 0000 0011 b7d3 00000000 00000000 01010101 aa");
  EXPECT_EQ(copy_bytes(parse_ipv4(bytes).value().payload), decode_hex("aa"));
}

RC_GTEST_PROP(UdpFrame, RoundTripsAndIgnoresPadding,
              (const Frame& payload, std::uint32_t address, std::uint16_t port, bool is_tagged)) {
  const UdpFrameHeader header{
      {make_mac_address(1), make_mac_address(2), static_cast<std::uint16_t>(is_tagged ? 4094 : 0)},
      {Ipv4Address{address}, port},
      {Ipv4Address{~address}, 9},
      0xfffe,
      kDscpExpeditedForwarding};
  Frame frame = build_udp_frame(header, payload);
  frame.resize(frame.size() + 5, 0xee);
  const UdpFrame parsed = parse_udp_frame(frame).value();
  RC_ASSERT(parsed.header == header);
  RC_ASSERT(copy_bytes(parsed.payload) == payload);
}

TEST(UdpFrame, RejectsEveryTruncation) {
  const Frame frame = build_host_frame({.vlan_id = 5});
  for (std::size_t size = 0; size < frame.size(); ++size)
    EXPECT_FALSE(parse_udp_frame(copy_bytes(Bytes(frame).first(size)))) << size;
}

TEST(UdpFrame, NamesTheCorruptedField) {
  const std::map<std::size_t, std::string_view> expected_errors = {
      {12, "unsupported_ether_type"}, {14, "invalid_ipv4_header"},  {16, "truncated_ipv4"},
      {33, "invalid_ipv4_checksum"},  {37, "invalid_udp_checksum"}, {38, "truncated_udp"},
      {213, "invalid_udp_checksum"}};
  for (const auto& [offset, expected_error] : expected_errors) {
    Frame frame = build_host_frame(kEthernet);
    frame[offset] ^= 0x10;
    EXPECT_EQ(get_error_name(parse_udp_frame(frame)), expected_error);
  }
}

TEST(UdpFrame, AcceptsChecksumZero) {
  Frame frame = build_host_frame(kEthernet);
  frame[40] = frame[41] = 0;
  EXPECT_TRUE(parse_udp_frame(frame));
}

TEST(UdpFrame, AcceptsTheChecksumThatASenderLeavesForOffload) {
  Frame frame = build_host_frame(kEthernet);
  // 0xc612 + 0x000a + 0xc612 + 0x0101 for the addresses, 17 for the protocol and 180 for the length.
  store_big_endian<std::uint16_t>(&frame[40], 0x8df5);
  EXPECT_TRUE(parse_udp_frame(frame));
  ++frame[41];
  EXPECT_EQ(get_error_name(parse_udp_frame(frame)), "invalid_udp_checksum");
}

TEST(Arp, CarriesTheEpochInAMinimumSizeFrame) {
  EXPECT_EQ(build_announcement(kEthernet, 0x01020304),
            decode_hex("020000000001 020000000002 0806 0001 0800 06 04 0001 020000000002 c6120101 000000000000 c6120101"
                       "504f4d31 0007 01020304 0000000000000000"));
}

TEST(Arp, AuthenticatesSenderGroupAndEpoch) {
  const Authenticator key("secret", kArpKeyPurpose);
  const ArpPacket packet = sign_arp({ArpOperation::reply, make_mac_address(2), kVirtualAddress}, kGroup, Epoch{3}, key);
  const Frame payload = copy_bytes(Bytes(build_arp_frame(kEthernet, packet)).subspan(kEthernetHeaderSize));
  EXPECT_EQ(parse_arp(payload).value(), packet);
  EXPECT_TRUE(has_authentic_epoch(packet, key));
  EXPECT_FALSE(has_authentic_epoch(packet, Authenticator("other", kArpKeyPurpose)));
  EXPECT_FALSE(parse_arp(Bytes(payload).first(kArpMessageSize)).value().epoch);
  for (const std::size_t offset : {13, 17, 28, 33, 37, 45}) {
    Frame changed = payload;
    ++changed[offset];
    EXPECT_FALSE(has_authentic_epoch(parse_arp(changed).value(), key)) << offset;
  }
}

TEST(Rtp, SkipsCsrcExtensionAndPaddingAndKeepsThemWhenRewriting) {
  Frame bytes = decode_hex("b1 88 1234 00000005 00000006 0000000c bede0001 10aa0000 cafe 0002");
  const RtpPacket packet = parse_rtp(bytes).value();
  EXPECT_EQ(packet.header, (RtpHeader{true, 8, 0x1234, 5, Ssrc{6}}));
  EXPECT_EQ(copy_bytes(packet.payload), decode_hex("cafe"));
  rewrite_rtp_header(bytes.data(), {false, 0, 1, 2, Ssrc{3}});
  EXPECT_EQ(bytes, decode_hex("b1 00 0001 00000002 00000003 0000000c bede0001 10aa0000 cafe 0002"));
}

TEST(Rtp, ValidatesLengths) {
  const auto parse_hex = [](const std::string& flags, const std::string& suffix) {
    return get_error_name(parse_rtp(decode_hex(flags + "00 0001 00000002 00000003" + suffix)));
  };
  EXPECT_EQ(parse_hex("80", ""), "none");
  EXPECT_EQ(parse_hex("a0", "0002"), "none");
  EXPECT_EQ(parse_hex("40", ""), "invalid_rtp_version");
  EXPECT_EQ(parse_hex("81", "000000"), "truncated_rtp");
  EXPECT_EQ(parse_hex("90", "bede"), "truncated_rtp");
  EXPECT_EQ(parse_hex("90", "bedeffff"), "truncated_rtp");
  EXPECT_EQ(parse_hex("a0", "0003"), "invalid_rtp_padding");
  EXPECT_EQ(parse_hex("a0", "0000"), "invalid_rtp_padding");
}

TEST(TelephoneEvent, RoundTrips) {
  const TelephoneEvent event{11, true, 10, 800};
  Frame bytes(kTelephoneEventSize);
  write_telephone_event(bytes.data(), event);
  EXPECT_EQ(bytes, decode_hex("0b 8a 0320"));
  EXPECT_EQ(parse_telephone_event(bytes).value(), event);
  EXPECT_FALSE(parse_telephone_event(Bytes(bytes).first(3)));
}

TEST(Rtcp, IteratesOverACompoundPacket) {
  const Frame bytes = decode_hex("80c90001 00000001  a1cb0002 00000002 00000004");
  std::vector<std::tuple<RtcpType, int, Frame>> packets;
  for (const RtcpPacket packet : parse_rtcp(bytes).value())
    packets.emplace_back(packet.type, packet.count, copy_bytes(packet.body));
  EXPECT_THAT(packets, testing::ElementsAre(std::tuple{RtcpType::receiver_report, 0, decode_hex("00000001")},
                                            std::tuple{RtcpType::goodbye, 1, decode_hex("00000002")}));
}

TEST(Rtcp, MarkedPacketOfPayloadType95IsRtp) {
  EXPECT_TRUE(is_rtcp(decode_hex("80de")));
  EXPECT_FALSE(is_rtcp(decode_hex("80df")));
}

TEST(Rtcp, RequiresAValidFirstPacket) {
  const auto parse_hex = [](const std::string& text) { return get_error_name(parse_rtcp(decode_hex(text))); };
  EXPECT_EQ(parse_hex(""), "truncated_rtcp");
  EXPECT_EQ(parse_hex("80c90002 00000001"), "truncated_rtcp");
  EXPECT_EQ(parse_hex("81c90001 00000001"), "truncated_rtcp");
  EXPECT_EQ(parse_hex("80c80001 00000001"), "truncated_rtcp");
  EXPECT_EQ(parse_hex("00000000 80c90001 00000001"), "invalid_rtcp_header");
}

std::vector<std::size_t> list_body_sizes(const std::string& text) {
  const Frame bytes = decode_hex(text);
  const RtcpCompound compound = parse_rtcp(bytes).value();
  std::vector<std::size_t> sizes;
  for (const RtcpPacket packet : compound) sizes.push_back(packet.body.size());
  return sizes;
}

TEST(Rtcp, IgnoresAPaddingBitWithoutPossiblePadding) {
  using Sizes = std::vector<std::size_t>;
  EXPECT_EQ(list_body_sizes("80c90001 00000001 a1ca0002 00000001 01014100"), (Sizes{4, 8}));
  EXPECT_EQ(list_body_sizes("a0cc0001 00000005"), Sizes{4});
  // The last byte of the report could be a padding size, but the report needs it.
  EXPECT_EQ(list_body_sizes("a0c90001 00000004 a1ca0003 00000001 01014100 00000004"), (Sizes{4, 8}));
}

TEST(Rtcp, KeepsThePacketsBeforeAMalformedOne) {
  for (const char* const rest : {"00", "00000000", "81ca0009 00000001", "81c90001 00000001 80cb0000"}) {
    EXPECT_EQ(list_body_sizes(std::string("80c90001 00000001 ") + rest), std::vector<std::size_t>{4}) << rest;
  }
}

TEST(Tunnel, HasTheDocumentedLayout) {
  const TunnelHeader header{TunnelType::rtcp, 1, kGroup, Epoch{3}, LegSlot{4}, PinToken{0x0102030405060708}};
  Frame bytes(kTunnelHeaderSize);
  write_tunnel_header(bytes.data(), header);
  EXPECT_EQ(bytes, decode_hex("11 01 0007 00000003 00000004 0102030405060708"));
  EXPECT_EQ(parse_tunnel(bytes).value().header, header);
  for (const std::uint16_t version_type_and_leg : {0x2101, 0x1401, 0x1102}) {
    store_big_endian(bytes.data(), version_type_and_leg);
    EXPECT_EQ(get_error_name(parse_tunnel(bytes)), "invalid_tunnel_header");
  }
}

TEST(Probe, AuthenticatesEveryByteTheTypeAndTheSource) {
  const Authenticator key("secret", kProbeKeyPurpose);
  const Probe probe{kGroup, Epoch{3}, {EngineIndex{4}, 5, Incarnation{6}}, true};
  const ProbeReply reply{kGroup, Epoch{8}, probe.echo, Incarnation{9}, 10};
  Frame bytes(kProbeSize);
  write_probe_reply(bytes.data(), reply, kHostAddress, key);
  EXPECT_EQ(parse_probe_reply(bytes, kHostAddress, key).value(), reply);
  EXPECT_EQ(get_error_name(parse_probe(bytes, kHostAddress, key)), "invalid_probe");

  write_probe(bytes.data(), probe, kVirtualAddress, key);
  EXPECT_EQ(parse_probe(bytes, kVirtualAddress, key).value(), probe);
  EXPECT_EQ(get_error_name(parse_probe(bytes, kHostAddress, key)), "invalid_tag");
  for (std::uint8_t& byte : bytes) {
    byte ^= 1;
    EXPECT_FALSE(parse_probe(bytes, kVirtualAddress, key));
    byte ^= 1;
  }
}

}  // namespace
}  // namespace pomona::packet
