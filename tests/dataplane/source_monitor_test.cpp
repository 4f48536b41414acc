// Packets from other sources than a leg's endpoint.
#include <gmock/gmock.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SourceMonitorTest : public testing::Test, protected RelayHarness {
 protected:
  static constexpr Endpoint kOther{kBorder.address, 9000};

  SourceMonitorTest() {
    activate_relay();
    submit_command(leg);
  }

  void send_packet(Endpoint source) {
    receive_frame(make_udp_frame(kBorder, source.port, get_local_endpoint(leg.slot), make_rtp(++packet_count_)));
  }

  // Each of `sources` sends every 20 ms.
  void send_audio(std::initializer_list<Endpoint> sources, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(20ms)) {
      for (const Endpoint source : sources) send_packet(source);
    }
  }

  void set_candidate() {
    leg.candidates[1] = kOther;
    submit_command(leg);
  }

  bool is_silent_holder() {
    events.clear();
    submit_command(CheckHolder{leg.slot, {LegSlot{2}, Ssrc{}, leg.remote}});
    const auto reports = get_events<CandidateHeard>();
    return !reports.empty() && reports[0].silent_holder == leg.slot;
  }

  void challenge_leg() {
    leg.awaits_source = true;
    ++leg.challenge_number;
    submit_command(leg);
  }

  // Returns whether the leg accepts a packet for its SBC.
  bool is_sending() {
    const std::uint64_t drop_count = get_drop_count(DropReason::remote_not_receiving);
    receive_frame(make_engine_frame(leg, make_rtp(++engine_packet_count_)));
    return get_drop_count(DropReason::remote_not_receiving) == drop_count;
  }

  std::optional<Endpoint> query_wrong_source() {
    submit_command(QueryLegStatistics{1, leg.slot});
    return get_events<LegStatisticsReply>().back().statistics.wrong_source;
  }

  SetLeg leg = make_leg(1);

 private:
  std::uint16_t packet_count_ = 0;
  std::uint16_t engine_packet_count_ = 0;
};

TEST_F(SourceMonitorTest, CandidateIsReportedAfterExactlyTheCandidateDurationAndIsNotForwarded) {
  set_candidate();
  send_audio({kOther}, kCandidateDuration);
  EXPECT_THAT(get_events<CandidateHeard>(), IsEmpty());
  send_packet(kOther);
  ASSERT_THAT(get_events<CandidateHeard>(), SizeIs(1));
  EXPECT_EQ(get_events<CandidateHeard>()[0].source, kOther);
  EXPECT_EQ(get_events<CandidateHeard>()[0].ssrc, leg.ssrc);
  EXPECT_THAT(sent.to_engine, IsEmpty());
  send_audio({kOther}, 3s);
  EXPECT_THAT(get_events<CandidateHeard>(), SizeIs(15)) << "the active may have missed or declined a report";
  EXPECT_THAT(get_events<WrongSource>(), IsEmpty());
}

TEST_F(SourceMonitorTest, CandidateIsNotReportedWhileTheEndpointSends) {
  set_candidate();
  send_audio({kOther, leg.remote}, 3s);
  EXPECT_THAT(get_events<CandidateHeard>(), IsEmpty());
}

TEST_F(SourceMonitorTest, LastPacketsOfAnEndedCallDoNotCountEvenIfSomeAreLate) {
  set_candidate();
  send_audio({kOther}, 100ms);
  advance_time(180ms);
  send_packet(kOther);
  for (int count = 0; count < 10; ++count) {
    advance_time(600ms);
    send_packet(kOther);
  }
  EXPECT_THAT(get_events<CandidateHeard>(), IsEmpty());
}

TEST_F(SourceMonitorTest, DetachedLegReportsItsEndpointAndSendsNothing) {
  const Endpoint remote = std::exchange(leg.remote, {});
  leg.candidates[0] = remote;
  submit_command(leg);
  send_audio({remote}, 300ms);
  receive_frame(make_engine_frame(leg, make_rtp(0)));
  EXPECT_THAT(get_events<CandidateHeard>(), SizeIs(1));
  EXPECT_THAT(sent.to_remote, IsEmpty());
}

TEST_F(SourceMonitorTest, NextLegInTheSlotInheritsNoSource) {
  leg.offered_remote = kOther;
  submit_command(leg);
  submit_command(ClearLeg{leg.slot});
  submit_command(make_leg(1));
  send_packet(kOther);
  EXPECT_THAT(sent.to_engine, IsEmpty());
}

TEST_F(SourceMonitorTest, OfferedEndpointIsASourceButNoDestination) {
  leg.offered_remote = kOther;
  submit_command(leg);
  send_audio({kOther}, 1s);
  send_packet(leg.remote);
  EXPECT_THAT(sent.to_engine, SizeIs(51));
  EXPECT_THAT(get_events<CandidateHeard>(), IsEmpty());
  receive_frame(make_engine_frame(leg, make_rtp(0)));
  EXPECT_EQ(sent.to_remote.at(0).header.destination, leg.remote);
  leg.offered_remote = {};
  submit_command(leg);
  send_packet(kOther);
  EXPECT_THAT(sent.to_engine, SizeIs(51));
}

