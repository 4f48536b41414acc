// Frames that a leg holds: their order, and their age.
#include <gmock/gmock.h>

#include "continuity/packet_sequencer.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::ElementsAre;

class StreamOrderTest : public testing::Test, protected RelayHarness {
 protected:
  StreamOrderTest() { submit_command(leg); }

  void receive_packets(std::initializer_list<std::uint16_t> indexes) {
    for (const std::uint16_t index : indexes) inject_frame(make_engine_frame(leg, make_rtp(index)));
    run_until_idle();
  }

  std::vector<int> list_sent_indexes() const {
    std::vector<int> indexes;
    std::ranges::transform(sent.to_remote, std::back_inserter(indexes),
                           [](const SentDatagram& datagram) { return datagram.payload.back(); });
    return indexes;
  }

  SetLeg leg = make_leg(1);
};

TEST_F(StreamOrderTest, SendsReorderedPacketsInOrder) {
  activate_relay();
  receive_packets({1, 0});
  advance_time(100ms);
  receive_packets({5, 3, 4, 3});
  advance_time(1ms);
  EXPECT_THAT(list_sent_indexes(), ElementsAre(0, 1));
  receive_packets({2, 6});
  EXPECT_THAT(list_sent_indexes(), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_EQ(get_drop_count(DropReason::late_or_duplicate), 1U);
}

TEST_F(StreamOrderTest, WakesToSkipLostPacketsAfterOneTimeout) {
  activate_relay();
  receive_packets({0});
  advance_time(100ms);
  receive_packets({5, 2, 3});
  advance_time(continuity::kWaitTimeout - 3ms);
  EXPECT_EQ(dataplane.poll_worker(1), 3ms);
  advance_time(3ms);
  EXPECT_THAT(list_sent_indexes(), ElementsAre(0, 2, 3, 5));
}

TEST_F(StreamOrderTest, RestartedCountersDoNotOvertakeAPacketThatWaitsForALostOne) {
  constexpr std::uint16_t kRestart = 100 * 256;
  activate_relay();
  receive_packets({0});
  advance_time(40ms);
  receive_packets({2});
  advance_time(1ms);
  receive_packets({kRestart + 3, kRestart + 4});
  advance_time(100ms);
  EXPECT_THAT(list_sent_indexes(), ElementsAre(0, 2, 3, 4));
}

TEST_F(StreamOrderTest, FrameAgeSpansTheWaitsForTheRoleAndForACommit) {
  commits_at_once = false;
  receive_packets({0});
  advance_time(120ms);
  activate_relay();
  receive_packets({6});
  advance_time(120ms);
  submit_command(SetMapping{leg.slot, get_events<MappingProposal>().at(0).mapping});
  EXPECT_THAT(list_sent_indexes(), ElementsAre(6));
}

TEST_F(StreamOrderTest, FramesFromBeforeAnotherRelaysEpochAreNotForwarded) {
  activate_relay();
  Epoch epoch = kEpoch;
  for (const bool learns_of_other_epoch : {false, true}) {
    dataplane.set_lease(epoch, now);
    receive_frame(make_remote_frame(leg, make_rtp(0)));
    if (learns_of_other_epoch) submit_command(SetRole{false, Epoch{to_underlying(epoch) + 1}});
    epoch = Epoch{to_underlying(epoch) + 2};
    activate_relay(epoch);
    EXPECT_TRUE(sent.to_engine.empty());
  }
  receive_frame(make_remote_frame(leg, make_rtp(1)));
  EXPECT_EQ(sent.to_engine.size(), 1U);
}

TEST_F(StreamOrderTest, LegThatAwaitsItsSourceSendsNothingUntilAPacketArrivesFromIt) {
  leg.awaits_source = true;
  submit_command(leg);
  activate_relay();
  receive_packets({0});
  advance_time(kIdleReportInterval);
  EXPECT_TRUE(get_events<SourceConfirmed>().empty());
  receive_frame(make_remote_frame(leg, make_rtp(0)));
  submit_command(leg);
  receive_packets({1});
  advance_time(kIdleReportInterval);
  EXPECT_THAT(list_sent_indexes(), ElementsAre(1));
  EXPECT_EQ(get_events<SourceConfirmed>().at(0).ssrc, leg.ssrc);
}

TEST_F(StreamOrderTest, JitterUsesThePayloadTypesThatTheSbcSends) {
  leg.remote_payload_types.add_payload_type(96, {48000});
  leg.remote_payload_types.add_payload_type(0, {8000, true});
  submit_command(leg);
  activate_relay();
  for (std::uint16_t index = 0; index < 50; ++index, advance_time(20ms)) {
    const bool is_event = index % 10 >= 5;
    const packet::RtpHeader header{false, static_cast<std::uint8_t>(is_event ? 0 : 96), index,
                                   is_event ? 0 : 960U * index};
    receive_frame(make_remote_frame(leg, test::make_rtp(header, Frame(4))));
  }
  submit_command(QueryLegStatistics{1, leg.slot});
  const LegStatistics statistics = get_events<LegStatisticsReply>().at(0).statistics;
  EXPECT_EQ(statistics.received_packet_count, 50U);
  EXPECT_EQ(statistics.jitter_ms, 0);
}

}  // namespace
}  // namespace pomona::dataplane
