#include <gmock/gmock.h>

#include "failover/witness.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"
#include "witness/server.hpp"
#include "witness/vote_socket.hpp"

namespace pomona::witness {
namespace {

using failover::Heartbeat;
using failover::VoteReply;
using testing::HasSubstr;

constexpr const char* kSecret = "secret-0123456789abcdef";
constexpr failover::VoterId kWitness = failover::make_witness_id(1);

struct EmptyStorage : failover::Witness::Storage {
  Result<failover::Vote> load_vote(GroupId /*group*/, failover::VoterId /*voter*/) override { return {}; }
  void start_write(GroupId /*group*/, failover::VoterId /*voter*/, const failover::Vote& /*vote*/) override {}
  void follow_log(const failover::FollowOrder& /*order*/) override {}
};

class WitnessTest : public testing::Test {
 protected:
  // Repeats a prepare request, or a poll if `round` is 0, until the vote is synced. Returns that reply.
  VoteReply send_request(GroupId group, std::uint64_t round, std::size_t endpoint_index = 0) {
    const Endpoint destination = config.listen_endpoints.at(endpoint_index);
    Heartbeat request{.group = group, .destination = kWitness};
    if (round != 0) request.body = failover::VoteRequest{failover::Ballot{.round = round}};
    std::optional<VoteReply> reply;
    VoteSocket socket(loop, test::allocate_loopback_endpoint(), "test",
                      [&](VoteSocket& sender, Bytes datagram, Endpoint) {
                        const auto vote = std::get<VoteReply>(codec.decode_heartbeat(datagram).value().body);
                        if (vote.disk_state != failover::DiskState::synced)
                          return sender.send_datagram(destination, codec.encode_heartbeat(request));
                        reply = vote;
                      });
    socket.send_datagram(destination, "not a heartbeat");
    socket.send_datagram(destination, codec.encode_heartbeat(request));
    EXPECT_TRUE(test::run_until(
        loop, [&] { return reply.has_value(); }, 10s));
    return reply.value_or(VoteReply{});
  }

  const test::TemporaryDirectory directory;
  const ServerConfig config{{directory.get_path()},
                            {test::allocate_loopback_endpoint(), test::allocate_loopback_endpoint()}};
  const failover::HeartbeatCodec codec{kSecret};
  net::EventLoop loop;
  EmptyStorage storage;
};

TEST_F(WitnessTest, KeepsEachGroupsVoteUntilTheStateDirectoryIsEmptied) {
  std::optional<Server> server(std::in_place, config, kSecret);
  const Incarnation incarnation = send_request(GroupId{0}, 5).incarnation;
  send_request(GroupId{7}, 3, 1);
  server.emplace(config, kSecret);
  EXPECT_EQ(send_request(GroupId{0}, 0).incarnation, incarnation);
  EXPECT_EQ(send_request(GroupId{0}, 4, 1).promised.round, 5U);
  EXPECT_EQ(send_request(GroupId{7}, 0).promised.round, 3U);

  ASSERT_TRUE(std::filesystem::remove(directory.get_path() / "group-0-witness-1.voter"));
  server.emplace(config, kSecret);
  EXPECT_NE(send_request(GroupId{0}, 0).incarnation, incarnation);
}

TEST_F(WitnessTest, UnusableVoteFileAffectsOnlyItsOwnGroup) {
  const Server server(config, kSecret);
  std::optional<VoteFile> locked_file(std::in_place, config.directories, GroupId{0}, kWitness);
  VoteSocket socket(loop, test::allocate_loopback_endpoint(), "test",
                    [](VoteSocket&, Bytes, Endpoint) { ADD_FAILURE() << "a voter without a vote file replied"; });
  socket.send_datagram(config.listen_endpoints.front(), codec.encode_heartbeat({.destination = kWitness}));
  EXPECT_EQ(send_request(GroupId{7}, 3).promised.round, 3U);
  locked_file.reset();
  EXPECT_EQ(send_request(GroupId{0}, 5).promised.round, 5U);
}

TEST_F(WitnessTest, RefusesMoreGroupsThanItsLimit) {
  failover::Witness witness(kSecret, Incarnation{1}, storage);
  const auto poll_group = [&](std::size_t group) {
    const Heartbeat request{.group = static_cast<GroupId>(group), .destination = kWitness};
    return witness.handle_datagram(to_bytes(codec.encode_heartbeat(request)), {});
  };
  for (std::size_t group = 0; group < failover::Witness::kMaxGroupCount; ++group) ASSERT_TRUE(poll_group(group));
  EXPECT_EQ(poll_group(300).error(), "group 300 exceeds the limit of 256 groups");
  EXPECT_TRUE(poll_group(0));
}

TEST_F(WitnessTest, ConfigurationErrorNamesTheKey) {
  directory.write_file("secret", kSecret);
  const auto parse_config = [&](const std::string& text) {
    return config::read_text("secret_file = 'secret'\n" + text, directory.get_path() / "witness.toml", read_config);
  };
  EXPECT_TRUE(parse_config("witness.listen = '127.0.0.1:7300'"));
  EXPECT_THAT(parse_config("").error(), HasSubstr("witness.listen: expected at least one ADDRESS:PORT"));
  EXPECT_THAT(parse_config("state_directory = 'secret'").error(), HasSubstr("is not a directory"));
}

}  // namespace
}  // namespace pomona::witness
