// The lease, epochs, probes and role changes.

#include <gtest/gtest.h>

#include "continuity/mapping.hpp"
#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

constexpr Epoch kNextEpoch{to_underlying(kEpoch) + 1};
// Both counters are 0 at group time 0.
constexpr continuity::Mapping kSteadyMapping{.checkpoint = {0ms, 0, 0, 50'000, 8000}};

class FencingTest : public testing::Test, protected RelayHarness {
 protected:
  explicit FencingTest(const DataplaneConfig& initial_config = make_config()) : RelayHarness(initial_config) {
    submit_command(leg);
  }

  void receive_media(std::uint16_t index) {
    receive_frame(make_remote_frame(leg, make_rtp(index)));
    receive_frame(make_engine_frame(leg, make_rtp(index)));
  }

  std::size_t count_sent_media() const { return sent.to_engine.size() + sent.to_remote.size(); }

  packet::Probe get_last_probe() const {
    return packet::parse_probe(sent.probes.back().payload, sent.probes.back().header.source.address,
                               {config.cluster_secret, packet::kProbeKeyPurpose})
        .value();
  }

  // Sends a probe and returns the engine's reply.
  Frame probe_engine(Epoch engine_epoch, std::string_view secret = "secret") {
    submit_command(SendProbes{++probe_count_});
    return make_probe_reply(engine_epoch, sent.probes.back().header.source, secret);
  }

  Frame make_probe_reply(Epoch engine_epoch, Endpoint destination, std::string_view secret = "secret") const {
    Frame payload(packet::kProbeReplySize);
    packet::write_probe_reply(payload.data(), {kGroup, engine_epoch, get_last_probe().echo, Incarnation{8}, 44},
                              kEngine.address, {secret, packet::kProbeKeyPurpose});
    return make_udp_frame(kEngine, kFirstTunnelPort, destination, payload);
  }

  const SetLeg leg = make_leg(1);

 private:
  std::uint64_t probe_count_ = 0;
};

TEST_F(FencingTest, HoldsPacketsWhileTheLeaseIsBrieflyMissing) {
  activate_relay();
  dataplane.set_lease(kEpoch, now);
  sent = {};
  receive_media(1);
  advance_time(50ms);
  EXPECT_EQ(count_sent_media() + sent.claims.size(), 0U);
  dataplane.set_lease(kEpoch, now + 30ms);
  receive_media(2);
  EXPECT_EQ(count_sent_media(), 4U);
}

TEST_F(FencingTest, IgnoresALeaseForAnotherEpoch) {
  dataplane.set_lease(kNextEpoch, TimePoint::max());
  submit_command(SetRole{true, kEpoch});
  receive_media(1);
  advance_time(1s);
  EXPECT_EQ(count_sent_media() + sent.claims.size(), 0U);
  EXPECT_EQ(get_drop_count(DropReason::no_lease), 2U);
}

TEST_F(FencingTest, ChecksTheLeaseAgainAfterBuildingABatch) {
  activate_relay();
  for (const bool has_barrier : {false, true}) {
    sent = {};
    dataplane.set_lease(kEpoch, now + 30ms);
    inject_frame(make_remote_frame(leg, make_rtp(1)));
    clock_step = 40ms;
    dataplane.poll_worker(1);
    clock_step = {};
    EXPECT_TRUE(port.take_transmitted_frames().empty());
    if (has_barrier) submit_command(Barrier{1});
    activate_relay();
    EXPECT_EQ(count_sent_media(), has_barrier ? 0U : 1U);
  }
}

TEST_F(FencingTest, SuccessorSendsOnlyTheFramesThatArriveDuringTheSwitchover) {
  submit_command(SetRole{false, kEpoch});
  receive_media(1);
  submit_command(PrefaultFramePool{});
  receive_media(2);
  dataplane.set_lease(kNextEpoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = kNextEpoch, .follows_switchover = true});
  EXPECT_EQ(count_sent_media(), 2U);
}

TEST_F(FencingTest, RestartedRelayDropsTheFramesThatPrecedeItsRecovery) {
  receive_media(1);
  dataplane.set_lease(kEpoch, TimePoint::max());
  SetRole role{.is_active = true, .epoch = kEpoch};
  role.is_recovery = true;
  submit_command(role);
  EXPECT_EQ(count_sent_media(), 0U);
  receive_media(2);
  EXPECT_EQ(count_sent_media(), 2U);
}

TEST(Prefaulting, DelaysABarrierButNoTakeover) {
  RelayHarness relay(make_config(), 1);
  // Their share of the frame pool takes eight polls to prefault.
  for (std::uint32_t slot = 0; slot < 32768; ++slot) relay.dataplane.submit_command(make_leg(slot));
  relay.run_until_idle();
  const auto count_barriers_after = [&](const Command& command, std::uint64_t sequence_number) {
    relay.dataplane.submit_command(command);
    relay.dataplane.submit_command(Barrier{sequence_number});
    relay.dataplane.flush_commands();
    relay.dataplane.poll_worker(0);
    relay.dataplane.poll_events(relay.events);
    return relay.get_events<BarrierReached>().size();
  };
  EXPECT_EQ(count_barriers_after(PrefaultFramePool{}, 1), 0U);
  EXPECT_EQ(count_barriers_after(SetRole{true, kEpoch}, 2), 2U);
}

TEST_F(FencingTest, StopsAtAnAuthenticHigherEpochDespiteItsLease) {
  activate_relay();
  const packet::ArpMessage claim{
      packet::ArpOperation::request, kPeer.mac, kFirstVirtualAddress, {}, kFirstVirtualAddress};
  receive_frame(make_arp_frame(packet::sign_arp(claim, kGroup, kNextEpoch, {"other", packet::kArpKeyPurpose})));
  receive_media(1);
  EXPECT_EQ(count_sent_media(), 2U);

  receive_frame(make_arp_frame(packet::sign_arp(claim, kGroup, kNextEpoch, {"secret", packet::kArpKeyPurpose})));
  sent = {};
  receive_media(2);
  advance_time(3s);
  EXPECT_EQ(count_sent_media() + sent.claims.size(), 0U);
  ASSERT_EQ(get_events<HigherEpochSeen>().size(), 1U);
  EXPECT_EQ(get_events<HigherEpochSeen>()[0].epoch, kNextEpoch);
}

TEST_F(FencingTest, ProbesFromTheAddressOfItsRole) {
  receive_frame(probe_engine(kEpoch));
  EXPECT_EQ(sent.probes.back().header.source.address, kRelay.address);
  EXPECT_FALSE(get_last_probe().is_active);

  activate_relay();
  EXPECT_EQ(sent.probes.back().header.source.address, kFirstVirtualAddress);
  EXPECT_TRUE(get_last_probe().is_active);
  EXPECT_EQ(get_last_probe().epoch, kEpoch);
  EXPECT_EQ(get_events<ProbeReply>().at(0).consumed_packet_count, 44U);
  EXPECT_FALSE(get_events<ProbeReply>().at(0).has_crossed_guard);
  receive_frame(probe_engine(kEpoch));
  EXPECT_TRUE(get_events<ProbeReply>().at(1).has_crossed_guard);
}

TEST_F(FencingTest, AProbeThatALateWorkerHasSkippedDoesNotCountAsLost) {
  activate_relay();
  const auto answer_probe = [&](std::uint64_t sequence_number) {
    submit_command(SendProbes{sequence_number});
    receive_frame(make_probe_reply(kEpoch, sent.probes.back().header.source));
    return get_events<ProbeReply>().back();
  };
  answer_probe(1);
  EXPECT_FALSE(answer_probe(3).follows_lost_probe);
  submit_command(SendProbes{4});
  EXPECT_TRUE(answer_probe(5).follows_lost_probe);
}

TEST_F(FencingTest, IgnoresReplayedAndUnauthenticatedProbeReplies) {
  activate_relay();
  const Frame reply = probe_engine(kEpoch);
  receive_frame(reply);
  receive_frame(reply);
  receive_frame(probe_engine(kNextEpoch, "other"));
  receive_media(1);
  EXPECT_EQ(get_events<ProbeReply>().size(), 1U);
  EXPECT_EQ(count_sent_media(), 2U);
}

TEST_F(FencingTest, FollowsAnEngineToAnotherMacOnlyOnceItAnswersProbesThereAlone) {
  activate_relay();
  receive_frame(probe_engine(kEpoch));
  Host moved_engine = kEngine;
  moved_engine.mac = {2, 0, 0, 0, 0, 99};
  hosts = {kBorder, moved_engine};
  receive_frame(make_arp_reply(moved_engine));
  receive_frame(probe_engine(kEpoch));
  receive_media(1);
  EXPECT_EQ(sent.to_engine.back().header.ethernet.destination, kEngine.mac);
  advance_time(500ms);
  const Frame reply = probe_engine(kEpoch);
  ASSERT_EQ(sent.probes.back().header.ethernet.destination, moved_engine.mac);
  receive_frame(reply);
  receive_media(2);
  EXPECT_EQ(sent.to_engine.back().header.ethernet.destination, moved_engine.mac);
}

TEST_F(FencingTest, ArpDoesNotTakeTheAddressOfAnEngineWithoutARecentProbeReply) {
  activate_relay();
  receive_frame(probe_engine(kEpoch));
  advance_time(250ms);
  Host other_host = kEngine;
  other_host.mac = {2, 0, 0, 0, 0, 99};
  receive_frame(make_arp_reply(other_host));
  receive_media(1);
  EXPECT_EQ(sent.to_engine.back().header.ethernet.destination, kEngine.mac);

  // The engine resumes, and the other host has passed its copy of the probe on.
  const Frame forwarded_reply = probe_engine(kEpoch);
  sent.probes.pop_back();
  receive_frame(make_probe_reply(kEpoch, sent.probes.back().header.source));
  receive_frame(forwarded_reply);
  receive_media(2);
  EXPECT_EQ(sent.to_engine.back().header.ethernet.destination, kEngine.mac);
}

TEST_F(FencingTest, ProbeRepliesDoNotReplaceTheLease) {
  activate_relay();
  receive_frame(probe_engine(kEpoch));
  dataplane.set_lease(kEpoch, now);
  receive_media(1);
  EXPECT_EQ(count_sent_media(), 0U);
}

TEST_F(FencingTest, ForwardsWhatArrivedJustBeforeItBecameActiveInOrder) {
  receive_media(0);
  advance_time(1s);
  EXPECT_EQ(get_drop_count(DropReason::not_active), 2U);
  for (std::uint16_t index = 0; index < 20'000; ++index) {
    if (index == 10'000) run_until_idle();
    inject_frame(make_remote_frame(leg, make_rtp(index)));
  }
  EXPECT_EQ(count_sent_media() + sent.claims.size(), 0U);
  activate_relay(kNextEpoch);
  ASSERT_EQ(sent.to_engine.size(), 20'000U);
  for (std::uint16_t index = 0; index < 20'000; ++index) {
    ASSERT_TRUE(std::ranges::equal(packet::parse_tunnel(sent.to_engine[index].payload)->payload, make_rtp(index)));
  }
}

TEST_F(FencingTest, AcceptsEnginePacketsOfThePreviousEpochOnlyFromAPeer) {
  receive_media(1);
  receive_from_peer(make_engine_frame(leg, make_rtp(5)));
  advance_time(1ms);
  dataplane.set_lease(kNextEpoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = kNextEpoch, .follows_switchover = true});
  EXPECT_EQ(sent.to_engine.size(), 1U);
  ASSERT_EQ(sent.to_remote.size(), 1U);
  EXPECT_EQ(sent.to_remote[0].payload.back(), 5);
}

TEST_F(FencingTest, AcceptsAnEnginePacketOfThePreviousEpochThatFollowsTheAnnouncement) {
  dataplane.set_lease(kNextEpoch, TimePoint::max());
  submit_command(SetRole{.is_active = true, .epoch = kNextEpoch, .follows_switchover = true});
  receive_frame(make_engine_frame(leg, make_rtp(5)));
  EXPECT_EQ(sent.to_remote.size(), 1U);
}

TEST_F(FencingTest, DropsFramesOfACanceledSwitchoverAtATakeover) {
  receive_from_peer(make_engine_frame(leg, make_rtp(5)));
  activate_relay(kNextEpoch);
  EXPECT_EQ(get_drop_count(DropReason::late_or_duplicate), 1U);
}

TEST_F(FencingTest, PassesHeldAndNewFramesToTheSuccessor) {
  activate_relay();
  commits_at_once = false;
  std::vector frames{make_engine_frame(leg, make_rtp(1)), make_remote_frame(leg, make_rtp(1))};
  receive_frame(frames[0]);
  submit_command(SetRole{false, kEpoch, kPeer.mac});
  dataplane.set_lease(kEpoch, TimePoint::min());
  receive_frame(frames[1]);

  receive_from_peer(frames[1]);
  for (Frame& frame : frames) packet::set_mac_addresses(frame.data(), kPeer.mac, kRelay.mac);
  EXPECT_EQ(sent.to_peer, frames);
  EXPECT_EQ(count_sent_media(), 0U);
}

TEST_F(FencingTest, PassesOnlyNewRemoteFramesOnAfterATakeover) {
  activate_relay();
  dataplane.set_lease(kEpoch, TimePoint::min());
  receive_media(1);
  inject_frame(make_remote_frame(leg, make_rtp(2)));
  submit_command(SetRole{false, kNextEpoch, kPeer.mac});
  receive_media(3);
  Frame expected = make_remote_frame(leg, make_rtp(3));
  packet::set_mac_addresses(expected.data(), kPeer.mac, kRelay.mac);
  EXPECT_EQ(sent.to_peer, std::vector<Frame>{expected});
}

TEST_F(FencingTest, DoesNotPassOnLateOrDuplicateEnginePackets) {
  activate_relay();
  receive_media(5);
  submit_command(SetRole{.epoch = kNextEpoch, .successor = kPeer.mac, .follows_switchover = true});
  for (const std::uint16_t index : {4, 5, 6}) receive_frame(make_engine_frame(leg, make_rtp(index)));
  ASSERT_EQ(sent.to_peer.size(), 1U);
  EXPECT_EQ(sent.to_peer[0].back(), 6);
}

TEST_F(FencingTest, StepsDownAfterClearingALegThatAwaitedACommit) {
  commits_at_once = false;
  activate_relay();
  receive_media(0);
  submit_command(ClearLeg{leg.slot});
  submit_command(SetRole{false, kEpoch});
  EXPECT_EQ(get_drop_count(DropReason::unknown_leg), 1U);
}

TEST_F(FencingTest, OldAudioFromTheQueueOfThePreviousActiveIsNoRestart) {
  activate_relay();
  for (std::uint16_t index = 100; index < 105; ++index, advance_time(20ms)) receive_media(index);
  for (const std::uint16_t index : {60, 61}) {
    receive_from_peer(make_remote_frame(leg, make_rtp(index)));
    receive_from_peer(make_engine_frame(leg, make_rtp(index)));
  }
  advance_time(200ms);
  EXPECT_EQ(count_sent_media(), 10U);
  EXPECT_EQ(get_drop_count(DropReason::late_or_duplicate), 4U);
}

TEST_F(FencingTest, DropsMediaThatQueuedDuringALongStall) {
  activate_relay();
  receive_media(0);
  for (std::uint16_t index = 1; index < 500; ++index) inject_frame(make_engine_frame(leg, make_rtp(index)));
  now += 10s;
  run_until_idle();
  receive_media(500);
  EXPECT_EQ(sent.to_remote.size(), 2U);
  EXPECT_EQ(get_drop_count(DropReason::queued_during_stall), 499U);
}

TEST_F(FencingTest, DropsMediaThatHasQueuedTooLongForAWorkerThatNeverStalls) {
  activate_relay();
  for (std::uint16_t index = 0; const Duration age : {0ms, 300ms, 301ms, 0ms}) {
    port.set_batch_age(age);
    receive_media(index++);
    advance_time(20ms);
  }
  EXPECT_EQ(sent.to_engine.size(), 3U);
  EXPECT_EQ(sent.to_remote.size(), 3U);
  EXPECT_EQ(get_drop_count(DropReason::queued_during_stall), 2U);
}

TEST_F(FencingTest, KeepsDroppingQueuedMediaAfterASecondShorterStall) {
  activate_relay();
  receive_media(0);
  for (std::uint16_t index = 1; index <= 5000; ++index) inject_frame(make_remote_frame(leg, make_rtp(index)));
  now += 10s;
  for (std::size_t index = 0; index < dataplane.get_worker_count(); ++index) dataplane.poll_worker(index);
  ASSERT_TRUE(port.has_pending_frames());
  now += 150ms;
  run_until_idle();
  EXPECT_EQ(sent.to_engine.size(), 1U);
  EXPECT_EQ(get_drop_count(DropReason::queued_during_stall), 5000U);
}

TEST_F(FencingTest, DoesNotDateATakeoverByAClockReadingFromBeforeAStall) {
  submit_command(SetMapping{leg.slot, continuity::encode_mapping(kSteadyMapping)});
  dataplane.set_lease(kEpoch, TimePoint::max());
  const TimePoint stall_start_time = std::exchange(now, now + 90ms);
  dataplane.submit_command(SetRole{true, kEpoch});
  inject_frame(make_engine_frame(leg, make_rtp(1)));
  // The worker applies the command in a poll that began before it was submitted.
  const TimePoint stall_end_time = std::exchange(now, stall_start_time);
  dataplane.poll_worker(1);
  now = stall_end_time;
  run_until_idle();
  EXPECT_GT(sent.to_remote.at(0).get_rtp_header().timestamp,
            continuity::to_ticks(90ms + continuity::kTimestampWindow, 8000));
}

TEST_F(FencingTest, WorkerThatIsStalledDuringTheTakeoverDoesNotWidenTheWindow) {
  submit_command(SetMapping{leg.slot, continuity::encode_mapping(kSteadyMapping)});
  probe_engine(kEpoch);
  dataplane.set_lease(kEpoch, TimePoint::max());
  dataplane.submit_command(SetRole{true, kEpoch});
  dataplane.poll_worker(0);
  inject_frame(make_probe_reply(kEpoch, {config.endpoint_space.first_address, sent.probes.back().header.source.port}));
  dataplane.poll_worker(0);
  now += 80s;
  run_until_idle();
  probe_engine(kEpoch);
  receive_media(1);
  EXPECT_LT(sent.to_remote.at(0).get_rtp_header().sequence_number, 1000);
}

TEST_F(FencingTest, ProposesAgainAfterACanceledSwitchover) {
  activate_relay();
  commits_at_once = false;
  receive_media(1);
  submit_command(SetRole{false, kEpoch, kPeer.mac});
  commits_at_once = true;
  activate_relay();
  receive_media(2);
  EXPECT_EQ(sent.to_remote.size(), 1U);
}

}  // namespace
}  // namespace pomona::dataplane
