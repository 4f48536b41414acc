#include "dataplane/repin_hold.hpp"

#include <gmock/gmock.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class RepinHoldTest : public testing::Test, protected RelayHarness {
 protected:
  static DataplaneConfig make_small_pool_config() {
    DataplaneConfig result = make_config();
    result.hold_capacity_bytes = 8 << 20;
    return result;
  }

  RepinHoldTest() : RelayHarness(make_small_pool_config()) {
    submit_command(SetEngine{EngineIndex{1}, kEngine.address});
    submit_command(leg);
    activate_relay();
    submit_command(ExpectRepin{leg.engine});
    moved_leg.engine = EngineIndex{1};
    moved_leg.pin_token = PinToken{999};
  }

  // Returns the pin token and the sequence number of each packet that was sent to an engine.
  std::vector<std::pair<PinToken, int>> list_sent_packets() const {
    std::vector<std::pair<PinToken, int>> packets;
    for (const SentDatagram& datagram : sent.to_engine) {
      const auto [header, rtp] = packet::parse_tunnel(datagram.payload).value();
      packets.emplace_back(header.pin_token, packet::parse_rtp(rtp).value().header.sequence_number);
    }
    return packets;
  }

  const SetLeg leg = make_leg(6);
  SetLeg moved_leg = leg;
};

TEST_F(RepinHoldTest, TheNewEngineGetsTheHeldPacketsFirst) {
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  EXPECT_THAT(list_sent_packets(), IsEmpty());
  inject_frame(make_remote_frame(leg, make_rtp(2)));
  submit_command(moved_leg);
  advance_time(2 * RepinHold::kDuration);
  EXPECT_THAT(list_sent_packets(), ElementsAre(Pair(moved_leg.pin_token, 1), Pair(moved_leg.pin_token, 2)));
}

TEST_F(RepinHoldTest, SetPinsReleasesTheHeldPacketsAndEndsThePreviousPin) {
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  submit_command(SetPins{{{leg.slot, moved_leg.engine, moved_leg.pin_token}}});
  EXPECT_THAT(list_sent_packets(), ElementsAre(Pair(moved_leg.pin_token, 1)));
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  EXPECT_EQ(get_drop_count(DropReason::stale_pin), 1U);
}

TEST_F(RepinHoldTest, ALocalAnchorIsProposedAfterTheLastPins) {
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  submit_command(moved_leg);
  receive_frame(make_engine_frame(moved_leg, make_rtp(100)));
  EXPECT_EQ(sent.to_remote.size(), 2U);
  EXPECT_EQ(get_events<MappingProposal>().size(), 1U);
  advance_time(RepinHold::kDuration);
  EXPECT_EQ(get_events<MappingProposal>().size(), 2U);
}

TEST_F(RepinHoldTest, ACallThatIsNotMovedLosesNothing) {
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  advance_time(RepinHold::kDuration);
  receive_frame(make_remote_frame(leg, make_rtp(2)));
  EXPECT_THAT(list_sent_packets(), ElementsAre(Pair(leg.pin_token, 1), Pair(leg.pin_token, 2)));
}

TEST_F(RepinHoldTest, TheNextCallInTheSlotGetsNoHeldPacket) {
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  submit_command(ClearLeg{leg.slot});
  submit_command(moved_leg);
  advance_time(2 * RepinHold::kDuration);
  EXPECT_THAT(list_sent_packets(), IsEmpty());
}

TEST_F(RepinHoldTest, AnotherEngineDoesNotExtendTheHold) {
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  advance_time(RepinHold::kDuration - 1ms);
  submit_command(ExpectRepin{EngineIndex{1}});
  advance_time(1ms);
  EXPECT_EQ(sent.to_engine.size(), 1U);
}

TEST_F(RepinHoldTest, ACanceledSwitchoverRepeatsTheAnchorOfASentPacket) {
  receive_frame(make_engine_frame(leg, make_rtp(1)));
  submit_command(moved_leg);
  commits_at_once = false;
  receive_frame(make_engine_frame(moved_leg, make_rtp(100)));
  submit_command(SetRole{false, kEpoch, kPeer.mac});
  commits_at_once = true;
  activate_relay();
  receive_frame(make_engine_frame(moved_leg, make_rtp(101)));
  EXPECT_EQ(sent.to_remote.size(), 3U);
}

TEST_F(RepinHoldTest, TheHoldEndsAtHalfOfThePool) {
  const Frame first_frame = make_remote_frame(leg, make_rtp(0));
  const std::size_t max_frame_count =
      config.hold_capacity_bytes / dataplane.get_worker_count() / 2 / FramePool::get_cell_size(first_frame.size());
  const auto receive_frames = [&](std::size_t first_index, std::size_t end_index) {
    for (std::size_t index = first_index; index < end_index; ++index)
      inject_frame(make_remote_frame(leg, make_rtp(index)));
    run_until_idle();
  };
  receive_frames(0, max_frame_count - 1);
  EXPECT_THAT(sent.to_engine, IsEmpty());
  // The limit falls inside a batch.
  receive_frames(max_frame_count - 1, max_frame_count + 500);
  EXPECT_EQ(sent.to_engine.size(), max_frame_count + 500);
  EXPECT_TRUE(std::ranges::is_sorted(list_sent_packets()));
}

TEST_F(RepinHoldTest, AnAnchorThatAPacketWaitsForOvertakesTheLocalAnchors) {
  constexpr std::uint32_t kLegCount = 1000;
  std::vector<SetLeg> legs;
  for (std::uint32_t slot = 100; slot < 100 + kLegCount; ++slot) {
    SetLeg& moving_leg = legs.emplace_back(make_leg(slot));
    submit_command(moving_leg);
    receive_frame(make_engine_frame(moving_leg, make_rtp(1)));
    moving_leg.pin_token = PinToken{slot + 5000};
    submit_command(moving_leg);
    receive_frame(make_engine_frame(moving_leg, make_rtp(100)));
  }
  events.clear();
  advance_time(RepinHold::kDuration);
  EXPECT_EQ(get_events<MappingProposal>().size(), 256U);

  // A second source under the same pin.
  Frame rtp = make_rtp(7);
  ++rtp[packet::kRtpHeaderSize - 1];
  receive_frame(make_engine_frame(legs.back(), rtp));
  EXPECT_EQ(get_events<MappingProposal>().at(256).slot, legs.back().slot);
  advance_time(50ms);
  EXPECT_EQ(get_events<MappingProposal>().size(), kLegCount + 1);
}

}  // namespace
}  // namespace pomona::dataplane
