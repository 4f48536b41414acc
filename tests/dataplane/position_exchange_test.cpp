// Two relays that exchange stream positions, and a failure of the active together with the engine.
#include <gtest/gtest.h>

#include <map>

#include "dataplane/dataplane.hpp"
#include "tests/dataplane/test_network.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::dataplane {
namespace {

constexpr Epoch kPreviousEpoch{to_underlying(kEpoch) - 1};
// More than fit in one batch per pair of workers.
constexpr std::uint32_t kLegCount = 3000;

class PositionExchangeTest : public testing::Test {
 protected:
  struct Relay {
    Relay(const Host& host, const Host& peer, std::size_t worker_count, const TimePoint& now)
        : port(host.mac, worker_count),
          dataplane(
              make_relay_config(host, peer), port, [&now] { return now; }, [] {}) {}

    port::MemoryPort port;
    Dataplane dataplane;
  };

  static DataplaneConfig make_relay_config(const Host& host, const Host& peer) {
    DataplaneConfig config = make_config();
    config.media_address = host.address;
    config.peer_media_addresses = {peer.address};
    return config;
  }

  PositionExchangeTest() {
    submit_to_both(SetEngine{EngineIndex{0}, kEngine.address});
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) submit_to_both(make_leg(slot));
    active.dataplane.set_lease(kPreviousEpoch, now + 1h);
    active.dataplane.submit_command(SetRole{true, kPreviousEpoch});
    advance_time(50ms);
  }

  // Sends 600 ms of audio. The next packet, 40 ms later, comes from another source and reaches the standby.
  void run_joint_failure(bool is_recovery = false, Duration merge_duration = {}) {
    for (std::uint16_t index = 0; index < 30; ++index) send_audio(active, make_rtp(index));
    is_active_running_ = false;
    advance_time(20ms);
    const TimePoint election_time = now;
    advance_time(merge_duration);
    standby.dataplane.set_lease(kEpoch, now + 1h);
    standby.dataplane.submit_command(
        SetRole{.is_active = true, .epoch = kEpoch, .is_recovery = is_recovery, .election_time = election_time});
    // The end of a recovery discards the frames that are queued by then.
    if (is_recovery) poll_relay(standby, active);
    steps_.clear();
    send_audio(standby, make_rtp(0, Ssrc{10}));
  }

