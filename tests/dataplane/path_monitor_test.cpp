#include <gtest/gtest.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

TEST(PathMonitor, CountsNeitherAStallNorABacklogAsSilence) {
  PathMonitor monitor;
  const TimePoint start(1h);
  monitor.record_request(start, start);
  monitor.record_request(start + 1s, start);
  EXPECT_EQ(monitor.get_unanswered_duration(), 12ms);
  monitor.record_request(start + 1003ms, start);
  EXPECT_EQ(monitor.get_unanswered_duration(), 12ms);
  monitor.record_request(start + 1006ms, start + 1005ms);
  EXPECT_EQ(monitor.get_unanswered_duration(), 15ms);
}

TEST(PathMonitor, NoticesASilentGatewayWhileThePeersAnswer) {
  DataplaneConfig config = make_config();
  config.gateway = kBorder.address;
  RelayHarness relay(config);
  const PathMonitor& gateway = relay.dataplane.get_media_paths().gateway;
  relay.advance_time(1s);
  EXPECT_EQ(gateway.get_unanswered_duration(), 0ms);
  relay.hosts = {kPeer, kEngine};
  relay.advance_time(360ms);
  EXPECT_GE(gateway.get_unanswered_duration(), 36ms);
  EXPECT_TRUE(relay.dataplane.is_media_link_up());
  relay.hosts.push_back(kBorder);
  relay.advance_time(200ms);
  EXPECT_EQ(gateway.get_unanswered_duration(), 0ms);
}

TEST(PathMonitor, NoticesAGatewayThatHasNeverAnswered) {
  constexpr Host kGateway = make_host(254);
  DataplaneConfig config = make_config();
  config.gateway = kGateway.address;
  RelayHarness relay(config);
  const PathMonitor& gateway = relay.dataplane.get_media_paths().gateway;
  relay.advance_time(200ms);
  EXPECT_GE(gateway.get_unanswered_duration(), 36ms);
  relay.hosts.push_back(kGateway);
  relay.advance_time(200ms);
  EXPECT_EQ(gateway.get_unanswered_duration(), 0ms);
}

TEST(PathMonitor, AsksASilentGatewayByBroadcastBecauseItsMacMayHaveChanged) {
  DataplaneConfig config = make_config();
  config.gateway = kBorder.address;
  RelayHarness relay(config);
  relay.advance_time(1s);
  relay.sent.own_arp.clear();
  const auto is_broadcast = [](const SentArp& arp) {
    return arp.packet.message.target_address == kBorder.address && arp.destination == packet::kBroadcastMac;
  };
  relay.advance_time(1s);
  EXPECT_FALSE(std::ranges::any_of(relay.sent.own_arp, is_broadcast));
  relay.hosts = {kPeer, kEngine};
  relay.advance_time(260ms);
  EXPECT_TRUE(std::ranges::any_of(relay.sent.own_arp, is_broadcast));
}

TEST(PathMonitor, CountsNoSilenceWithoutAGateway) {
  RelayHarness relay;
  relay.advance_time(1s);
  EXPECT_EQ(relay.dataplane.get_media_paths().gateway.get_unanswered_duration(), 0ms);
}

}  // namespace
}  // namespace pomona::dataplane
