#include "lab/segment/trunk.hpp"

#include <gmock/gmock.h>

#include "tests/support/frames.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::lab {
namespace {

using namespace pomona::test;
using testing::ElementsAre;

constexpr std::uint8_t kEngine = 9;

class TrunkTest : public testing::Test {
 protected:
  TrunkTest() {
    std::vector<std::unique_ptr<port::Port>> owned_ports;
    for (port::MemoryPort*& port : ports) {
      auto owned_port = std::make_unique<port::MemoryPort>(MacAddress{});
      port = owned_port.get();
      owned_ports.push_back(std::move(owned_port));
    }
    trunk.emplace(std::move(owned_ports), std::vector<MacAddress>{make_mac_address(kEngine)});
  }

  // Returns the number of frames that each segment gets.
  std::vector<std::size_t> send_frame(std::size_t segment, std::uint8_t source, const MacAddress& destination) {
    ports.at(segment)->inject_frame(build_host_frame({destination, make_mac_address(source)}));
    trunk->forward_frames();
    std::vector<std::size_t> counts;
    counts.reserve(ports.size());
    for (port::MemoryPort* port : ports) counts.push_back(port->take_transmitted_frames().size());
    return counts;
  }

  std::array<port::MemoryPort*, 3> ports{};
  std::optional<Trunk> trunk;
};

TEST_F(TrunkTest, FloodsUntilItHasLearnedTheDestination) {
  EXPECT_THAT(send_frame(0, 1, make_mac_address(2)), ElementsAre(0, 1, 1));
  EXPECT_THAT(send_frame(2, 2, make_mac_address(1)), ElementsAre(1, 0, 0));
  EXPECT_THAT(send_frame(0, 1, make_mac_address(2)), ElementsAre(0, 0, 1));
  EXPECT_THAT(send_frame(0, 3, make_mac_address(1)), ElementsAre(0, 0, 0));
}

TEST_F(TrunkTest, DropsTheFramesOfAHostThatIsOnEverySegment) {
  EXPECT_THAT(send_frame(0, kEngine, packet::kBroadcastMac), ElementsAre(0, 0, 0));
  EXPECT_THAT(send_frame(0, 1, make_mac_address(kEngine)), ElementsAre(0, 0, 0));
}

}  // namespace
}  // namespace pomona::lab
