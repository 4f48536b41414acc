#include "dataplane/sbc_monitor.hpp"

#include <gmock/gmock.h>

#include <set>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

using testing::IsEmpty;

constexpr Host kGateway = make_host(254);
constexpr Ipv4Address kRoutedAddress{0xc6130001};
constexpr Duration kIdleTimeout = 20s;
constexpr Duration kHoldTimeout = 60s;

DataplaneConfig make_routed_config() {
  DataplaneConfig config = make_config();
  config.on_link_prefix = {kRelay.address, 16};
  config.gateway = kGateway.address;
  config.hold_timeout = kHoldTimeout;
  return config;
}

class SbcMonitorTest : public testing::Test, protected RelayHarness {
 protected:
  SbcMonitorTest() : RelayHarness(make_routed_config()) {
    hosts.push_back(kGateway);
    leg.remote.address = kRoutedAddress;
    leg.idle_timeout_s = kIdleTimeout / 1s;
    activate_relay();
  }

  static Frame make_echo_reply(std::uint32_t token, Ipv4Address source = kRoutedAddress) {
    Frame frame(packet::kEthernetHeaderSize + packet::kIpv4HeaderSize + packet::kEchoSize);
    std::uint8_t* output =
        packet::write_ethernet_header(frame.data(), {kRelay.mac, kGateway.mac}, packet::EtherType::ipv4);
    output = packet::write_ipv4_header(
        output, {.source = source, .destination = kRelay.address, .protocol = packet::IpProtocol::icmp},
        packet::kEchoSize);
    packet::write_echo(output, {packet::Echo::Type::reply, token});
    return frame;
  }

  // The leg's SBC answers both kinds of probe if `is_reachable`.
  void run_sbc(Duration duration, bool is_reachable, Duration round_trip_time = {}) {
    hosts = {kPeer, kEngine, kGateway};
    if (is_reachable) hosts.push_back(kBorder);
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(5ms)) {
      for (; answered_count_ < sent.echoes.size() && sent.echoes[answered_count_].time + round_trip_time <= now;
           ++answered_count_) {
        const SentEcho request = sent.echoes[answered_count_];
        if (is_reachable && answers_echo)
          receive_frame(make_echo_reply(request.echo.token, request.header.destination));
      }
    }
  }

  bool has_idle_report(bool is_sbc_unreachable) const {
    return std::ranges::count(get_events<LegIdle>(), is_sbc_unreachable, &LegIdle::is_sbc_unreachable) > 0;
  }
  bool is_idle() const { return has_idle_report(false); }

  // Returns how long a CheckPaths for the leg's SBC takes.
  Duration measure_path_check(bool is_reachable, Duration round_trip_time = {}) {
    const TimePoint start_time = now;
    events.clear();
    submit_command(CheckPaths{1, {leg.remote.address}});
    while (get_events<PathChecked>().empty() && now < start_time + 10s) run_sbc(5ms, is_reachable, round_trip_time);
    return now - start_time;
  }

  SetLeg leg = make_leg(1);
  bool answers_echo = true;

 private:
  std::size_t answered_count_ = 0;
};

// The parameter is the SBC's address.
class SbcOutageTest : public SbcMonitorTest, public testing::WithParamInterface<Ipv4Address> {
 protected:
  SbcOutageTest() {
    leg.remote.address = GetParam();
    submit_command(leg);
  }
};

INSTANTIATE_TEST_SUITE_P(Addresses, SbcOutageTest, testing::Values(kBorder.address, kRoutedAddress),
                         [](const auto& address) { return address.param == kRoutedAddress ? "Routed" : "OnLink"; });

TEST_P(SbcOutageTest, LegOfAnSbcThatAnswersIsIdleAfterItsTimeout) {
  run_sbc(kIdleTimeout + kIdleReportInterval, true);
  EXPECT_TRUE(is_idle());
}