TEST_F(SourceMonitorTest, OfferedEndpointDoesNotConfirmTheLeg) {
  leg.offered_remote = kOther;
  leg.awaits_source = true;
  submit_command(leg);
  send_packet(kOther);
  receive_frame(make_engine_frame(leg, make_rtp(0)));
  EXPECT_THAT(sent.to_remote, IsEmpty());
}

TEST_F(SourceMonitorTest, LastPacketsOfAnEndedCallDoNotAnswerAChallenge) {
  for (int count = 0; count < 2; ++count) {
    send_audio({leg.remote}, 300ms);
    ASSERT_TRUE(is_sending());
    challenge_leg();
    EXPECT_FALSE(is_silent_holder()) << "it has had no time to confirm itself";
    send_audio({leg.remote}, kCandidateDuration);
    EXPECT_FALSE(is_sending());
    EXPECT_TRUE(is_silent_holder());
  }
  send_packet(leg.remote);
  EXPECT_FALSE(is_silent_holder());
  advance_time(kIdleReportInterval);
  EXPECT_EQ(get_events<SourceConfirmed>().at(0).challenge_number, 2);
}

TEST_F(SourceMonitorTest, NewHolderIsMutedButKeepsItsEndpointUntilTheHolderTimeout) {
  advance_time(kCandidateDuration);
  ASSERT_TRUE(is_sending());
  EXPECT_FALSE(is_silent_holder());
  submit_command(leg);
  EXPECT_FALSE(is_sending());
  advance_time(kHolderTimeout - kCandidateDuration - 1ms);
  EXPECT_FALSE(is_silent_holder());
  advance_time(1ms);
  EXPECT_TRUE(is_silent_holder());
}

TEST_F(SourceMonitorTest, MutedHolderResumesWithItsNextPacketOrAfterTheRivalHasStopped) {
  send_audio({leg.remote}, 100ms);
  EXPECT_FALSE(is_silent_holder());
  EXPECT_TRUE(is_sending());
  for (const bool sends_packet : {true, false}) {
    advance_time(kCandidateDuration);
    ASSERT_FALSE(is_silent_holder());
    EXPECT_FALSE(is_sending());
    sends_packet ? send_packet(leg.remote) : advance_time(kHolderTimeout + kIdleReportInterval);
    EXPECT_TRUE(is_sending()) << "sends_packet=" << sends_packet;
    advance_time(kIdleReportInterval / 2);
  }
}

TEST_F(SourceMonitorTest, HolderIsSilentAfterTheHolderTimeout) {
  advance_time(1s);
  send_packet(leg.remote);
  EXPECT_FALSE(is_silent_holder());
  advance_time(kHolderTimeout - 1ms);
  EXPECT_FALSE(is_silent_holder());
  advance_time(1ms);
  EXPECT_TRUE(is_silent_holder());
}

TEST_F(SourceMonitorTest, HolderCountsAsHeardAtATakeover) {
  submit_command(SetRole{false, kEpoch});
  advance_time(10s);
  activate_relay(Epoch{to_underlying(kEpoch) + 2});
  advance_time(kHolderTimeout - 1ms);
  EXPECT_FALSE(is_silent_holder());
  advance_time(1ms);
  EXPECT_TRUE(is_silent_holder());
}

TEST_F(SourceMonitorTest, PacketsBeforeAChallengeOrFromAnEarlierEndpointDoNotCountForTheHolder) {
  send_audio({leg.remote}, 1s);
  leg.awaits_source = true;
  submit_command(leg);
  EXPECT_TRUE(is_silent_holder());
  send_audio({leg.remote}, 1s);
  EXPECT_FALSE(is_silent_holder());
  send_packet(leg.remote);
  leg.awaits_source = false;
  leg.remote = kOther;
  EXPECT_FALSE(is_silent_holder()) << "the worker does not have the holder's endpoint yet";
  submit_command(leg);
  advance_time(kHolderTimeout);
  EXPECT_TRUE(is_silent_holder());
}

TEST_F(SourceMonitorTest, WrongSourceIsReportedOnceAndShownUntilTheEndpointSends) {
  send_audio({kOther}, kWrongSourceDuration);
  EXPECT_EQ(query_wrong_source(), std::nullopt);
  send_audio({kOther}, 5s);
  ASSERT_THAT(get_events<WrongSource>(), SizeIs(1));
  EXPECT_EQ(get_events<WrongSource>()[0].source, kOther);
  EXPECT_EQ(query_wrong_source(), kOther);
  EXPECT_THAT(get_events<CandidateHeard>(), IsEmpty());
  EXPECT_THAT(sent.to_engine, IsEmpty());
  send_packet(leg.remote);
  EXPECT_EQ(query_wrong_source(), std::nullopt);
}

TEST_F(SourceMonitorTest, SecondSourceBesideTheEndpointOrBeforeTheAnswerIsNoWrongSource) {
  send_audio({kOther, leg.remote}, 5s);
  leg.remote = {};
  submit_command(leg);
  send_audio({kOther}, 5s);
  EXPECT_THAT(get_events<WrongSource>(), IsEmpty());
}

}  // namespace
}  // namespace pomona::dataplane