  // The active learns the sources of recovered legs, and hands over before it has logged that.
  void run_switchover_after_recovery() {
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      SetLeg leg = make_leg(slot);
      leg.awaits_source = true;
      submit_to_both(leg);
    }
    advance_time(10ms);
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      inject_frame(active, make_remote_frame(make_leg(slot), make_rtp(0)));
    }
    for (std::uint16_t index = 0; index < 3; ++index) send_audio(active, make_rtp(index));
    active.dataplane.submit_command(SetRole{.epoch = kPreviousEpoch, .successor = kRelay.mac});
    advance_time(2ms);
    standby.dataplane.set_lease(kEpoch, now + 1h);
    standby.dataplane.submit_command(SetRole{.is_active = true, .epoch = kEpoch, .follows_switchover = true});
    steps_.clear();
    send_audio(standby, make_rtp(3));
  }

  // Exchanges the packets from `first_index` to before `end_index` on every leg. The SBC's packet 3 is lost.
  void exchange_audio(Relay& relay, std::uint16_t first_index, std::uint16_t end_index) {
    for (std::uint16_t index = first_index; index < end_index; ++index) {
      for (std::uint32_t slot = 0; slot < kLegCount && index != 3; ++slot) {
        inject_frame(relay, make_remote_frame(make_leg(slot), make_rtp(index)));
      }
      send_audio(relay, make_rtp(index));
    }
  }

  // Each SBC reports the loss of one of the packets that it has been sent.
  void send_receiver_reports() {
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      const SetLeg leg = make_leg(slot);
      Frame report{0x81, 201, 0, 7};
      report.resize(32);
      packet::store_big_endian(&report[8], leg.ssrc);
      report[15] = 1;
      packet::store_big_endian(&report[18], latest_headers_.at(leg.ssrc).sequence_number);
      inject_frame(active, make_remote_frame(leg, report));
    }
  }

  // Ends every leg, and expects the standby to have what the active has measured, which includes one report.
  void expect_final_quality() {
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) submit_to_both(ClearLeg{LegSlot{slot}});
    advance_time(5ms);
    std::vector<FinalLegStatistics> expected;
    std::vector<FinalLegStatistics> copies;
    active.dataplane.take_final_statistics(expected);
    standby.dataplane.take_final_statistics(copies);
    for (auto* legs : {&expected, &copies}) {
      ASSERT_EQ(legs->size(), kLegCount);
      std::ranges::sort(*legs, {}, &FinalLegStatistics::slot);
    }
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      const LegStatistics& copy = copies[slot].statistics;
      ASSERT_EQ(copies[slot].ssrc, make_leg(slot).ssrc);
      ASSERT_EQ(copy.quality, expected[slot].statistics.quality);
      ASSERT_GT(copy.quality.jitter_ms.count, 0U);
      ASSERT_EQ(std::tuple(copy.reported_expected_count, copy.reported_lost_count), std::tuple(3, 1));
    }
  }

  void take_over(bool is_switchover) {
    if (is_switchover) active.dataplane.submit_command(SetRole{.epoch = kPreviousEpoch, .successor = kRelay.mac});
    is_active_running_ = is_switchover;
    advance_time(2ms);
    standby.dataplane.set_lease(kEpoch, now + 1h);
    standby.dataplane.submit_command(SetRole{.is_active = true, .epoch = kEpoch, .follows_switchover = is_switchover});
  }

  // Expects that the totals of every leg on the standby lack at most `max_missing_count` of `packet_count` packets.
  void expect_totals(std::uint64_t packet_count, std::uint64_t max_missing_count, std::uint64_t lost_count = 1) {
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      standby.dataplane.submit_command(QueryLegStatistics{slot, LegSlot{slot}});
    }
    advance_time(5ms);
    ASSERT_EQ(statistics_.size(), kLegCount);
    for (const LegStatistics& statistics : statistics_) {
      ASSERT_LE(packet_count - statistics.sent_packet_count, max_missing_count);
      ASSERT_EQ(statistics.lost_packet_count, lost_count);
      ASSERT_LE(packet_count - lost_count - statistics.received_packet_count, max_missing_count);
      ASSERT_EQ(statistics.received_byte_count, statistics.received_packet_count * make_rtp(0).size());
    }
  }

  void expect_steps(std::pair<int, int> sequence_range, std::pair<Duration, Duration> timestamp_range) const {
    ASSERT_EQ(steps_.size(), kLegCount);
    for (const auto& [sequence_step, timestamp_step] : steps_) {
      ASSERT_EQ(sequence_step, std::clamp(sequence_step, sequence_range.first, sequence_range.second));
      ASSERT_EQ(timestamp_step / 1us, std::clamp(timestamp_step, timestamp_range.first, timestamp_range.second) / 1us);
    }
  }

  void submit_to_both(const Command& command) {
    for (Relay* relay : {&active, &standby}) relay->dataplane.submit_command(command);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 250us) {
      for (auto entry = in_flight_.begin(); entry != in_flight_.upper_bound(now); entry = in_flight_.erase(entry)) {
        entry->second.first->port.inject_frame(entry->second.second);
      }
      if (is_active_running_) poll_relay(active, standby);
      poll_relay(standby, active);
    }
  }

  TimePoint now{100s};
  Relay active{kPeer, kRelay, 2, now};
  Relay standby{kRelay, kPeer, 3, now};
  // Between the relays.
  Duration link_delay{};

 private:
  static void inject_frame(Relay& relay, Frame frame) {
    packet::store_mac_address(frame.data(), relay.port.get_mac_address());
    relay.port.inject_frame(frame);
  }

  void send_audio(Relay& relay, Bytes rtp) {
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) inject_frame(relay, make_engine_frame(make_leg(slot), rtp));
    advance_time(20ms);
  }

  void poll_relay(Relay& relay, Relay& peer) {
    relay.dataplane.flush_commands();
    for (std::size_t index = 0; index < relay.dataplane.get_worker_count(); ++index) relay.dataplane.poll_worker(index);
    std::vector<Event> events;
    relay.dataplane.poll_events(events);
    for (const Event& event : events) {
      if (const auto* proposal = std::get_if<MappingProposal>(&event))
        submit_to_both(SetMapping{proposal->slot, proposal->mapping});
      if (const auto* reply = std::get_if<LegStatisticsReply>(&event)) statistics_.push_back(reply->statistics);
    }
    for (const Frame& frame : relay.port.take_transmitted_frames()) {
      const auto udp = packet::parse_udp_frame(frame);
      if (!udp) {
        for (const Host& host : {kBorder, kEngine, &relay == &active ? kRelay : kPeer})
          relay.port.inject_frame(make_arp_reply(host));
      } else if (udp->header.ethernet.destination == peer.port.get_mac_address()) {
        in_flight_.emplace(now + link_delay, std::pair(&peer, frame));
      } else if (udp->header.destination.address == kBorder.address) {
        record_output(packet::parse_rtp(udp->payload).value().header);
      }
    }
  }

  void record_output(const packet::RtpHeader& header) {
    const packet::RtpHeader previous = std::exchange(latest_headers_[header.ssrc], header);
    steps_.emplace_back(static_cast<std::int16_t>(header.sequence_number - previous.sequence_number),
                        static_cast<std::int32_t>(header.timestamp - previous.timestamp) * 125us);
  }

  bool is_active_running_ = true;
  std::multimap<TimePoint, std::pair<Relay*, Frame>> in_flight_;
  std::map<Ssrc, packet::RtpHeader> latest_headers_;
  std::vector<std::pair<int, Duration>> steps_;
  std::vector<LegStatistics> statistics_;
};