TEST_P(SbcOutageTest, IdleTimerRestartsWhenTheSbcAnswersAgain) {
  run_sbc(1s, true);
  run_sbc(25s, false);
  run_sbc(kIdleTimeout - 1s, true);
  EXPECT_FALSE(is_idle());
  run_sbc(kSbcTimeout, true);
  EXPECT_TRUE(is_idle());
}

TEST_P(SbcOutageTest, LegOfAnSbcThatNeverReturnsIsIdleAfterTheHoldTimeout) {
  run_sbc(1s, true);
  run_sbc(kHoldTimeout - 2s, false);
  EXPECT_FALSE(is_idle());
  run_sbc(1s + kIdleReportInterval, false);
  EXPECT_TRUE(is_idle());
}

TEST_P(SbcOutageTest, LegOfAnSbcThatHasNeverAnsweredIsIdleOnlyAfterTheHoldTimeout) {
  submit_command(ClearLeg{leg.slot});
  leg.remote.address = GetParam() + 1;
  submit_command(leg);
  run_sbc(kIdleTimeout + kIdleReportInterval, false);
  EXPECT_TRUE(has_idle_report(/*is_sbc_unreachable=*/true));
  leg.awaits_source = true;
  submit_command(leg);
  events.clear();
  run_sbc(kHoldTimeout - kIdleTimeout - 2 * kIdleReportInterval, false);
  EXPECT_THAT(get_events<LegIdle>(), IsEmpty());
  run_sbc(2 * kIdleReportInterval, false);
  EXPECT_TRUE(is_idle());
}

TEST_P(SbcOutageTest, OutageThatBeginsJustBeforeTheIdleTimeoutPostponesIt) {
  run_sbc(kIdleTimeout - 2s, true);
  run_sbc(kIdleTimeout, false);
  EXPECT_FALSE(is_idle());
}

TEST_P(SbcOutageTest, ShortIdleTimeoutOutlastsAnOutage) {
  for (const std::uint32_t timeout_s : {5, 1}) {
    answers_echo = GetParam() == kRoutedAddress;
    leg.idle_timeout_s = timeout_s;
    submit_command(leg);
    run_sbc(500ms, true);
    events.clear();
    run_sbc(timeout_s * 1s + 1s, false);
    run_sbc(timeout_s * 1s - 100ms, true);
    EXPECT_FALSE(is_idle()) << timeout_s;
    run_sbc(5s + kIdleReportInterval, true);
    EXPECT_TRUE(is_idle()) << timeout_s;
  }
}

TEST_F(SbcMonitorTest, MediaOfAnotherWorkersLegShowsThatAnSbcWithoutIcmpIsReachable) {
  answers_echo = false;
  SetLeg other_leg = make_leg(2);
  other_leg.remote.address = kRoutedAddress;
  ASSERT_NE(get_steering_bucket(leg.slot) % 2, get_steering_bucket(other_leg.slot) % 2);
  submit_command(leg);
  submit_command(other_leg);
  for (std::uint16_t index = 0; index * 1s < kIdleTimeout + 8s; ++index) {
    receive_frame(make_remote_frame(other_leg, make_rtp(index)));
    run_sbc(1s, true);
  }
  EXPECT_TRUE(is_idle());
}

TEST_F(SbcMonitorTest, EachOfManyAddressesIsProbedWithinTheTimeout) {
  constexpr std::uint32_t kAddressCount = 24'000;
  for (std::uint32_t index = 0; index < kAddressCount; ++index) {
    leg = make_leg(index);
    leg.remote.address = leg.remote_rtcp.address = kRoutedAddress + index;
    dataplane.submit_command(leg);
  }
  advance_time(kSbcTimeout / 2);
  std::set<Ipv4Address> addresses;
  for (const SentEcho& probe : sent.echoes) addresses.insert(probe.header.destination);
  EXPECT_EQ(addresses.size(), kAddressCount);
}

