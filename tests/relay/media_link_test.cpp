// The data plane's link check on an AF_XDP port.
#include <gtest/gtest.h>

#include <thread>

#include "dataplane/dataplane.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"

namespace pomona::relay {
namespace {

using namespace pomona::test;

TEST(MediaLinkTest, IsDownWhileTheTransmitQueueOfAnyWorkerIsBlocked) {
  const BridgeNamespace bridge;
  if (!bridge.is_available()) GTEST_SKIP() << "AF_XDP and network namespaces need root";
  bridge.add_interface("relay", 2);
  bridge.add_interface("host");
  const auto port = bridge.open_port("relay", kVirtualAddress, 2);
  const auto host = bridge.open_port("host", kHostAddress);
  // Without neighbors, worker 0 sends no ARP request and finds no failure.
  dataplane::Dataplane dataplane(
      {.cluster_secret = "secret", .endpoint_space = {.first_address = kVirtualAddress, .address_count = 1}}, *port,
      Clock::now, [] {});
  const auto wait_for_link = [&](bool is_up, Duration timeout) {
    const TimePoint deadline = Clock::now() + timeout;
    while (dataplane.is_media_link_up() != is_up && Clock::now() < deadline) {
      for (const std::size_t index : {0, 1}) dataplane.poll_worker(index);
      std::this_thread::sleep_for(1ms);
    }
    return dataplane.is_media_link_up() == is_up;
  };
  const std::vector frames(2000, build_relay_frame({host->get_mac_address(), port->get_mac_address()}, 1));

  // A saturated link is up. These frames take about 1 s.
  bridge.run_command("tc qdisc add dev host-port root tbf rate 750kbit burst 2000 limit 100mb");
  send_frames(port->get_queue(1), frames);
  EXPECT_FALSE(wait_for_link(false, 500ms));

  bridge.run_command("tc qdisc change dev host-port root tbf rate 8bit burst 2000 limit 100mb");
  send_frames(port->get_queue(1), frames);
  // The time for which a worker does not run is not counted.
  std::this_thread::sleep_for(300ms);
  EXPECT_FALSE(wait_for_link(false, 50ms));
  EXPECT_TRUE(wait_for_link(false, 5s));

  // The worker has nothing more to transmit, as on a standby.
  bridge.run_command("tc qdisc delete dev host-port root");
  EXPECT_TRUE(wait_for_link(true, 5s));
}

}  // namespace
}  // namespace pomona::relay
