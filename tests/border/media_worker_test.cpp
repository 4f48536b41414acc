#include "lab/border/media_worker.hpp"

#include <gtest/gtest.h>

#include "tests/support/memory_port.hpp"

namespace pomona::lab {
namespace {

constexpr MacAddress kBorderMac{2, 0, 0, 0, 0, 1};
constexpr Ipv4Address kBorderAddress = kMediaNetwork.address + 20;
constexpr VirtualEndpointSpace kVirtualEndpoints{kMediaNetwork.address + 256, 1};

class MediaWorkerTest : public testing::Test {
 protected:
  void inject_arp_request(const MacAddress& sender_mac, Ipv4Address target, Epoch epoch) {
    const packet::EthernetHeader ethernet{packet::kBroadcastMac, sender_mac};
    std::vector<std::uint8_t> frame(packet::get_arp_frame_size(ethernet));
    packet::write_arp_frame(frame.data(), ethernet,
                            {{packet::ArpOperation::request, sender_mac, kVirtualEndpoints.first_address, {}, target},
                             packet::ArpEpoch{.epoch = epoch}});
    port.inject_frame(frame);
  }

  bool wait_for_frame(packet::EtherType type, const MacAddress& destination) {
    for (const TimePoint deadline = Clock::now() + 10s; Clock::now() < deadline; std::this_thread::sleep_for(1ms)) {
      for (const auto& frame : port.take_transmitted_frames()) {
        const packet::EthernetFrame ethernet = packet::parse_ethernet(frame).value();
        if (ethernet.ether_type == type && ethernet.header.destination == destination) return true;
      }
    }
    return false;
  }

  RecordStore store;
  port::MemoryPort port{kBorderMac};
  std::vector<GroupPlan> groups{{.virtual_endpoints = kVirtualEndpoints}};
  ArpCache arp_cache{groups};
  MediaWorker worker{{{.mac_address = kBorderMac, .media_address = kBorderAddress}, 0, 2},
                     port.get_queue(0),
                     arp_cache,
                     store,
                     1,
                     nullptr};
};

TEST_F(MediaWorkerTest, ResolvesVirtualAddressesAndAnswersForItsOwn) {
  EXPECT_TRUE(wait_for_frame(packet::EtherType::arp, packet::kBroadcastMac));
  const MacAddress relay_mac{2, 0, 0, 0, 1, 1};
  inject_arp_request(relay_mac, kBorderAddress + 1, Epoch{1});
  EXPECT_TRUE(wait_for_frame(packet::EtherType::arp, relay_mac));
}

TEST_F(MediaWorkerTest, SendsMediaToTheLastAnnouncerWhateverItsEpoch) {
  worker.post_command({.type = LegCommand::Type::prepare});
  worker.post_command({.type = LegCommand::Type::start, .answer = {kVirtualEndpoints.get_endpoint({})}});
  for (const std::uint8_t epoch : {2, 1}) {
    const MacAddress relay_mac{2, 0, 0, 0, 1, epoch};
    inject_arp_request(relay_mac, kVirtualEndpoints.first_address, Epoch{epoch});
    EXPECT_TRUE(wait_for_frame(packet::EtherType::ipv4, relay_mac));
  }
}

}  // namespace
}  // namespace pomona::lab