TEST_P(SbcOutageTest, StandbyKnowsAfterItsTakeoverThatTheSbcHasAnswered) {
  submit_command(SetRole{false, kEpoch});
  run_sbc(11s, true);
  activate_relay(Epoch{to_underlying(kEpoch) + 2});
  run_sbc(2 * kIdleTimeout, false);
  EXPECT_FALSE(is_idle());
}

TEST_P(SbcOutageTest, PathCheckTakesOneRoundTripAndOneProbeInterval) {
  run_sbc(3s, true);
  EXPECT_LE(measure_path_check(true), 60ms);
}

TEST_P(SbcOutageTest, PathCheckIgnoresRepliesToRequestsFromBeforeIt) {
  run_sbc(3s, true);
  holds_arp_probe_replies = true;
  run_sbc(200ms, true, 235ms);
  EXPECT_THAT(measure_path_check(true, 235ms), testing::AllOf(testing::Ge(235ms), testing::Le(300ms)));
}

TEST_P(SbcOutageTest, OnlyTheFirstPathCheckOfAnUnreachableSbcWaitsForTheTimeout) {
  run_sbc(3s, true);
  EXPECT_NEAR(measure_path_check(false) / 1.0ms, kPathCheckTimeout / 1ms, 10);
  for (int count = 0; count < 8; ++count) {
    run_sbc(300ms, false);
    EXPECT_LT(measure_path_check(false), 100ms);
  }
}

TEST_P(SbcOutageTest, PathCheckOutlastsARoundTripAboveItsTimeout) {
  holds_arp_probe_replies = true;
  run_sbc(10s, true, 2500ms);
  EXPECT_GE(measure_path_check(true, 2500ms), 2500ms);
}

TEST_P(SbcOutageTest, PathCheckWaitsForTheFirstReplyOfANewSbc) {
  holds_arp_probe_replies = true;
  run_sbc(200ms, true, 600ms);
  EXPECT_GE(measure_path_check(true, 600ms), 600ms);
}

TEST_P(SbcOutageTest, PathCheckOfAnSbcWithoutIcmpEndsWithTheArpReplyOfTheNextHop) {
  answers_echo = false;
  run_sbc(3s, true);
  EXPECT_LT(measure_path_check(true), 80ms);
  holds_arp_probe_replies = true;
  events.clear();
  submit_command(CheckPaths{2, {leg.remote.address}});
  run_sbc(500ms, true);
  submit_command(CheckPaths{3, {leg.remote.address}});
  run_sbc(500ms, true);
  EXPECT_THAT(get_events<PathChecked>(), IsEmpty());
  ASSERT_EQ(held_arp_probe_replies.size(), 1U);
  receive_frame(Frame(held_arp_probe_replies[0]));
  run_sbc(100ms, true);
  EXPECT_THAT(get_events<PathChecked>(), testing::ElementsAre(testing::Field(&PathChecked::number, 2)));
}

TEST_F(SbcMonitorTest, PathCheckOfAnAddressThatWasNeverResolvedEndsAtOnce) {
  leg.remote.address = kBorder.address + 1;
  run_sbc(kPathCheckTimeout, false);
  submit_command(leg);
  EXPECT_LE(measure_path_check(false), 10ms);
}

TEST_F(SbcMonitorTest, PathCheckOfAnUnresolvedAddressWaitsForThePacketsOfAPredecessor) {
  leg.remote.address = kBorder.address + 1;
  // The process has started, and later gets a snapshot.
  for (int count = 0; count < 2; ++count) {
    submit_command(leg);
    run_sbc(500ms, false);
    EXPECT_NEAR(measure_path_check(false) / 1.0ms, (kPathCheckTimeout - 500ms) / 1ms, 20);
    submit_command(ClearAll{});
  }
}

TEST_F(SbcMonitorTest, ReportsTheRoundTripOfAnEchoOnTheLink) {
  leg.remote.address = kBorder.address;
  submit_command(leg);
  run_sbc(1s, true, 500ms);
  EXPECT_NEAR(get_events<NextHopDelay>().at(0).round_trip_time / 1.0ms, 500, 10);
}

