#include <gmock/gmock.h>

#include "engine/frame_transport.hpp"
#include "engine/media_plane.hpp"
#include "engine/shard_router.hpp"
#include "tests/engine/echo_application.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::test {
namespace {

using testing::IsEmpty;

constexpr Endpoint kEngine{Ipv4Address{1}, kFirstTunnelPort};
constexpr Endpoint kRelay{Ipv4Address{2}, kFirstTunnelPort};

struct TestShard {
  EchoApplication application;
  port::MemoryPort port{{2}};
  engine::FrameTransport transport{port, 0, kEngine.address};
  engine::MediaPlane plane{kEngine.address, kEngineSecret, application};
};

class ShardTest : public testing::Test {
 protected:
  ShardTest() {
    for (std::size_t index = 0; index < shards.size(); ++index) {
      shard_set.add_transport(index, shards[index].transport);
      shards[index].plane.join_shards(shard_set, index);
    }
    route_command(engine::AttachGroup{Incarnation{9}});
  }

  template <typename Body>
  void route_command(Body body) {
    router.route_command({GroupId{0}, std::move(body)}, [&](std::size_t index, engine::MediaCommand command) {
      shards[index].plane.submit_commands({std::move(command)});
      shards[index].plane.handle_tick(now);
    });
  }

  void set_session(const std::vector<proto::Leg>& legs, std::uint32_t first_slot, std::uint32_t second_slot = 0) {
    route_command(engine::SetSession{std::make_shared<engine::SessionDescription>(engine::SessionDescription{
        {GroupId{0}, PinToken{7}, {LegSlot{first_slot}, LegSlot{second_slot}}}, make_call(legs)})});
  }

  // Returns the UDP payloads that the shard sends.
  std::vector<Buffer> exchange_datagram(std::size_t index, Bytes payload) {
    TestShard& shard = shards[index];
    shard.port.inject_frame(packet::build_udp_frame({{}, kRelay, kEngine}, payload));
    shard.plane.receive_packets(shard.transport, now);
    shard.transport.transmit_datagrams();
    std::vector<Buffer> payloads;
    for (const auto& frame : shard.port.take_transmitted_frames()) {
      const Bytes sent = packet::parse_udp_frame(frame).value().payload;
      payloads.emplace_back(sent.begin(), sent.end());
    }
    return payloads;
  }

  // Returns the count of consumed packets.
  std::uint64_t send_probe(std::uint32_t epoch = 1) {
    exchange_datagram(0, make_tunnel_packet({.epoch = Epoch{epoch}}, Buffer(12)));
    const Buffer probe =
        make_probe({GroupId{0}, Epoch{epoch}, {.sequence_number = ++probe_count}, true}, kRelay.address);
    return packet::parse_probe_reply(exchange_datagram(0, probe).at(0), kEngine.address,
                                     Authenticator(kEngineSecret, packet::kProbeKeyPurpose))
        .value()
        .consumed_packet_count;
  }

  std::vector<std::size_t> count_sessions() const {
    return {shards[0].application.sessions.size(), shards[1].application.sessions.size(),
            shards[2].application.sessions.size()};
  }

  TimePoint now{1h};
  std::uint64_t probe_count = 0;
  std::array<TestShard, 3> shards;
  engine::ShardSet shard_set{shards.size()};
  engine::ShardRouter router{shards.size()};
};

TEST_F(ShardTest, SessionRunsOnTheShardOfItsFirstSlotOnly) {
  set_session({make_leg("PCMU")}, 67);
  set_session({make_leg("PCMU"), make_leg("PCMU")}, 67, 68);
  EXPECT_THAT(count_sessions(), testing::ElementsAre(0, 1, 0));
  route_command(engine::DeleteSession{PinToken{7}});
  EXPECT_THAT(count_sessions(), testing::Each(0));
}

TEST(ShardIndex, CallsWithTwoConsecutiveSlotsUseAllShardsEvenly) {
  for (const std::uint32_t first_slot : {0, 1}) {
    std::array<int, 4> counts{};
    for (std::uint32_t slot = first_slot; slot < 128; slot += 2)
      ++counts.at(engine::get_shard_index(get_steering_bucket(LegSlot{slot}), counts.size()));
    EXPECT_THAT(counts, testing::Each(16));
  }
}

TEST_F(ShardTest, ProbeGivesEveryShardItsReturnPathAndFencesItAtOnce) {
  set_session({make_leg("PCMU")}, 4);
  const Buffer media =
      make_tunnel_packet({.epoch = Epoch{1}, .slot = LegSlot{4}, .pin_token = PinToken{7}}, Buffer(12));
  EXPECT_THAT(exchange_datagram(2, media), IsEmpty());
  send_probe(1);
  EXPECT_THAT(exchange_datagram(2, media), testing::ElementsAre(media));
  send_probe(2);
  EXPECT_THAT(exchange_datagram(2, media), IsEmpty());
  EXPECT_EQ(shards[2].plane.get_drop_counters().stale_epoch, 1U);
}

TEST_F(ShardTest, OneStalledShardStopsTheProgressOfTheEngine) {
  send_probe();
  EXPECT_EQ(send_probe(), 1U);
  now += engine::ShardSet::kMaxProgressInterval;
  shards[1].plane.handle_tick(now);
  EXPECT_EQ(send_probe(), 1U);
  shards[2].plane.handle_tick(now);
  EXPECT_EQ(send_probe(), 2U);
}

}  // namespace
}  // namespace pomona::test