TEST_F(PositionExchangeTest, SwitchoverKeepsTheExactTotals) {
  exchange_audio(active, 0, 12);
  take_over(/*is_switchover=*/true);
  exchange_audio(standby, 12, 15);
  expect_totals(15, 0);
}

TEST_F(PositionExchangeTest, TakeoverKeepsTheTotalsOfAllButTheLast120Ms) {
  exchange_audio(active, 0, 12);
  take_over(/*is_switchover=*/false);
  exchange_audio(standby, 12, 15);
  expect_totals(15, 6);
}

TEST_F(PositionExchangeTest, StandbyThatMissedTheTotalsOfSilentLegsGetsThemInTheNextRound) {
  link_delay = 1h;
  exchange_audio(active, 0, 12);
  advance_time(200ms);
  link_delay = {};
  advance_time(140ms);
  expect_totals(12, 0);
}

TEST_F(PositionExchangeTest, LateTotalsDoNotReachTheNextLegOfASlot) {
  link_delay = 300ms;
  exchange_audio(active, 0, 25);
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
    SetLeg leg = make_leg(slot);
    leg.ssrc = Ssrc{7};
    submit_to_both(ClearLeg{leg.slot});
    submit_to_both(leg);
  }
  advance_time(400ms);
  expect_totals(0, 0, 0);
}

TEST_F(PositionExchangeTest, StandbyGetsEachRtcpReportInTheNextRound) {
  exchange_audio(active, 0, 3);
  advance_time(1100ms);
  send_receiver_reports();
  advance_time(140ms);
  expect_final_quality();
}

TEST_F(PositionExchangeTest, StandbyThatMissedTheQualityGetsItLater) {
  exchange_audio(active, 0, 3);
  advance_time(1100ms);
  link_delay = 1h;
  send_receiver_reports();
  advance_time(200ms);
  link_delay = {};
  advance_time(10200ms);
  expect_final_quality();
}

// As one that has just restarted, it has no copy, and the next periodic one is up to 5 s away.
TEST_F(PositionExchangeTest, SwitchoverGivesANewStandbyTheQuality) {
  exchange_audio(active, 0, 3);
  advance_time(1100ms);
  link_delay = 1h;
  send_receiver_reports();
  advance_time(200ms);
  link_delay = {};
  advance_time(100ms);
  active.dataplane.submit_command(SetRole{.epoch = kPreviousEpoch, .successor = kRelay.mac});
  advance_time(5ms);
  expect_final_quality();
}

TEST_F(PositionExchangeTest, StepIsSmallBetweenRelaysWithDifferentWorkerCounts) {
  run_joint_failure();
  expect_steps({1, 25}, {40ms, 60ms});
}

TEST_F(PositionExchangeTest, SwitchoverHandsOverConfirmedSources) {
  run_switchover_after_recovery();
  expect_steps({1, 1}, {20ms, 20ms});
}

TEST_F(PositionExchangeTest, StepIsSmallIfTheStandbysGroupClockIsBehind) {
  standby.dataplane.submit_command(SetGroupClock{{TimePoint{100s + 45ms}}});
  run_joint_failure();
  expect_steps({1, 25}, {40ms, 60ms});
}

TEST_F(PositionExchangeTest, DelayBetweenTheRelaysAddsToTheStep) {
  link_delay = 30ms;
  // This step of the clock invalidates the bound from before the delay.
  active.dataplane.submit_command(SetGroupClock{{TimePoint{100s - 40ms}}});
  run_joint_failure();
  expect_steps({1, 25}, {70ms, 90ms});
}

TEST_F(PositionExchangeTest, WithoutReportsTheStreamStartsAboveTheCommittedWindow) {
  link_delay = 1h;
  run_joint_failure();
  expect_steps({512, 600}, {200ms, 220ms});
}

TEST_F(PositionExchangeTest, RelayWhoseTableMayBeStaleIgnoresReports) {
  run_joint_failure(/*is_recovery=*/true);
  expect_steps({512, 600}, {200ms, 220ms});
}

TEST_F(PositionExchangeTest, TimeBetweenElectionAndActivationAddsNoLead) {
  run_joint_failure(/*is_recovery=*/true, 300ms);
  expect_steps({512, 600}, {339ms, 341ms});
}

}  // namespace
}  // namespace pomona::dataplane