TEST_F(SbcMonitorTest, ReportsTheRoundTripToAnSbcBeyondTheGateway) {
  submit_command(leg);
  run_sbc(1s, true, 200ms);
  const NextHopDelay report = get_events<NextHopDelay>().at(0);
  EXPECT_EQ(report.address, kRoutedAddress);
  EXPECT_FALSE(report.is_gateway);
  EXPECT_NEAR(report.round_trip_time / 1.0ms, 200, 10);
}

TEST_F(SbcMonitorTest, IgnoresAReplyThatAnswersNoProbe) {
  submit_command(leg);
  advance_time(200ms);
  const std::uint32_t token = sent.echoes.at(0).echo.token;
  Frame corrupt_reply = make_echo_reply(token);
  corrupt_reply.back() ^= 1;
  for (const Frame& frame : {make_echo_reply(token + 100'000), make_echo_reply(token - 100'000), corrupt_reply}) {
    receive_frame(frame);
  }
  EXPECT_THAT(get_events<NextHopDelay>(), IsEmpty());
  receive_frame(make_echo_reply(token, kBorder.address));
  EXPECT_THAT(get_events<NextHopDelay>(), testing::Each(testing::Field(&NextHopDelay::address, kBorder.address)));
  run_sbc(1s, false);
  EXPECT_EQ(dataplane.get_media_paths().probed_leg_count, 0) << "the SBC counts as one that has answered";
}

TEST_F(SbcMonitorTest, OneProbeServesAllWorkersAndProbesEndWithTheLastLeg) {
  for (leg.slot = LegSlot{0}; leg.slot < LegSlot{8}; leg.slot = LegSlot{to_underlying(leg.slot) + 1})
    submit_command(leg);
  run_sbc(1s, true);
  const std::size_t initial_count = sent.echoes.size();
  run_sbc(1s, true);
  const std::size_t probe_count = sent.echoes.size() - initial_count;
  EXPECT_NEAR(probe_count, 20, 2);
  for (const SentEcho& probe : sent.echoes) {
    EXPECT_EQ(probe.header.source, kRelay.address);
    EXPECT_EQ(probe.header.destination, kRoutedAddress);
  }
  submit_command(ClearAll{});
  run_sbc(20s, true);
  EXPECT_LE(sent.echoes.size() - initial_count, probe_count + 1);
}

TEST_F(SbcMonitorTest, SbcThatHasNeverAnsweredGetsFewProbesAndIsNotSilent) {
  submit_command(leg);
  run_sbc(9s, false);
  EXPECT_EQ(sent.echoes.size(), 3U);
  EXPECT_EQ(dataplane.get_media_paths().probed_leg_count, 0);
  EXPECT_EQ(dataplane.get_media_paths().unconfirmed_leg_count, 0);
}

TEST_F(SbcMonitorTest, DistantSbcIsUnconfirmedBeforeAndAfterItIsSilent) {
  const MediaPaths& paths = dataplane.get_media_paths();
  const auto get_leg_counts = [&] {
    return std::pair(paths.unconfirmed_leg_count.load(), paths.silent_leg_count.load());
  };
  submit_command(leg);
  run_sbc(2s, true, 200ms);
  EXPECT_EQ(paths.probed_leg_count, 1);
  EXPECT_EQ(get_leg_counts(), std::pair(0, 0));
  for (int count = 0; count < 25 && get_leg_counts().first == 0; ++count) run_sbc(5ms, false, 200ms);
  run_sbc(30ms, false, 200ms);
  EXPECT_EQ(get_leg_counts(), std::pair(1, 0));
  run_sbc(500ms, false, 200ms);
  EXPECT_EQ(get_leg_counts(), std::pair(1, 1));
  run_sbc(200ms, true, 200ms);
  EXPECT_EQ(get_leg_counts(), std::pair(1, 0));
  run_sbc(300ms, true, 200ms);
  EXPECT_EQ(get_leg_counts(), std::pair(0, 0));
}

}  // namespace
}  // namespace pomona::dataplane
