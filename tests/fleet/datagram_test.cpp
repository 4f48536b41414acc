#include "fleet/datagram.hpp"

#include <gmock/gmock.h>

namespace pomona::fleet {
namespace {

Message make_largest_message() {
  Message message;
  message.set_type(Message::REVOKE);
  message.set_endpoint(rules::pack_endpoint({Ipv4Address{UINT32_MAX}, UINT16_MAX}));
  message.set_number(UINT64_MAX);
  message.set_session(UINT64_MAX);
  set_holder(message, {GroupId{UINT16_MAX}, UINT64_MAX});
  message.set_is_repetition(true);
  message.set_mode(proto::CLAIM_MODE_IF_SILENT);
  message.set_request_order(UINT64_MAX);
  message.set_is_default_rtcp(true);
  return message;
}

std::string get_parse_error(const proto::ClaimDatagram& datagram) {
  proto::ClaimDatagram parsed;
  const Result<> result = parse_datagram(to_bytes(datagram.SerializeAsString()), parsed);
  return result ? "" : result.error();
}

TEST(DatagramTest, BatchesMessagesByReceiverWithinThePayloadLimit) {
  DatagramWriter writer("secret");
  proto::ClaimDatagram header;
  header.set_sender_group(7);
  for (std::uint16_t group = 0; group < 64; ++group) header.add_generations(pack_generation(GroupId{group}, 1));
  writer.set_header(header);
  for (int index = 0; index < 200; ++index) writer.add_message(static_cast<GroupId>(index % 2), make_largest_message());
  writer.add_ping(GroupId{1});
  writer.add_ping(GroupId{2});

  std::map<std::uint32_t, int> message_counts;
  int datagram_count = 0;
  writer.send_datagrams([&](GroupId receiver, const std::string& payload) {
    EXPECT_LE(payload.size(), kMaxPayloadSize);
    proto::ClaimDatagram datagram;
    const Bytes body = ClaimAuthenticator("secret").verify_payload(kClaimPort, to_bytes(payload)).value();
    ASSERT_TRUE(parse_datagram(body, datagram));
    EXPECT_EQ(datagram.sender_group(), 7U);
    EXPECT_EQ(datagram.receiver_group(), to_underlying(receiver));
    message_counts[datagram.receiver_group()] += datagram.messages_size();
    ++datagram_count;
  });
  EXPECT_EQ(message_counts, (std::map<std::uint32_t, int>{{0, 100}, {1, 100}, {2, 0}}));
  EXPECT_LE(datagram_count, 21);
}

TEST(DatagramTest, TagCoversSecretPortAndBody) {
  std::string payload = "body";
  ClaimAuthenticator("secret").append_tag(payload);
  EXPECT_TRUE(ClaimAuthenticator("secret").verify_payload(kClaimPort, to_bytes(payload)));
  EXPECT_FALSE(ClaimAuthenticator("other").verify_payload(kClaimPort, to_bytes(payload)));
  EXPECT_FALSE(ClaimAuthenticator("secret").verify_payload(2223, to_bytes(payload)));
  EXPECT_FALSE(ClaimAuthenticator("secret").verify_payload(kClaimPort, to_bytes(payload).subspan(1)));
  EXPECT_FALSE(ClaimAuthenticator("secret").verify_payload(kClaimPort, to_bytes(payload).first(7)));
}

TEST(DatagramTest, ErrorNamesFieldAndValue) {
  proto::ClaimDatagram datagram;
  *datagram.add_messages() = make_largest_message();
  EXPECT_EQ(get_parse_error(datagram), "");
  datagram.set_sender_group(65536);
  EXPECT_EQ(get_parse_error(datagram), "sender_group: expected at most 65535, got 65536");
  datagram.add_generations(UINT32_MAX);
  EXPECT_EQ(get_parse_error(datagram), "generation: expected at most 2147483647, got 4294967295");
  datagram.mutable_messages(0)->set_number(0);
  EXPECT_EQ(get_parse_error(datagram), "number: expected at least 1, got 0");
}

}  // namespace
}  // namespace pomona::fleet
